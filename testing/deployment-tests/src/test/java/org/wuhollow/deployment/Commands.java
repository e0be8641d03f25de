package org.wuhollow.deployment;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.wuhollow.cli.command.WuhollowCommand;

/** Runs programs that must succeed. Their arguments are separated by spaces. */
final class Commands {
  static final Path CHECKOUT = Path.of("../..").toAbsolutePath().normalize();

  /** Generous, because a loaded machine with 2 cores must pass. */
  static final Duration TIMEOUT = Duration.ofMinutes(4);

  private Commands() {}

  /** Splits {@code format} before it inserts the values, which can therefore hold spaces. */
  static List<String> formatCommand(String format, Object... values) {
    return List.of(String.format(format.replace(' ', '\0'), values).split("\0", -1));
  }

  /** Runs a {@code wuhollow} command in this process, and returns its output. */
  static String runWuhollow(String format, Object... values) {
    var output = new StringWriter();
    var error = new StringWriter();
    int exitCode =
        WuhollowCommand.execute(
            new PrintWriter(output, true),
            new PrintWriter(error, true),
            formatCommand(format, values).toArray(String[]::new));
    assertThat(exitCode).as("%s: %s", format, error).isZero();
    return output.toString().strip();
  }

  static String runProgram(String format, Object... values)
      throws IOException, InterruptedException {
    return runProgram(formatCommand(format, values));
  }

  /** Returns the standard output, joined with the standard error. */
  static String runProgram(List<String> command) throws IOException, InterruptedException {
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    // No command may fall back to the user's own Kubernetes configuration.
    builder.environment().keySet().removeIf(name -> name.matches("(HELM_|KUBE).*"));
    builder
        .environment()
        .put("KUBECONFIG", CHECKOUT + "/testing/deployment-tests/target/no-kubeconfig");
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    Process process = builder.start();
    process.getOutputStream().close();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as("%s: %s", command, output).isZero();
    return output;
  }

  /** Repeats {@code check} until it neither throws nor fails an assertion. */
  static <T> T retryUntilSuccess(Callable<T> check) throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (true) {
      try {
        return check.call();
      } catch (IOException | AssertionError e) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(200);
      }
    }
  }
}
