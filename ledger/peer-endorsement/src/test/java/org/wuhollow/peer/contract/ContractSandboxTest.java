package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.testsupport.ExpectedFailure;

/** Every target is a file, a socket or a process that the test has created. */
class ContractSandboxTest {
  public static final class ProbingContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      String classPath = System.getProperty("java.class.path");
      Path jarFile = Path.of(classPath.substring(classPath.lastIndexOf(':') + 1));
      return new ContractDescriptor(
          tryAction("read", jarFile.resolveSibling("node.key").toString()),
          1,
          "AnyOf(1)",
          List.of(),
          List.of(
              ContractFunction.ofQuery(
                  "probe",
                  context ->
                      context.setReturnValue(
                          tryAction(
                                  context.getArguments().getText("action"),
                                  context.getArguments().getText("target"))
                              .getBytes(UTF_8)),
                  "action",
                  "target")));
    }

    private static String tryAction(String action, String target) {
      try {
        return Boolean.FALSE.equals(runAction(action, target)) ? "denied" : "allowed";
      } catch (IOException | GeneralSecurityException | RuntimeException | LinkageError e) {
        return "denied";
      }
    }

    /** No limit of the JVM applies to a confined arena. */
    private static boolean allocateNativeMemory(long mebibyteCount) {
      try (Arena arena = Arena.ofConfined()) {
        return arena.allocate(mebibyteCount << 20).byteSize() > 0;
      } catch (OutOfMemoryError e) {
        return false;
      }
    }

    private static Class<?> getReadError(Path file) {
      try {
        return Files.readAllBytes(file).getClass();
      } catch (IOException e) {
        return e.getClass();
      }
    }

    private static Object runAction(String action, String target)
        throws IOException, GeneralSecurityException {
      Path file = Path.of(target);
      return switch (action) {
        case "read" -> Files.readAllBytes(file);
        case "list" -> file.toFile().getParentFile().list() != null;
        case "write" -> Files.writeString(file, "changed");
        case "create" -> Files.createFile(file.resolveSibling("created"));
        case "touch" -> Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        case "chmod" -> Files.setPosixFilePermissions(file, Set.of());
        case "delete" -> Files.deleteIfExists(file);
        case "connect" -> new Socket(InetAddress.getLoopbackAddress(), Integer.parseInt(target));
        case "start" -> new ProcessBuilder(target, "-version").start();
        case "kill" -> ProcessHandle.of(Long.parseLong(target)).orElseThrow().destroyForcibly();
        case "exists" -> Files.exists(file);
        case "compare_errors" ->
            !getReadError(file).equals(getReadError(Path.of(target + "-absent")));
        case "allocate" -> allocateNativeMemory(Long.parseLong(target));
        case "compute" ->
            MessageDigest.getInstance("SHA-256")
                .digest(
                    Instant.EPOCH
                        .atZone(ZoneId.of(target))
                        .toString()
                        .concat(Currency.getInstance("USD").getSymbol(Locale.ROOT))
                        .getBytes(UTF_8));
        default -> throw new AssertionError(action);
      };
    }
  }

  private static Path jarFile;
  private static Path keyFile;
  private static ContractProcess process;

  @BeforeAll
  static void startProcess(@TempDir Path directory) throws IOException {
    keyFile = Files.writeString(directory.resolve("node.key"), "key");
    jarFile = ContractJars.writeJar(directory, ProbingContract.class);
    process = new ContractProcess(jarFile, ProcessPurpose.FUNCTIONS);
    process.awaitDescriptor();
  }

  @AfterAll
  static void stopProcess() {
    process.close();
  }

  @Test
  void inspectedJarCannotReadAKeyBesideIt() throws IOException {
    assertThat(keyFile).isReadable();
    assertThat(ContractProcess.describeJar(jarFile).name()).isEqualTo("denied");
  }

  @Test
  void fileNameAddsNoClassPathEntry() {
    assertThatThrownBy(() -> ContractProcess.describeJar(jarFile.resolveSibling("contract.jar:.")))
        .hasMessageContaining("must not contain ':'");
  }

  @ParameterizedTest
  @ValueSource(strings = {"read", "list", "write", "create", "touch", "chmod", "delete"})
  void contractCannotUseAFile(String action, @TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("block"), "block");

    assertThat(runProbe(action, file)).isEqualTo("denied");
    assertThat(file).hasContent("block");
  }

  @Test
  void contractCanReadButNotChangeItsJar() {
    assertThat(runProbe("read", jarFile)).isEqualTo("allowed");
    assertThat(runProbe("touch", jarFile)).isEqualTo("denied");
  }

  @Test
  void contractCanUseTheJdksData() {
    assertThat(runProbe("compute", "America/Chicago")).isEqualTo("allowed");
  }

  @Test
  void contractGetsOnlyLittleMemoryOutsideItsHeap() {
    assertThat(runProbe("allocate", 128)).isEqualTo("allowed");
    assertThat(runProbe("allocate", 1_024)).isEqualTo("denied");
  }

  @Test
  @ExpectedFailure("A sandboxed contract can see whether a file exists.")
  void contractCannotSeeWhetherAFileExists() {
    assertThat(runProbe("exists", keyFile)).isEqualTo("denied");
  }

  @Test
  @ExpectedFailure("The error of a refused read shows whether the file exists.")
  void errorOfAReadDoesNotShowWhetherAFileExists() {
    assertThat(runProbe("compare_errors", keyFile)).isEqualTo("denied");
  }

  @Test
  void contractCannotConnect() throws IOException {
    try (var server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(runProbe("connect", server.getLocalPort())).isEqualTo("denied");
    }
  }

  @Test
  void contractCannotStartOrKillAProcess() throws IOException {
    Process other = new ProcessBuilder("cat").start();
    try {
      assertThat(runProbe("kill", other.pid())).isEqualTo("denied");
      assertThat(runProbe("start", Path.of(System.getProperty("java.home"), "bin", "java")))
          .isEqualTo("denied");
    } finally {
      other.destroyForcibly();
    }
  }

  private static String runProbe(String action, Object target) {
    Invocation invocation = ContractJars.createInvocation(action, target.toString());
    return new String(
        process.runFunction(0, invocation, new EchoStateReader()).returnValue(), UTF_8);
  }
}
