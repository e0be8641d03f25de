package org.wuhollow.peer.history;

import java.time.Duration;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.rocksdb.RocksDBException;

/**
 * Tells a sector that stays unreadable from an I/O error that passes, across the openings of one
 * store. Thread-safe.
 */
final class ReadErrorTracker {
  private static final Duration MIN_DURATION = Duration.ofSeconds(5);

  /** Errors that are further apart have separate causes. */
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  private final LongSupplier nanoClock;
  private final BooleanSupplier canRebuild;
  private boolean hasError;
  private long firstErrorNanos;
  private long lastErrorNanos;

  /** {@code canRebuild} tells whether all inputs of the store are online. */
  ReadErrorTracker(LongSupplier nanoClock, BooleanSupplier canRebuild) {
    this.nanoClock = nanoClock;
    this.canRebuild = canRebuild;
  }

  /** RocksDB names the operation and the errno only in its message. */
  private static boolean isReadError(RocksDBException error) {
    String message = String.valueOf(error.getMessage());
    return message.contains("Input/output error")
        && (message.contains("While pread") || message.contains("While reading"));
  }

  /** Returns whether the store should be built again, which then loses nothing. */
  synchronized boolean recordError(RocksDBException error) {
    if (!isReadError(error)) {
      return false;
    }
    long nowNanos = nanoClock.getAsLong();
    if (!hasError || nowNanos - lastErrorNanos > MAX_INTERVAL.toNanos()) {
      firstErrorNanos = nowNanos;
    }
    lastErrorNanos = nowNanos;
    hasError = nowNanos - firstErrorNanos < MIN_DURATION.toNanos() || !canRebuild.getAsBoolean();
    return !hasError;
  }
}
