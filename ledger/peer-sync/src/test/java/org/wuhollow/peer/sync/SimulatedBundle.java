package org.wuhollow.peer.sync;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.wuhollow.peer.sync.SimulatedLoad.Member;
import org.wuhollow.testsupport.EventQueue;

/**
 * A model of the SDK's work on one bundle, from its execution to the notification of its commit.
 */
final class SimulatedBundle {
  private static final int MAX_ENDORSER_LAG_BLOCKS = 64;
  private static final long COMMIT_POLL_INTERVAL_MS = 5;
  private static final long RETRY_DELAY_MS = 20;
  private static final long TIMEOUT_MS = 3_000;

  /** {@code missingIndexes} holds the other members whose endorsement has not arrived. */
  record Operation(long bundlingMs, Set<Integer> missingIndexes) {}

  private final DeliverySimulation network;
  private final EventQueue events;
  private final Member creator;
  private final List<Operation> unsubmitted;
  private final long startMs;
  private long executionMs;
  private boolean hasOwnEndorsement;
  private boolean isStragglerTimerSet;

  SimulatedBundle(DeliverySimulation network, Member creator, List<Operation> operations) {
    this.network = network;
    this.creator = creator;
    events = network.events;
    unsubmitted = new ArrayList<>(operations);
    startMs = events.getTimeMs();
  }

  void requestResults() {
    SimulatedEndorser endorser = selectEndorser(creator);
    long roundTripMs = drawRoundTripMs(endorser);
    boolean isEarly = network.isEnabled(ModelParameter.EARLY_RESULTS);
    endorser.handleRequest(
        unsubmitted.size(),
        creator.clientHeight,
        () -> {
          // The watch, its response, the notification and the partial response.
          endorser.node.addNetworkWork((isEarly ? 4 : 3) * SimulatedEndorser.MESSAGE_MS);
          creator.clientHeight = Math.max(creator.clientHeight, endorser.node.committedHeight);
          if (isEarly) {
            events.schedule(roundTripMs, this::requestEndorsements);
          }
        },
        () ->
            events.schedule(
                roundTripMs,
                () -> {
                  if (!isEarly) {
                    requestEndorsements();
                  }
                  endorser.reportUtilization(creator);
                  hasOwnEndorsement = true;
                  checkCompletion();
                }),
        () -> retryRequest(this::requestResults));
  }

  private void requestEndorsements() {
    executionMs = getElapsedMs();
    Map<Integer, Integer> proposalCounts = new TreeMap<>();
    unsubmitted.forEach(
        operation ->
            operation
                .missingIndexes()
                .forEach(index -> proposalCounts.merge(index, 1, Integer::sum)));
    proposalCounts.forEach(this::requestEndorsement);
  }

  private void requestEndorsement(int memberIndex, int proposalCount) {
    SimulatedEndorser endorser = selectEndorser(network.load.members.get(memberIndex));
    long oneWayMs = drawRoundTripMs(endorser) / 2;
    Runnable onResponse =
        () -> {
          endorser.reportUtilization(creator);
          unsubmitted.forEach(operation -> operation.missingIndexes().remove(memberIndex));
          checkCompletion();
        };
    events.schedule(
        oneWayMs,
        () ->
            endorser.handleRequest(
                proposalCount,
                creator.clientHeight - MAX_ENDORSER_LAG_BLOCKS,
                () -> {},
                () -> events.schedule(oneWayMs, onResponse),
                () -> retryRequest(() -> requestEndorsement(memberIndex, proposalCount))));
  }

  private void retryRequest(Runnable request) {
    if (getElapsedMs() < TIMEOUT_MS) {
      events.schedule(Math.max(RETRY_DELAY_MS, getElapsedMs() / 4), request);
    } else {
      recordSamples(unsubmitted, getElapsedMs());
      unsubmitted.clear();
    }
  }

  private SimulatedEndorser selectEndorser(Member member) {
    SimulatedEndorser endorser = member.selectEndorser(creator, true);
    network.load.spilloverCount += endorser.equals(member.endorsers.getFirst()) ? 0 : 1;
    return endorser;
  }

  /**
   * Sites are 20 to 60 ms apart. The generator and the machines' tunnels add a few milliseconds.
   */
  private long drawRoundTripMs(SimulatedEndorser endorser) {
    long meanMs =
        2 * DeliverySimulation.getLatencyMs(creator.endorsers.getFirst().node, endorser.node);
    return Math.round(
        meanMs * network.random.nextDouble(0.5, 1.5) + 8 * network.random.nextExponential());
  }

  private void checkCompletion() {
    int completeCount = hasOwnEndorsement ? listComplete().size() : 0;
    if (completeCount == unsubmitted.size()) {
      submitComplete();
    } else if (completeCount > 0 && !isStragglerTimerSet) {
      isStragglerTimerSet = true;
      events.schedule(
          Math.clamp(
              getElapsedMs() - executionMs,
              (long) network.getValue(ModelParameter.MIN_STRAGGLER_WAIT_MS),
              (long) network.getValue(ModelParameter.MAX_STRAGGLER_WAIT_MS)),
          this::submitComplete);
    }
  }

  private List<Operation> listComplete() {
    return unsubmitted.stream().filter(operation -> operation.missingIndexes().isEmpty()).toList();
  }

  private void submitComplete() {
    isStragglerTimerSet = false;
    List<Operation> complete = listComplete();
    if (unsubmitted.removeIf(operation -> operation.missingIndexes().isEmpty())) {
      long submissionMs = getElapsedMs();
      int watcherIndex = creator.endorsers.indexOf(creator.selectEndorser(creator, false));
      long hedgeTimeMs =
          events.getTimeMs() + (long) network.getValue(ModelParameter.WATCH_HEDGE_DELAY_MS);
      network.orderBundle(
          height ->
              awaitCommit(
                  height, watcherIndex, hedgeTimeMs, () -> recordSamples(complete, submissionMs)));
    }
  }

  private void awaitCommit(long height, int watcherIndex, long hedgeTimeMs, Runnable onCommit) {
    long committedHeight = creator.endorsers.get(watcherIndex).node.committedHeight;
    if (events.getTimeMs() >= hedgeTimeMs) {
      committedHeight =
          Math.max(committedHeight, creator.selectAlternative(watcherIndex).node.committedHeight);
    }
    if (committedHeight >= height || getElapsedMs() >= TIMEOUT_MS) {
      creator.clientHeight = Math.max(creator.clientHeight, committedHeight);
      onCommit.run();
    } else {
      events.schedule(
          Math.max(COMMIT_POLL_INTERVAL_MS, network.getLagMs(height) / 20),
          () -> awaitCommit(height, watcherIndex, hedgeTimeMs, onCommit));
    }
  }

  private void recordSamples(List<Operation> operations, long submissionMs) {
    for (Operation operation : operations) {
      network.load.samples.add(
          new SimulatedLoad.Sample(
              operation.bundlingMs(),
              executionMs,
              submissionMs - executionMs,
              getElapsedMs() - submissionMs));
    }
  }

  private long getElapsedMs() {
    return events.getTimeMs() - startMs;
  }
}
