package org.wuhollow.chaos;

import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.chaos.MarkerWriter.Marker;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Checks peers' answers to requests without a {@code min_height}. The SDK always sends one, so a
 * history cannot show a peer that answers from an old disk. Thread-safe.
 */
final class AnswerChecker {
  private final Violations violations;
  private final Map<String, Long> minHeightsByPeer = new ConcurrentHashMap<>();
  private final AtomicLong highestHeight = new AtomicLong();
  private final AtomicLong answerCount = new AtomicLong();

  AnswerChecker(Violations violations) {
    this.violations = violations;
  }

  /** From its launch on, a peer must not answer below what any peer had answered until then. */
  void recordLaunch(String peer) {
    minHeightsByPeer.merge(peer, highestHeight.get(), Math::max);
  }

  long getMinHeight(String peer) {
    return minHeightsByPeer.getOrDefault(peer, 0L);
  }

  long getAnswerCount() {
    return answerCount.get();
  }

  /** {@code minHeight} is that of the moment before the statuses of {@code markers} were asked. */
  void checkAnswer(String peer, long minHeight, List<Marker> markers, SessionResponse response) {
    long height = response.getHeight();
    if (height < minHeight) {
      violations.add(
          String.format(
              Locale.ROOT,
              "%s answered at height %d, although %d was visible before",
              peer,
              height,
              minHeight));
    }
    for (int index = 0; index < markers.size(); index++) {
      Marker marker = markers.get(index);
      TransactionStatus status = response.getStatus().getStatuses(index);
      if (!isConsistent(marker, status, height)) {
        violations.add(
            String.format(
                Locale.ROOT,
                "%s at height %d reports %s %s at block %d for %s",
                peer,
                height,
                status.getState(),
                status.getFlag(),
                status.getHeight(),
                marker));
      }
    }
    minHeightsByPeer.merge(peer, height, Math::max);
    highestHeight.accumulateAndGet(height, Math::max);
    answerCount.incrementAndGet();
  }

  private static boolean isConsistent(Marker marker, TransactionStatus status, long height) {
    if (status.getState() == State.UNKNOWN) {
      return true;
    }
    if (height < marker.height()) {
      return status.getState() == State.PENDING;
    }
    return status.getState() == State.DECIDED
        && status.getFlag() == ValidityFlag.VALID
        && status.getHeight() == marker.height()
        && status.getIndex() == marker.index();
  }
}
