package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.reader.EventCursor;

final class CursorFileTest {
  /** Prints one event for each of the blocks 1 to 20. */
  static final class Producer {
    private Producer() {}

    public static void main(String[] arguments) throws IOException {
      var position = new CursorFile(Path.of(arguments[0]), EventCursor.START);
      for (int height = 1; height <= 20; height++) {
        position.deliverEvent(() -> System.out.print("event\n"));
        position.completeBlock(EventCursor.atEndOfBlock(height));
      }
      position.storeCursor(EventCursor.atEndOfBlock(20));
    }
  }

  @ParameterizedTest
  @CsvSource({"read a; read b; read c; sleep 2, 2", "head -n 1; sleep 2, 0", "cat, 20"})
  void cursorStaysBeforeTheBlockThatTheConsumerHasNotFinished(
      String consumer, long expectedHeight, @TempDir Path directory) throws Exception {
    Path file = directory.resolve("cursor");
    new ProcessBuilder(
            "sh",
            "-c",
            "\"$@\" | { " + consumer + "; }",
            "sh",
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            Producer.class.getName(),
            file.toString())
        .start()
        .waitFor();
    assertThat(file).hasContent(EventCursor.atEndOfBlock(expectedHeight).toString());
  }
}
