package org.wuhollow.chaos;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.time.Duration;

/** Controls a child process with system tools. A process that has exited is left alone. */
final class ProcessControl {
  private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(5);

  private ProcessControl() {}

  static void sendSignal(Process process, String signal) throws IOException, InterruptedException {
    runTool(process, "sh", "-c", "kill -" + signal + " " + process.pid());
  }

  static void runTool(Process process, String... command) throws IOException, InterruptedException {
    if (process.isAlive()) {
      Process tool = new ProcessBuilder(command).redirectErrorStream(true).start();
      String output = new String(tool.getInputStream().readAllBytes(), UTF_8);
      if (tool.waitFor() != 0) {
        throwUnlessExited(
            process, new IOException(String.join(" ", command) + " failed: " + output));
      }
    }
  }

  static void throwUnlessExited(Process process, IOException failure)
      throws IOException, InterruptedException {
    if (!process.waitFor(EXIT_TIMEOUT)) {
      throw failure;
    }
  }
}
