package org.wuhollow.client.internal.submission;

import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.LatencyEstimator;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.ProposalOutcome;

/**
 * Endorsed transactions whose clients have the results, and are asked for the salts. The bundle
 * waits only for clients that usually answer about as fast as the others, and only briefly. Later
 * salts leave in further bundles.
 */
final class OfferedBundle {
  private static final long MAX_WAIT_MS = 100;
  private static final long LATENCY_TOLERANCE_MS = 20;
  private static final long LATE_WINDOW_MS = 20;

  private final EventLoop loop;
  private final EndorsedSet endorsedSet;
  private final BitSet indexes;
  private final LatencyEstimator commonLatency;
  private final Consumer<BitSet> submitter;
  private final long offerTimeMs;
  private final Set<CollectorSession> awaitedSessions = new HashSet<>();
  private EventLoop.@Nullable Timer timer;
  private boolean isWaiting = true;

  /** {@code submitter} gets the indexes of the attempts that have their salts. */
  OfferedBundle(
      EventLoop loop,
      EndorsedSet endorsedSet,
      BitSet indexes,
      LatencyEstimator commonLatency,
      Consumer<BitSet> submitter) {
    this.loop = loop;
    this.endorsedSet = endorsedSet;
    this.indexes = indexes;
    this.commonLatency = commonLatency;
    this.submitter = submitter;
    this.offerTimeMs = loop.getTimeMs();
  }

  void sendOffers() {
    long maxLatencyMs = LATENCY_TOLERANCE_MS + 2 * commonLatency.getSmoothedMs();
    for (Attempt attempt : endorsedSet.getAttempts(indexes)) {
      var operation = (RemoteOperation) attempt.operation;
      operation.offer = this;
      operation.attempt = attempt;
      CollectorSession session = operation.session;
      session.sendEvent(
          operation
              .createEvent()
              .setEndorsed(
                  ProposalOutcome.newBuilder()
                      .setResult(attempt.resultBytes)
                      .setRejectionMessage(attempt.rejectionMessage)));
      if (!session.isSilent && session.disclosureLatency.getSmoothedMs() <= maxLatencyMs) {
        awaitedSessions.add(session);
      }
    }
    timer = loop.schedule(MAX_WAIT_MS, this::submitDisclosed);
  }

  /**
   * Call this once for each message that answers offers of this bundle, after storing its salts.
   */
  void recordAnswer(CollectorSession session) {
    long latencyMs = Math.min(MAX_WAIT_MS, loop.getTimeMs() - offerTimeMs);
    session.disclosureLatency.recordSample(latencyMs);
    commonLatency.recordSample(latencyMs);
    awaitedSessions.remove(session);
    if (isWaiting && awaitedSessions.isEmpty()) {
      submitDisclosed();
    } else if (timer == null) {
      timer = loop.schedule(LATE_WINDOW_MS, this::submitDisclosed);
    }
  }

  private void submitDisclosed() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    isWaiting = false;
    awaitedSessions.forEach(session -> session.isSilent = true);
    awaitedSessions.clear();
    BitSet disclosed = new BitSet();
    for (int index : indexes.stream().toArray()) {
      Attempt attempt = endorsedSet.getAttempt(index);
      disclosed.set(index, !attempt.salt.isEmpty() && !attempt.operation.isDone());
    }
    if (!disclosed.isEmpty()) {
      indexes.andNot(disclosed);
      submitter.accept(disclosed);
    }
  }
}
