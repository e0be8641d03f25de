package org.wuhollow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.NodeDirectory;

final class NodeProcessTest {
  private static final String LIBRARY_ERROR = formatError("Failed to write log entry");

  @TempDir private Path path;

  @Test
  void prefersTheNodesCauseToErrorsOfLibraries() throws IOException {
    assertThat(
            readExitCause(LIBRARY_ERROR, formatError("The node stops: disk full"), LIBRARY_ERROR))
        .isEqualTo("The node stops: disk full");
    assertThat(readExitCause(LIBRARY_ERROR, "error: disk full", LIBRARY_ERROR))
        .isEqualTo("error: disk full");
  }

  @Test
  void reportsOtherOutputIfTheNodeGaveNoCause() throws IOException {
    assertThat(readExitCause(LIBRARY_ERROR)).isEqualTo("Failed to write log entry");
    assertThat(readExitCause("Invalid maximum heap size")).isEqualTo("Invalid maximum heap size");
  }

  @Test
  void doesNotQuoteATruncatedRecord() throws IOException {
    assertThat(readExitCause(LIBRARY_ERROR.substring(0, 45))).contains("disk may be full");
  }

  @Test
  void reportsALogThatEndsAtAnyOffsetOfARecord() throws IOException {
    for (int length = 1; length < LIBRARY_ERROR.length(); length++) {
      assertThat(readExitCauseOfText(LIBRARY_ERROR.substring(0, length)))
          .contains("disk may be full");
    }
  }

  @Test
  void reportsTheExceptionInsteadOfItsStackFrames() throws IOException {
    String exception = "Exception in thread \"main\" java.lang.InternalError: failed write";
    String trace = exception + "\n" + "\tat org.wuhollow.Node.run(Node.java:1)\n".repeat(9);

    assertThat(readExitCauseOfText(trace + "\t... 3 more\n")).isEqualTo(exception);
    assertThat(readExitCauseOfText(trace + "\tat org.wuh"))
        .contains(exception, "disk may be full")
        .doesNotContain("at org");
  }

  private String readExitCause(String... lines) throws IOException {
    return readExitCauseOfText(String.join("\n", lines) + "\n");
  }

  private String readExitCauseOfText(String text) throws IOException {
    var directory = new NodeDirectory(path);
    Files.createDirectories(directory.getLogDirectory());
    Files.writeString(NodeProcess.getLogFile(directory), text);
    return new NodeProcess(directory, new ProcessBuilder("true").start(), 0).readExitCause();
  }

  private static String formatError(String message) {
    return "{\"level\":\"ERROR\",\"formattedMessage\":\"" + message + "\"}";
  }
}
