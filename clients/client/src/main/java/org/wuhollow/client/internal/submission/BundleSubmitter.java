package org.wuhollow.client.internal.submission;

import java.util.BitSet;
import java.util.List;
import java.util.random.RandomGenerator;
import org.wuhollow.client.internal.routing.LatencyEstimator;
import org.wuhollow.client.internal.routing.Orderer;
import org.wuhollow.client.internal.routing.Topology;

/** Sends bundles to orderers, and holds what all bundles in flight share. */
final class BundleSubmitter {
  private static final long MIN_COMMIT_TIMEOUT_MS = 1_000;
  private static final long MAX_COMMIT_TIMEOUT_MS = 4_000;
  private static final long MIN_WATCH_HEDGE_MARGIN_MS = 100;
  private static final long STALL_PROBE_INTERVAL_MS = 250;

  final Topology topology;
  final StatusTracker tracker;
  final RandomGenerator random;
  final AcceptedBundles acceptedBundles = new AcceptedBundles();
  private final LatencyEstimator commitLatency = new LatencyEstimator();
  private long lastCommitMs = -1;
  private long latestCommittedSendTimeMs = -1;
  private long stallProbeTimeMs;
  private long resubmittingSinceMs = Long.MAX_VALUE;

  BundleSubmitter(Topology topology, StatusTracker tracker, RandomGenerator random) {
    this.topology = topology;
    this.tracker = tracker;
    this.random = random;
    topology.getOrdererRouter().addDisconnectListener(acceptedBundles::resubmitBundlesOf);
  }

  /** Submits transactions for the first time. From here on, only a final status ends them. */
  void submitTransactions(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber) {
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      Attempt attempt = endorsedSet.getAttempt(index);
      SaltedProposal proposal = attempt.proposal;
      attempt.operation.notifyListener(
          listener ->
              listener.onSubmit(proposal.transactionId(), proposal.content().expiryHeight()));
    }
    List<Attempt> attempts = endorsedSet.getAttempts(indexes);
    PendingBundle bundle =
        new PendingBundle(this, endorsedSet.encodeBundle(indexes), attempts, configurationNumber);
    bundle.submit();
    topology.getOrdererRouter().getOrderers().forEach(Orderer::releaseIdleConnection);
    tracker.track(attempts, bundle::scheduleWatchHedge);
  }

  /** Returns the time from a bundle's submission until a second peer watches it. */
  long getWatchHedgeDelayMs() {
    return commitLatency.hasSample()
        ? commitLatency.getSmoothedMs()
            + Math.max(MIN_WATCH_HEDGE_MARGIN_MS, 4 * commitLatency.getDeviationMs())
        : MAX_COMMIT_TIMEOUT_MS;
  }

  /** Orders cancellations. Whichever copy of a transaction is ordered first decides it. */
  void cancelTransactions(List<Attempt> attempts) {
    new CancellationCall(this, attempts).start();
  }

  long getCommitTimeoutMs() {
    return topology.getConfiguration().getLimits().getBlockTimeoutMs()
        + Math.clamp(commitLatency.getUpperBoundMs(), MIN_COMMIT_TIMEOUT_MS, MAX_COMMIT_TIMEOUT_MS);
  }

  /**
   * Ignores resubmitted bundles, or a censor could raise the timeout, unless all bundles have been
   * resubmitted for a while: then the timeout is too short.
   */
  void recordCommit(long sendTimeMs, boolean wasResubmitted) {
    long nowMs = topology.getLoop().getTimeMs();
    lastCommitMs = wasResubmitted ? lastCommitMs : nowMs;
    latestCommittedSendTimeMs = Math.max(latestCommittedSendTimeMs, sendTimeMs);
    resubmittingSinceMs = wasResubmitted ? Math.min(resubmittingSinceMs, nowMs) : Long.MAX_VALUE;
    if (!wasResubmitted || nowMs - resubmittingSinceMs > MAX_COMMIT_TIMEOUT_MS) {
      commitLatency.recordSample(nowMs - sendTimeMs);
    }
  }

  /**
   * Returns whether a bundle sent at {@code sendTimeMs} seems to wait in the network's queue:
   * earlier bundles are committing, and no much later one has overtaken it.
   */
  boolean isQueued(long sendTimeMs) {
    long marginMs = getCommitTimeoutMs() / 2;
    return lastCommitMs >= topology.getLoop().getTimeMs() - marginMs
        && latestCommittedSendTimeMs <= sendTimeMs + marginMs;
  }

  /**
   * Rations resubmissions while no block arrives. One is enough to tell a censoring orderer from a
   * stalled network, and more would double the backlog.
   */
  boolean tryStartStallProbe() {
    long nowMs = topology.getLoop().getTimeMs();
    if (nowMs < stallProbeTimeMs) {
      return false;
    }
    stallProbeTimeMs = nowMs + STALL_PROBE_INTERVAL_MS;
    return true;
  }
}
