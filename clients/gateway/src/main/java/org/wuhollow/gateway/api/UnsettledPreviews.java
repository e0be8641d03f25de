package org.wuhollow.gateway.api;

import com.google.common.cache.CacheBuilder;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.transaction.PreviewDigest;

/**
 * The digests of the previewed transactions that are in flight, or that their senders can be
 * expected to repeat. With them, a preview tells a user that another has just submitted the same.
 * Thread-safe.
 */
final class UnsettledPreviews {
  /** The console repeats a submission every few seconds, and no attempt lasts this long. */
  private static final Duration RETENTION = Duration.ofMinutes(5);

  private static final int MAX_COUNT = 4_096;

  private record Entry(String identity, String digest) {}

  private final Map<String, Entry> entriesByKey =
      CacheBuilder.newBuilder()
          .expireAfterWrite(RETENTION)
          .maximumSize(MAX_COUNT)
          .<String, Entry>build()
          .asMap();

  void recordSubmission(String key, String identity, String digest) {
    entriesByKey.put(key, new Entry(identity, digest));
  }

  /** Takes the outcome of a submission or a cancellation of {@code key}. */
  void recordOutcome(String key, Outcome outcome) {
    if (!(outcome instanceof Outcome.Unsettled)) {
      entriesByKey.remove(key);
    }
  }

  /** Returns the identities that have submitted what a preview with {@code digest} shows. */
  List<String> listSubmitters(String digest) {
    return entriesByKey.values().stream()
        .filter(entry -> PreviewDigest.haveEqualHalf(entry.digest(), digest))
        .map(Entry::identity)
        .toList();
  }
}
