package org.wuhollow.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  private String readExitCause(String... lines) throws IOException {
    var directory = new NodeDirectory(path);
    Files.createDirectories(directory.getLogDirectory());
    Files.write(NodeProcess.getLogFile(directory), List.of(lines));
    return new NodeProcess(directory, new ProcessBuilder("true").start(), 0).readExitCause();
  }

  private static String formatError(String message) {
    return "{\"level\":\"ERROR\",\"formattedMessage\":\"" + message + "\"}";
  }
}
