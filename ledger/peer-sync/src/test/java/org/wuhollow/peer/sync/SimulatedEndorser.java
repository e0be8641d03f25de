package org.wuhollow.peer.sync;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.peer.sync.SimulatedLoad.Member;
import org.wuhollow.testsupport.EventQueue;

/**
 * A model of one peer's session service: height gate, worker, utilization meter and root window.
 */
final class SimulatedEndorser {
  static final double MESSAGE_MS = 0.2;
  private static final double REQUEST_MS = 0.3;
  private static final double PROPOSAL_MS = 0.05;
  private static final double CONFIDENTIAL_PROPOSAL_MS = 0.08;
  private static final double PREEMPTION_PROBABILITY = 0.025;
  private static final double MEAN_PREEMPTION_MS = 10;
  private static final long UTILIZATION_INTERVAL_MS = 250;
  private static final double SPILLOVER_UTILIZATION = 0.15;
  private static final long MAX_HEIGHT_WAIT_MS = 500;
  private static final long HEIGHT_POLL_INTERVAL_MS = 10;

  private record Report(double utilization, long timeMs) {}

  final SimulatedNode node;
  final DecayingRate requestRate = new DecayingRate(2_000);

  private final DeliverySimulation network;
  private final SimulatedLoad load;
  private final Map<Member, Report> reportByClient = new HashMap<>();
  private long rootTimeMs = Integer.MIN_VALUE;
  private long intervalStartMs;
  private double intervalWorkMs;
  private double smoothedUtilization;
  private double utilization;

  SimulatedEndorser(DeliverySimulation network, SimulatedLoad load, SimulatedNode node) {
    this.network = network;
    this.load = load;
    this.node = node;
  }

  /** Returns the share of its requests that {@code client} leaves at this peer. */
  double getShare(Member client) {
    Report report = reportByClient.get(client);
    return report == null
            || network.events.getTimeMs() - report.timeMs()
                > network.getValue(ModelParameter.UTILIZATION_LIFETIME_MS)
        ? 1
        : Math.min(1, Math.pow(SPILLOVER_UTILIZATION / report.utilization(), 2));
  }

  void reportUtilization(Member client) {
    double backlogUtilization =
        network.getValue(ModelParameter.BACKLOG_SPILLOVER)
            * Math.max(0, node.backlogAgeMs - 100)
            / 300;
    reportByClient.put(
        client,
        new Report(Math.min(1, utilization + backlogUtilization), network.events.getTimeMs()));
  }

  /** Runs {@code onResults} and then {@code onSignature}, or else {@code onFailure}. */
  void handleRequest(
      int proposalCount,
      long minHeight,
      Runnable onResults,
      Runnable onSignature,
      Runnable onFailure) {
    EventQueue events = network.events;
    Runnable onExecution =
        () -> {
          onResults.run();
          events.schedule(joinRoot(), () -> events.schedule(transferMessage(), onSignature));
        };
    awaitHeight(
        minHeight,
        MAX_HEIGHT_WAIT_MS,
        () -> events.schedule(executeProposals(proposalCount), onExecution),
        onFailure);
  }

  private void awaitHeight(long minHeight, long timeoutMs, Runnable onSuccess, Runnable onFailure) {
    if (!node.isReady || timeoutMs <= 0) {
      network.events.schedule(HEIGHT_POLL_INTERVAL_MS, onFailure);
    } else if (node.committedHeight >= minHeight) {
      onSuccess.run();
    } else {
      network.events.schedule(
          HEIGHT_POLL_INTERVAL_MS,
          () -> awaitHeight(minHeight, timeoutMs - HEIGHT_POLL_INTERVAL_MS, onSuccess, onFailure));
    }
  }

  /** Returns the elapsed milliseconds. */
  private long executeProposals(int proposalCount) {
    double workMs =
        REQUEST_MS
            + proposalCount
                * (network.isEnabled(ModelParameter.CONFIDENTIAL)
                    ? CONFIDENTIAL_PROPOSAL_MS
                    : PROPOSAL_MS);
    node.unchargedWorkMs += workMs;
    double elapsedMs = workMs / node.speed;
    if (network.random.nextDouble() < PREEMPTION_PROBABILITY / node.speed) {
      elapsedMs += network.random.nextExponential() * MEAN_PREEMPTION_MS / node.speed;
    }
    long nowMs = network.events.getTimeMs();
    requestRate.add(1, nowMs);
    intervalWorkMs += elapsedMs;
    if (nowMs - intervalStartMs >= UTILIZATION_INTERVAL_MS) {
      double latest = intervalWorkMs / (nowMs - intervalStartMs);
      smoothedUtilization +=
          network.getValue(ModelParameter.UTILIZATION_WEIGHT) * (latest - smoothedUtilization);
      utilization = Math.max(smoothedUtilization, latest / 2);
      intervalStartMs = nowMs;
      intervalWorkMs = 0;
    }
    return transferMessage() + Math.round(elapsedMs);
  }

  private long transferMessage() {
    return Math.max(node.addNetworkWork(MESSAGE_MS), node.getRemainingPauseMs());
  }

  private long joinRoot() {
    long nowMs = network.events.getTimeMs();
    load.endorsementCount++;
    if (rootTimeMs < nowMs) {
      rootTimeMs = Math.max(nowMs, rootTimeMs + load.startRoot(this));
    }
    load.totalRootWaitMs += rootTimeMs - nowMs;
    return rootTimeMs - nowMs;
  }
}
