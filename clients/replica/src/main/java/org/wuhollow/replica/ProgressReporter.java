package org.wuhollow.replica;

import java.time.Duration;
import java.util.Locale;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.wuhollow.client.LedgerException;

/** Follows the ledger's height, and describes the replica's progress every few seconds. */
final class ProgressReporter implements AutoCloseable {
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(5);
  private static final Duration HEIGHT_INTERVAL = Duration.ofSeconds(1);

  private final Consumer<String> output;
  private final Thread heightFollower;
  private volatile long ledgerHeight;
  private long reportNanos = System.nanoTime();
  private long failureNanos = reportNanos - REPORT_INTERVAL.toNanos();
  private String lastMessage = "";
  private long loadedCount;
  private long intervalCount;
  private long maxLagMs;

  ProgressReporter(LedgerSource ledger, Consumer<String> output) {
    this.output = output;
    heightFollower = Thread.ofVirtual().name("ledger-height").start(() -> followHeight(ledger));
  }

  long getLedgerHeight() {
    return ledgerHeight;
  }

  /** Omits a repetition of the last message. */
  synchronized void reportStatus(String message) {
    if (!message.equals(lastMessage)) {
      lastMessage = message;
      output.accept(message);
    }
  }

  /** Reports at most one in each interval, since its text changes with each peer that fails. */
  synchronized void reportFailure(String message) {
    if (System.nanoTime() - failureNanos >= REPORT_INTERVAL.toNanos()) {
      failureNanos = System.nanoTime();
      reportStatus(message);
    }
  }

  synchronized void recordPage(String contract, long height, int rowCount) {
    loadedCount += rowCount;
    if (System.nanoTime() - reportNanos >= REPORT_INTERVAL.toNanos()) {
      reportStatus(
          "Loading " + contract + " at height " + height + ": " + loadedCount + " records");
      reportNanos = System.nanoTime();
    }
  }

  /** {@code oldestTimeMs} is that of the first block in the commit, if it has one. */
  synchronized void recordCommit(long height, int transactionCount, OptionalLong oldestTimeMs) {
    intervalCount += transactionCount;
    oldestTimeMs.ifPresent(
        timeMs -> maxLagMs = Math.max(maxLagMs, System.currentTimeMillis() - timeMs));
    long elapsedNanos = System.nanoTime() - reportNanos;
    if (elapsedNanos >= REPORT_INTERVAL.toNanos()) {
      reportStatus(
          String.format(
              Locale.ROOT,
              "At height %d of %d: %.0f transactions/s, lag at most %.2f s",
              height,
              Math.max(height, ledgerHeight),
              intervalCount * 1e9 / elapsedNanos,
              maxLagMs / 1e3));
      reportNanos = System.nanoTime();
      intervalCount = 0;
      maxLagMs = 0;
    }
  }

  @Override
  public void close() {
    heightFollower.interrupt();
  }

  private void followHeight(LedgerSource ledger) {
    try {
      while (true) {
        try {
          ledgerHeight = ledger.fetchHeight();
        } catch (LedgerException _) {
          // The replicator's own reads report it.
        }
        Thread.sleep(HEIGHT_INTERVAL);
      }
    } catch (InterruptedException _) {
      // The replicator has ended.
    }
  }
}
