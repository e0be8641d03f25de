package org.wuhollow.cli.logging;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.LoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxy;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import ch.qos.logback.core.encoder.Encoder;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Writes records on a thread of its own, so that a stuck reader of the log cannot stop the process.
 * A caller waits for its record, so that a halt loses none, but only while the backlog is recent.
 * Logback's asynchronous appender never waits, and would lose the cause of a fatal error.
 */
final class BoundedWaitAppender extends UnsynchronizedAppenderBase<ILoggingEvent> {
  static final int MAX_BACKLOG_BYTES = 4 << 20;
  private static final Duration WRITE_TIMEOUT = Duration.ofMillis(250);
  private static final Duration ERROR_WRITE_TIMEOUT = Duration.ofSeconds(5);

  private final Encoder<ILoggingEvent> encoder;
  private final PrintStream output;
  private final @Nullable LogRotation rotation;
  private final RepetitionLimiter limiter = new RepetitionLimiter(System::nanoTime);
  private final Executor writer =
      Executors.newSingleThreadExecutor(Thread.ofPlatform().name("log-writer").daemon().factory());
  private long backlogBytes;
  private long backlogStartNanos;
  private long droppedCount;

  BoundedWaitAppender(
      Encoder<ILoggingEvent> encoder, PrintStream output, @Nullable LogRotation rotation) {
    this.rotation = rotation;
    this.encoder = encoder;
    this.output = output;
  }

  @Override
  protected void append(ILoggingEvent event) {
    if (!event.getLevel().isGreaterOrEqual(Level.WARN)) {
      writeEvent(event);
      return;
    }
    String message = String.valueOf(event.getFormattedMessage());
    limiter
        .admitMessage(event.getLoggerName(), message)
        .ifPresent(
            admitted ->
                writeEvent(admitted.equals(message) ? event : replaceMessage(event, admitted)));
  }

  private ILoggingEvent replaceMessage(ILoggingEvent event, String message) {
    var logger = ((LoggerContext) getContext()).getLogger(event.getLoggerName());
    Throwable cause =
        event.getThrowableProxy() instanceof ThrowableProxy proxy ? proxy.getThrowable() : null;
    var replacement =
        new LoggingEvent(logger.getName(), logger, event.getLevel(), message, cause, null);
    replacement.setKeyValuePairs(event.getKeyValuePairs());
    return replacement;
  }

  private void writeEvent(ILoggingEvent event) {
    byte[] record = encoder.encode(event);
    Duration timeout =
        event.getLevel().isGreaterOrEqual(Level.ERROR) ? ERROR_WRITE_TIMEOUT : WRITE_TIMEOUT;
    CountDownLatch completion;
    long deadlineNanos;
    synchronized (this) {
      if (backlogBytes >= MAX_BACKLOG_BYTES) {
        droppedCount++;
        return;
      }
      completion = enqueueRecord(record);
      deadlineNanos = backlogStartNanos + timeout.toNanos();
    }
    var _ =
        Uninterruptibles.awaitUninterruptibly(
            completion, deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private synchronized CountDownLatch enqueueRecord(byte[] record) {
    if (backlogBytes == 0) {
      backlogStartNanos = System.nanoTime();
    }
    backlogBytes += record.length;
    var completion = new CountDownLatch(1);
    writer.execute(
        () -> {
          rotateFile();
          output.writeBytes(record);
          output.flush();
          releaseBytes(record.length);
          completion.countDown();
        });
    return completion;
  }

  private void rotateFile() {
    try {
      if (rotation != null) {
        rotation.rotateIfFull();
      }
    } catch (IOException e) {
      output.println("warning: cannot rotate the log: " + e);
    }
  }

  private synchronized void releaseBytes(int byteCount) {
    backlogBytes -= byteCount;
    if (droppedCount > 0 && backlogBytes < MAX_BACKLOG_BYTES / 2) {
      String message =
          "Dropped " + droppedCount + " log records, because standard error was not read";
      droppedCount = 0;
      var logger = ((LoggerContext) getContext()).getLogger(BoundedWaitAppender.class);
      var _ =
          enqueueRecord(
              encoder.encode(
                  new LoggingEvent(logger.getName(), logger, Level.WARN, message, null, null)));
    }
  }
}
