package org.wuhollow.cli.command;

import java.time.Duration;
import picocli.CommandLine.Option;

/** Who signs a request, and how long the command waits for its outcome. */
final class SignerOptions extends IdentityOption {

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "Timeout (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 30;

  Duration getTimeout() {
    return checkTimeout(timeoutSeconds);
  }

  /** Returns the value of {@code --timeout-s}, which the SDK limits to a day. */
  static Duration checkTimeout(int seconds) {
    return Duration.ofSeconds(NetworkOptions.checkCount("--timeout-s", seconds, 0, 1, 86_400));
  }
}
