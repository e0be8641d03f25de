package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.system.TestCluster;

/** Runs curl, without the user's settings or proxy. */
final class Curl {
  private Curl() {}

  static Process startCurl(String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "curl",
                "--disable",
                "--silent",
                "--show-error",
                "--noproxy",
                "*",
                "--max-time",
                Long.toString(TestCluster.TIMEOUT.toSeconds())));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command).redirectErrorStream(true).start();
  }

  /** Also asserts that every failure has the media type of problem details. */
  static TestGateway.Answer sendRequest(String... arguments) throws IOException {
    Process process =
        startCurl(
            Stream.concat(
                    Stream.of("--write-out", "\n%{content_type}\n%{http_code}"),
                    Stream.of(arguments))
                .toArray(String[]::new));
    List<String> lines = process.inputReader(StandardCharsets.UTF_8).lines().toList();
    int status = Integer.parseInt(lines.getLast());
    assertThat(lines.get(lines.size() - 2))
        .as("%s", lines)
        .startsWith(status == 200 ? "application/json" : "application/problem+json");
    return new TestGateway.Answer(status, TestGateway.parseJson(lines.getFirst()));
  }
}
