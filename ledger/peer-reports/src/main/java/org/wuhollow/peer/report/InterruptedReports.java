package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.wuhollow.protocol.ReportCall;

/**
 * Keeps the progress of reports between their requests, in bounded memory. Beyond the bounds it
 * discards abandoned reports and then the newest, so that the oldest always completes. An eviction
 * of the least recently used one would let concurrent reports restart each other forever.
 * Thread-safe.
 */
final class InterruptedReports {
  private static final long MAX_BYTES = 24 << 20;
  private static final int MAX_REPORT_COUNT = 256;
  private static final long IDLE_TIMEOUT_NANOS = Duration.ofMinutes(1).toNanos();

  record Target(ReportCall call, long height, ByteString cursor, int rowLimit) {}

  private record Entry(ReportProgress progress, long sizeBytes, long lastUseNanos) {}

  private final HistoryCache cache;

  /** In the order of their first interruption. */
  private final SequencedMap<Target, Entry> entries = new LinkedHashMap<>();

  InterruptedReports(HistoryCache cache) {
    this.cache = cache;
  }

  /** Requests for one target must not run concurrently. */
  synchronized ReportProgress getProgress(Target target) {
    Entry entry = entries.get(target);
    return entry == null ? new ReportProgress(cache) : entry.progress();
  }

  /** {@code canContinue} tells whether a further request for {@code target} is expected. */
  synchronized void endRequest(Target target, ReportProgress progress, boolean canContinue) {
    if (!canContinue) {
      entries.remove(target);
      return;
    }
    long nowNanos = System.nanoTime();
    entries.put(target, new Entry(progress, progress.estimateBytes(), nowNanos));
    while (entries.size() > 1 && exceedsBounds()) {
      entries.remove(
          entries.entrySet().stream()
              .filter(entry -> nowNanos - entry.getValue().lastUseNanos() > IDLE_TIMEOUT_NANOS)
              .map(Map.Entry::getKey)
              .findFirst()
              .orElse(entries.sequencedKeySet().getLast()));
    }
  }

  private boolean exceedsBounds() {
    return entries.size() > MAX_REPORT_COUNT
        || entries.values().stream().mapToLong(Entry::sizeBytes).sum() > MAX_BYTES;
  }
}
