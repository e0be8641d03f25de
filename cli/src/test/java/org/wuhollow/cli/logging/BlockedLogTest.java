package org.wuhollow.cli.logging;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.channels.Channels;
import java.nio.channels.Pipe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.slf4j.LoggerFactory;

final class BlockedLogTest {
  private static final int RECORD_COUNT = 100;

  @Test
  void loggingContinuesWithoutReaderAndReportsTheDroppedRecords() throws IOException {
    PrintStream standardError = System.err;
    Pipe pipe = Pipe.open();
    try (var output = new PrintStream(Channels.newOutputStream(pipe.sink()), true, UTF_8);
        var reader = new BufferedReader(Channels.newReader(pipe.source(), UTF_8))) {
      System.setErr(output);
      LoggingConfigurator.configureForNode();
      assertThat(CompletableFuture.runAsync(BlockedLogTest::logRecords))
          .succeedsWithin(Duration.ofMinutes(1));

      int writtenCount = 0;
      String line = reader.readLine();
      for (; line.contains("record " + writtenCount + " "); line = reader.readLine()) {
        writtenCount++;
      }
      assertThat(line).contains("Dropped " + (RECORD_COUNT - writtenCount) + " log records");
    } finally {
      System.setErr(standardError);
      LoggingConfigurator.configureForNode();
    }
  }

  private static void logRecords() {
    String padding = "x".repeat(2 * BoundedWaitAppender.MAX_BACKLOG_BYTES / RECORD_COUNT);
    for (int index = 0; index < RECORD_COUNT; index++) {
      // Records that differed only in a separate number would be omitted as repetitions.
      LoggerFactory.getLogger(BlockedLogTest.class).warn("record {} x{}{}", index, index, padding);
    }
  }
}
