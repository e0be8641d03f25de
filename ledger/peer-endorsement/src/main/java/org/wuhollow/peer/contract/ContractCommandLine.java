package org.wuhollow.peer.contract;

import java.io.File;
import java.io.IOException;
import java.net.URISyntaxException;
import java.nio.file.Path;
import org.wuhollow.contract.host.ContractHost;
import org.wuhollow.contract.host.MessageWriter;
import org.wuhollow.peer.contract.sandbox.SandboxLauncher;
import org.wuhollow.storage.NativeFunction;

/** The command that starts a JAR's JVM in its sandbox. */
final class ContractCommandLine {
  static final int HEAP_MIB = 128;

  private ContractCommandLine() {}

  static ProcessBuilder createProcessBuilder(Path jarFile, ProcessPurpose purpose)
      throws IOException {
    String jarPath = jarFile.toAbsolutePath().toString();
    if (jarPath.contains(File.pathSeparator)) {
      // Each part would be an entry of the class path, and so be readable in the sandbox.
      throw new IOException("the path of a contract's JAR must not contain ':', but is " + jarPath);
    }
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    ProcessBuilder builder =
        new ProcessBuilder(
            java,
            "-Xmx32m",
            "-XX:CompressedClassSpaceSize=32m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1",
            "-XX:-UsePerfData",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "--enable-native-access=ALL-UNNAMED",
            "-cp",
            findLocation(SandboxLauncher.class)
                + File.pathSeparator
                + findLocation(NativeFunction.class)
                + File.pathSeparator
                + findLocation(MessageWriter.class),
            SandboxLauncher.class.getName(),
            java,
            "-Xms16m",
            "-Xmx" + HEAP_MIB + "m",
            "-XX:MaxMetaspaceSize=64m",
            "-XX:MaxDirectMemorySize=16m",
            "-XX:ReservedCodeCacheSize=64m",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+UseSerialGC",
            // As in the peer, less inlining shortens the compilation after a start.
            "-XX:InlineSmallCode=1000",
            // All virtual threads then share one carrier.
            "-XX:ActiveProcessorCount=1",
            "-Djdk.virtualThreadScheduler.maxPoolSize=1",
            "-XX:-UsePerfData",
            // Standard output carries the messages.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            // Defaults that differ between machines would make results differ.
            "-Duser.timezone=UTC",
            "-Duser.language=en",
            "-Duser.country=",
            "-Dwuhollow.purpose=" + purpose,
            "-cp",
            findLocation(ContractHost.class) + File.pathSeparator + jarPath,
            ContractHost.class.getName());
    builder.environment().clear();
    // For file names only: the class path can hold any character.
    builder.environment().put("LC_ALL", "C.UTF-8");
    // Each further arena of the C library would take 64 MiB of the limited address space.
    builder.environment().put("MALLOC_ARENA_MAX", "2");
    // A contract that prints in a loop must not fill the peer's disk.
    return builder.directory(new File("/")).redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  private static Path findLocation(Class<?> type) throws IOException {
    try {
      return Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    } catch (URISyntaxException e) {
      throw new IOException("cannot locate the JAR of " + type.getName(), e);
    }
  }
}
