package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.wuhollow.client.internal.DuplicatingListener;
import org.wuhollow.client.routing.LatencyEstimator;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;

/** Sends bundles to orderers, and holds what all bundles in flight share. */
final class BundleSubmitter {
  private static final long MIN_COMMIT_TIMEOUT_MS = 1_000;
  private static final long MAX_COMMIT_TIMEOUT_MS = 4_000;
  private static final long STALL_PROBE_INTERVAL_MS = 250;

  final Topology topology;
  final StatusTracker tracker;
  final AdmissionController admission;
  final RandomGenerator random;
  private final LatencyEstimator commitLatency = new LatencyEstimator();
  private long stallProbeTimeMs;
  private long resubmittingSinceMs = Long.MAX_VALUE;

  BundleSubmitter(
      Topology topology,
      StatusTracker tracker,
      AdmissionController admission,
      RandomGenerator random) {
    this.topology = topology;
    this.tracker = tracker;
    this.admission = admission;
    this.random = random;
  }

  /** Submits transactions for the first time. From here on, only a final status ends them. */
  void submitTransactions(ByteString bytes, List<Attempt> attempts, long configurationNumber) {
    for (Attempt attempt : attempts) {
      SaltedProposal proposal = attempt.proposal;
      attempt.operation.notifyListener(
          listener -> listener.onSubmit(proposal.transactionId(), proposal.expiryHeight()));
    }
    PendingBundle bundle = new PendingBundle(this, bytes, attempts, configurationNumber);
    bundle.submit();
    tracker.track(attempts, bundle::scheduleWatchHedge);
    if (attempts.stream()
        .anyMatch(attempt -> attempt.operation.request.listener() instanceof DuplicatingListener)) {
      bundle.submitDuplicate(keepOnlyDuplicated(bytes, attempts));
    }
  }

  /** Replaces the other transactions by bare hashes, which keeps the endorsements valid. */
  private ByteString keepOnlyDuplicated(ByteString bytes, List<Attempt> attempts) {
    Set<Hash> keptIds =
        attempts.stream()
            .filter(attempt -> attempt.operation.request.listener() instanceof DuplicatingListener)
            .map(attempt -> attempt.proposal.transactionId())
            .collect(Collectors.toSet());
    Bundle bundle = Bundle.decode(bytes);
    List<BundleEntry> entries = new ArrayList<>(bundle.entries());
    for (int i = 0; i < entries.size(); i++) {
      if (entries.get(i) instanceof BundleEntry.Transaction transaction) {
        Hash id = transaction.computeId(topology.getConfiguration().getNetworkId());
        if (!keptIds.contains(id)) {
          entries.set(
              i,
              new BundleEntry.BareHash(
                  BundleEntry.computeLeafHash(
                      id, transaction.authorization(), transaction.result())));
        }
      }
    }
    return new Bundle(entries, bundle.endorsements()).encode();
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
  void recordCommitLatency(long latencyMs, boolean wasResubmitted) {
    long nowMs = topology.getLoop().getTimeMs();
    resubmittingSinceMs = wasResubmitted ? Math.min(resubmittingSinceMs, nowMs) : Long.MAX_VALUE;
    if (!wasResubmitted || nowMs - resubmittingSinceMs > MAX_COMMIT_TIMEOUT_MS) {
      commitLatency.recordSample(latencyMs);
      tracker.hedgePolicy.recordCommitLatency(latencyMs);
    }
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
