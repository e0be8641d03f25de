package org.wuhollow.cli.logging;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import java.util.regex.Pattern;

/** Limits how often a logger repeats a message that differs only in its numbers. Thread-safe. */
final class RepetitionLimiter {
  static final int MAX_RECORDS_PER_WINDOW = 5;
  static final Duration WINDOW = Duration.ofMinutes(1);
  private static final int MAX_WINDOW_COUNT = 1_024;
  private static final int MAX_KEY_LENGTH = 512;

  /** Spares the digits of names, such as bank1-peer2. */
  private static final Pattern NUMBER = Pattern.compile("\\b\\d+\\b");

  private record Window(long startNanos, long recordCount) {}

  private final LongSupplier nanoClock;

  /** In the order of their last records. */
  private final SequencedMap<String, Window> windows = new LinkedHashMap<>();

  RepetitionLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Returns the message to log, with any note on omissions, or empty to omit the record. */
  synchronized Optional<String> admitMessage(String loggerName, String message) {
    String start = message.substring(0, Math.min(message.length(), MAX_KEY_LENGTH));
    String key = loggerName + " " + NUMBER.matcher(start).replaceAll("0");
    long nowNanos = nanoClock.getAsLong();
    Window previous = windows.getOrDefault(key, new Window(nowNanos, 0));
    Window current =
        nowNanos - previous.startNanos() < WINDOW.toNanos()
            ? new Window(previous.startNanos(), previous.recordCount() + 1)
            : new Window(nowNanos, 1);
    windows.putLast(key, current);
    if (windows.size() > MAX_WINDOW_COUNT) {
      windows.pollFirstEntry();
    }
    if (current.recordCount() > MAX_RECORDS_PER_WINDOW) {
      return Optional.empty();
    }
    if (current.recordCount() == MAX_RECORDS_PER_WINDOW) {
      return Optional.of(
          message + " (similar records are now omitted for up to " + WINDOW.toSeconds() + " s)");
    }
    long omittedCount = previous.recordCount() - MAX_RECORDS_PER_WINDOW;
    return Optional.of(
        omittedCount > 0
            ? message + " (" + omittedCount + " similar records were omitted)"
            : message);
  }
}
