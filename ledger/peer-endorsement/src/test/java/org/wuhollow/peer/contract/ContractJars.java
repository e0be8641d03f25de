package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ContractDefinition;

/** Packages a contract of the tests, and creates its invocations. */
final class ContractJars {
  private ContractJars() {}

  static Path writeJar(Path directory, Class<? extends Contract> contractClass) throws IOException {
    Path jarFile = directory.resolve("contract.jar");
    try (var jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Contract.class.getName()));
      jar.write(contractClass.getName().getBytes(UTF_8));
      for (Class<?> type : Lists.asList(contractClass, contractClass.getDeclaredClasses())) {
        String entryName = type.getName().replace('.', '/') + ".class";
        jar.putNextEntry(new JarEntry(entryName));
        Resources.copy(Resources.getResource(entryName), jar);
      }
    }
    return jarFile;
  }

  /** Installs the JAR of {@code contract}, and returns its entry in a configuration. */
  static ContractDefinition installContract(Path directory, int contractId, Contract contract)
      throws IOException {
    Hash hash = createStore(directory).installJar(writeJar(directory, contract.getClass()));
    var member = org.wuhollow.protocol.Organization.newBuilder().setId(1).setName("member").build();
    return ContractDefinitions.create(contractId, contract.getDescriptor(), List.of(member))
        .toBuilder()
        .setCodeHash(hash.toByteString())
        .build();
  }

  static ContractStore createStore(Path directory) {
    return new ContractStore(new NodeDirectory(directory));
  }

  static Invocation createInvocation(String... arguments) {
    var organization = new Organization(1, "member", Set.of());
    return new Invocation(
        new Caller(organization, "admin", Set.of()),
        List.of(arguments),
        0,
        new byte[32],
        new OrganizationDirectory(List.of(organization)),
        10);
  }
}
