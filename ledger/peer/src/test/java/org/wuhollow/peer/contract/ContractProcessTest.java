package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.Resources;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.StateReader;

class ContractProcessTest {
  private static final int REJECT_FUNCTION_ID = 0;
  private static final int SCAN_FUNCTION_ID = 1;

  public static final class ScanningContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "scans",
          1,
          "AnyOf(1)",
          List.of(GuardRule.of("row", 1)),
          List.of(
              ContractFunction.ofQuery(
                  "reject_call",
                  _ -> {
                    throw new ContractRejection("rejected by the contract");
                  }),
              ContractFunction.ofQuery("scan_rows", context -> context.scan("row/1", "row/2", 1))));
    }
  }

  private static final class RejectingStateReader implements StateReader {
    @Override
    public @Nullable Row get(byte[] key) {
      return null;
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      throw new ContractRejection("rejected by the peer");
    }
  }

  @Test
  void processThatWaitsForTheRowsOfARejectedScanIsNotReused(@TempDir Path directory)
      throws IOException {
    var organization = new Organization(1, "member", Set.of());
    var invocation =
        new Invocation(
            new Caller(organization, "admin", Set.of()),
            List.of(),
            0,
            new byte[32],
            new OrganizationDirectory(List.of(organization)),
            10);
    var state = new RejectingStateReader();
    try (var process = new ContractProcess(writeJar(directory))) {
      process.awaitDescriptor();

      assertThatThrownBy(() -> process.runFunction(REJECT_FUNCTION_ID, invocation, state))
          .hasMessage("rejected by the contract");
      assertThat(process.isUsable()).isTrue();

      assertThatThrownBy(() -> process.runFunction(SCAN_FUNCTION_ID, invocation, state))
          .isInstanceOf(ContractRejection.class)
          .hasMessage("rejected by the peer");
      assertThat(process.isUsable()).isFalse();
    }
  }

  private static Path writeJar(Path directory) throws IOException {
    Path jarFile = directory.resolve("scans.jar");
    String className = ScanningContract.class.getName();
    String classEntryName = className.replace('.', '/') + ".class";
    try (var jar = new JarOutputStream(Files.newOutputStream(jarFile))) {
      jar.putNextEntry(new JarEntry("META-INF/services/" + Contract.class.getName()));
      jar.write(className.getBytes(UTF_8));
      jar.putNextEntry(new JarEntry(classEntryName));
      Resources.copy(Resources.getResource(classEntryName), jar);
    }
    return jarFile;
  }
}
