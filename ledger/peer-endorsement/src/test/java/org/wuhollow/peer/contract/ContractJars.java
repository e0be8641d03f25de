package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;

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

/** Packages a contract of the tests, and creates its invocations. */
final class ContractJars {
  private ContractJars() {}

  static Path writeJar(Path directory, Class<? extends Contract> contractClass) throws IOException {
    Path jarFile = directory.resolve("contract.jar");
    String classEntryName = contractClass.getName().replace('.', '/') + ".class";
    try (var jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Contract.class.getName()));
      jar.write(contractClass.getName().getBytes(UTF_8));
      jar.putNextEntry(new JarEntry(classEntryName));
      Resources.copy(Resources.getResource(classEntryName), jar);
    }
    return jarFile;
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
