package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.read.ListAppender;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

final class WarmUpLogTest {
  @Test
  void doesNotLogSuccessAfterAFailure(@TempDir Path directory) throws InterruptedException {
    var network =
        new ScratchNetwork(
            directory.resolve("warm-up"),
            new DiskReserve(Long.MAX_VALUE),
            WarmUpPlan.PEER,
            "raft",
            List::of);
    var logger = (Logger) LoggerFactory.getLogger(WarmUp.class.getPackageName());
    Level level = logger.getLevel();
    var appender = new ListAppender<ILoggingEvent>();
    appender.start();
    logger.setLevel(Level.INFO);
    logger.addAppender(appender);
    try {
      new WarmUp(network, Duration.ofMinutes(1), () -> 0).runNetwork(() -> {});
    } finally {
      logger.detachAppender(appender);
      logger.setLevel(level);
    }

    assertThat(appender.list)
        .extracting(ILoggingEvent::getFormattedMessage)
        .contains("The warm-up failed; the process runs without it")
        .doesNotContain("Warmed up");
  }
}
