package org.wuhollow.client.internal.submission;

import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.internal.routing.LatencyEstimator;
import org.wuhollow.client.internal.routing.Orderer;
import org.wuhollow.client.internal.routing.OrdererRouter;
import org.wuhollow.client.internal.routing.Topology;

/** Sends bundles to orderers, and holds what all bundles in flight share. */
final class BundleSubmitter {
  private static final long MIN_COMMIT_TIMEOUT_MS = 1_000;
  private static final long MAX_COMMIT_TIMEOUT_MS = 4_000;
  private static final long MIN_WATCH_HEDGE_MARGIN_MS = 100;
  private static final long MIN_BUSY_QUEUE_MS = 250;
  private static final long STALL_PROBE_INTERVAL_MS = 250;

  final Topology topology;
  final StatusTracker tracker;
  final RandomGenerator random;
  final AcceptedBundles acceptedBundles = new AcceptedBundles();
  final HeldBundles heldBundles = new HeldBundles();
  private final Consumer<List<Attempt>> canceller;
  private final LatencyEstimator commitLatency = new LatencyEstimator();
  private long lastCommitMs = -1;
  private long latestCommittedSendTimeMs = -1;
  private long busyTimeMs = -1;
  private long stallProbeTimeMs;
  private long diversionTimeMs;
  private long resubmittingSinceMs = Long.MAX_VALUE;

  /**
   * {@code canceller} has the IDs of its attempts cancelled, which takes their identities' keys.
   */
  BundleSubmitter(
      Topology topology,
      StatusTracker tracker,
      RandomGenerator random,
      Consumer<List<Attempt>> canceller) {
    this.canceller = canceller;
    this.topology = topology;
    this.tracker = tracker;
    this.random = random;
    topology.getOrdererRouter().addDisconnectListener(acceptedBundles::resubmitBundlesOf);
    topology.addConfigurationListener(
        () ->
            topology
                .getLoop()
                .schedule(
                    0,
                    () -> tracker.listBundles().forEach(PendingBundle::replaceAfterSecrecyChange)));
  }

  boolean predatesSecrecyChange(long configurationNumber) {
    return configurationNumber < topology.getConfiguration().getSecrecyVersion();
  }

  /** Submits transactions for the first time. From here on, only a final status ends them. */
  void submitTransactions(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber) {
    List<Attempt> attempts = endorsedSet.getAttempts(indexes);
    attempts.forEach(BundleSubmitter::notifySubmission);
    PendingBundle bundle =
        new PendingBundle(this, endorsedSet.encodeBundle(indexes), attempts, configurationNumber);
    bundle.submit();
    topology.getOrdererRouter().getOrderers().forEach(Orderer::releaseIdleConnection);
    tracker.track(attempts, bundle::scheduleWatchHedge);
  }

  /** Does the same for a transaction whose salt a collector is about to get. */
  void trackCollectedAttempt(Attempt attempt) {
    notifySubmission(attempt);
    attempt.operation.getTrace().enterStage(Stage.COMMIT, topology.getLoop().getTimeMs());
    tracker.addAttempt(attempt);
  }

  /** Gets verdicts for transactions that their collector may or may not have submitted. */
  void recoverAttempts(List<Attempt> attempts) {
    tracker.watchInChunks(
        attempts, chunk -> cancelTransactions(chunk.stream().filter(Attempt::isPending).toList()));
  }

  private static void notifySubmission(Attempt attempt) {
    SaltedProposal proposal = attempt.proposal;
    attempt.operation.notifyListener(
        listener -> listener.onSubmit(proposal.transactionId(), proposal.content().expiryHeight()));
  }

  /**
   * While the selected orderer's bundles are overdue and only others' transactions commit, diverts
   * a few new bundles to another one. Their commit shows a censor or a slow lane before the
   * timeout, without a copy.
   */
  Orderer selectOrderer() {
    OrdererRouter router = topology.getOrdererRouter();
    Orderer orderer = router.selectOrderer();
    long nowMs = topology.getLoop().getTimeMs();
    long dueTimeMs = nowMs - topology.getConfiguration().getLimits().getBlockTimeoutMs();
    if (topology.getHeightAdvanceTimeMs() < nowMs - STALL_PROBE_INTERVAL_MS) {
      // The network or the own peer is stalled, and verdicts follow the first blocks after that.
      diversionTimeMs = nowMs + STALL_PROBE_INTERVAL_MS;
    }
    if (nowMs < diversionTimeMs
        || lastCommitMs > dueTimeMs - STALL_PROBE_INTERVAL_MS
        || !acceptedBundles.hasOverdueBundle(orderer, dueTimeMs)) {
      return orderer;
    }
    diversionTimeMs = nowMs + STALL_PROBE_INTERVAL_MS;
    return router.selectAlternative(orderer);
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
    canceller.accept(attempts);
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
        && !hasCommittedBundleSentAfter(sendTimeMs + marginMs);
  }

  boolean hasCommittedBundleSentAfter(long timeMs) {
    return latestCommittedSendTimeMs > timeMs;
  }

  /** Notes whether the own peers, or more orderers than can lie, report a queue. */
  void checkReports() {
    if (topology.getReportedQueueMs() >= MIN_BUSY_QUEUE_MS) {
      busyTimeMs = topology.getLoop().getTimeMs();
    }
  }

  boolean isNetworkBusySince(long timeMs) {
    return busyTimeMs >= timeMs;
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
