package org.wuhollow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import org.wuhollow.node.FatalErrorHandler;
import org.wuhollow.node.NodeDirectory;

/** A node that this process launched. Its output starts at {@code logOffset} in the log file. */
public record NodeProcess(NodeDirectory directory, Process process, long logOffset) {
  private static final int MAX_TAIL_BYTES = 256 << 10;
  private static final int MAX_CAUSE_LINES = 5;

  public static Path getLogFile(NodeDirectory directory) {
    return directory.getLogDirectory().resolve("node.log");
  }

  /** Throws, with the cause from the log, if the process has exited. */
  void checkAlive() throws IOException {
    if (!process.isAlive()) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "%s exited with code %d: %s%nIts log is %s",
              directory.path().getFileName(),
              process.exitValue(),
              readExitCause(),
              getLogFile(directory)));
    }
  }

  /**
   * Returns the cause that the node reported. Without one, returns the last error record, or else
   * the last plain lines, which the JVM itself writes, without stack frames.
   */
  public String readExitCause() throws IOException {
    Path file = getLogFile(directory);
    String text;
    try (InputStream log = Files.newInputStream(file)) {
      long sizeBytes = Files.size(file);
      boolean isRotated = sizeBytes < logOffset;
      log.skipNBytes(Math.max(isRotated ? 0 : logOffset, sizeBytes - MAX_TAIL_BYTES));
      text = new String(log.readAllBytes(), UTF_8);
    }
    int completeLength = text.lastIndexOf('\n') + 1;
    String cause = selectCause(text.substring(0, completeLength).lines().toList());
    return completeLength == text.length()
        ? cause
        : cause + " (the log is truncated, so its disk may be full)";
  }

  private static String selectCause(List<String> lines) {
    String lastError = null;
    for (String line : lines) {
      if (line.startsWith("error: ")) {
        return line;
      }
      if (line.startsWith("{") && line.contains("\"level\":\"ERROR\"")) {
        lastError = parseMessage(line);
        if (lastError.startsWith(FatalErrorHandler.MESSAGE_PREFIX)) {
          return lastError;
        }
      }
    }
    if (lastError != null) {
      return lastError;
    }
    List<String> plainLines =
        lines.stream().filter(line -> !line.startsWith("{") && !line.startsWith("\t")).toList();
    return plainLines.isEmpty()
        ? "it logged no error"
        : String.join(
            "\n",
            plainLines.subList(
                Math.max(0, plainLines.size() - MAX_CAUSE_LINES), plainLines.size()));
  }

  private static String parseMessage(String line) {
    try {
      return new ObjectMapper().readTree(line).path("formattedMessage").asText();
    } catch (JsonProcessingException e) {
      return "its last error record is truncated, so its disk may be full";
    }
  }
}
