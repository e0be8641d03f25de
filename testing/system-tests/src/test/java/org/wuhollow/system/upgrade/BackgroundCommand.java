package org.wuhollow.system.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import org.wuhollow.system.JavaProcesses;
import org.wuhollow.system.TestCluster;

/** A long-running {@code wuhollow} command of either release. Closing it kills its process. */
final class BackgroundCommand implements AutoCloseable {
  static final List<String> JVM_OPTIONS =
      List.of("-Xmx512m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private final Process process;
  private final Path logFile;

  BackgroundCommand(ProcessBuilder builder, Path logFile) throws IOException {
    this.logFile = logFile;
    process = builder.redirectErrorStream(true).redirectOutput(logFile.toFile()).start();
  }

  static ProcessBuilder createCurrentReleaseBuilder(List<String> arguments) {
    List<String> command = JavaProcesses.createCommand(JVM_OPTIONS.toArray(String[]::new));
    command.add("org.wuhollow.cli.Main");
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  /** Fails, with the log, if the process exits first. */
  void waitUntil(String description, Callable<Boolean> condition) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (!condition.call()) {
      assertThat(process.isAlive() && System.nanoTime() - deadlineNanos < 0)
          .as("%s; %s has:%n%s", description, logFile, readLog())
          .isTrue();
      Thread.sleep(100);
    }
  }

  String readLog() throws IOException {
    return new String(Files.readAllBytes(logFile), UTF_8);
  }

  /** Sends SIGTERM, and waits for the exit. */
  void stopProcess() throws InterruptedException {
    process.destroy();
    assertThat(process.waitFor(TestCluster.TIMEOUT))
        .as("the process of %s exits", logFile)
        .isTrue();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
