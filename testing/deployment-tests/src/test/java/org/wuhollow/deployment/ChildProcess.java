package org.wuhollow.deployment;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A server that runs until it is closed, or until the test's JVM exits. */
final class ChildProcess implements AutoCloseable {
  private final Process process;
  private final Path logFile;

  ChildProcess(List<String> command, Path logFile) throws IOException {
    this.logFile = logFile;
    this.process =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    Runtime.getRuntime().addShutdownHook(new Thread(this::close));
  }

  Process getProcess() {
    return process;
  }

  String readLog() throws IOException {
    return Files.readString(logFile);
  }

  /** Throws an exception that {@link Commands#retryUntilSuccess} does not catch. */
  void checkAlive() throws IOException {
    if (!process.isAlive()) {
      throw new IllegalStateException("the process has exited: " + readLog());
    }
  }

  @Override
  public void close() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    var _ = process.destroyForcibly().onExit().join();
  }
}
