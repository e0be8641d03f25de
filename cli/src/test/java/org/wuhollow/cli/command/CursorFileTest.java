package org.wuhollow.cli.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.reader.EventCursor;

final class CursorFileTest {
  /** Its arguments are the cursor file, the number of blocks, and the number of events in each. */
  static final class Producer {
    private Producer() {}

    private static void printEvent() {
      var output = new PrintWriter(System.out, true, UTF_8);
      output.println("event");
      Output.checkWritten(output);
    }

    public static void main(String[] arguments) throws IOException {
      var position = new CursorFile(Path.of(arguments[0]), EventCursor.START);
      int blockCount = Integer.parseInt(arguments[1]);
      int eventCount = Integer.parseInt(arguments[2]);
      for (int height = 1; height <= blockCount; height++) {
        for (int index = 1; index <= eventCount; index++) {
          position.deliverEvent(Producer::printEvent, index == eventCount);
        }
        position.completeBlock(EventCursor.atEndOfBlock(height));
      }
      position.storeCursor(EventCursor.atEndOfBlock(blockCount));
    }
  }

  @ParameterizedTest
  @CsvSource({"read a; read b; read c; sleep 2, 2", "head -n 1; sleep 2, 0", "cat, 20"})
  void cursorStaysBeforeTheBlockThatTheConsumerHasNotFinished(
      String consumer, long expectedHeight, @TempDir Path directory) throws Exception {
    assertThat(runProducer(directory, "\"$@\" 20 1 | { " + consumer + "; }"))
        .hasContent(EventCursor.atEndOfBlock(expectedHeight).toString());
  }

  @ParameterizedTest
  @CsvSource({"read a; read b; read c; sleep 2, 2", "cat, 20"})
  void socketIsTreatedLikeAPipe(String consumer, long expectedHeight, @TempDir Path directory)
      throws Exception {
    String script =
        """
        perl -MSocket -e '$consumer = shift; socketpair(R, W, AF_UNIX, SOCK_STREAM, 0);
          if (fork) { open(STDOUT, ">&W"); exec @ARGV } open(STDIN, "<&R"); exec "sh", "-c", $consumer' \
        """;
    assertThat(runProducer(directory, script + "'exec >/dev/null; " + consumer + "' \"$@\" 20 1"))
        .hasContent(EventCursor.atEndOfBlock(expectedHeight).toString());
  }

  @Test
  void bufferedReadDoesNotConfirmTheLastBlock(@TempDir Path directory) throws Exception {
    assertThat(runProducer(directory, "\"$@\" 1 5 | { read a; sleep 2; head -n 1; }"))
        .hasContent(EventCursor.START.toString());
  }

  /** Both consumers read once and close, so the command cannot tell them apart. */
  @ParameterizedTest
  @CsvSource({"read a; exit 0", "read a; exit 1"})
  void readOfTheLastLineConfirmsIt(String consumer, @TempDir Path directory) throws Exception {
    assertThat(runProducer(directory, "\"$@\" 1 1 | { " + consumer + "; }"))
        .hasContent(EventCursor.atEndOfBlock(1).toString());
  }

  @Test
  void unreadLastLineIsRepeated(@TempDir Path directory) throws Exception {
    assertThat(runProducer(directory, "\"$@\" 1 2 | { read a; sleep 1; }"))
        .hasContent(EventCursor.START.toString());
  }

  /** Returns the cursor file. In {@code script}, "$@" starts the producer with that file. */
  private static Path runProducer(Path directory, String script) throws Exception {
    Path file = directory.resolve("cursor");
    new ProcessBuilder(
            "sh",
            "-c",
            script,
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Producer.class.getName(),
            file.toString())
        .start()
        .waitFor();
    return file;
  }
}
