package org.wuhollow.consensus.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.bft.BftSettings;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.simulation.SimulatedPeers;
import org.wuhollow.testsupport.EventQueue;

/** One run: faults under load, healing, and then the loss of f orderers. The seed fixes it all. */
final class Simulation {
  static final Logger LOGGER = LoggerFactory.getLogger(Simulation.class);

  private static final long HEALING_TIMEOUT_MS = 30_000;
  private static final long FAILOVER_TIMEOUT_MS = 10_000;
  private static final long OPERATOR_DELAY_MS = 15_000;
  private static final long POLL_INTERVAL_MS = 100;
  private static final int[] ORDERER_COUNTS = {1, 4, 4, 4, 4, 4, 4, 4, 4, 5, 7, 7, 7, 7, 7, 7};

  /** What a run did. Equal seeds give equal results. */
  record Result(
      long traceHash,
      long eventCount,
      long blockCount,
      long healingMs,
      long failoverMs,
      boolean isVouched) {}

  private final EventQueue events = new EventQueue();
  private final SimulatedPeers peers = new SimulatedPeers(events);
  private final List<Machine> machines = new ArrayList<>();
  private final SplittableRandom random;
  private final Topology topology;
  private final int maxFaultyCount;
  private final SimulatedNetwork network;
  private final Workload workload;
  private final Adversary adversary;
  private boolean isVouched;

  /** Without {@code hasPeerLedgers}, no peer can replace a block that the orderers have lost. */
  Simulation(long seed, boolean hasPeerLedgers) {
    random = new SplittableRandom(seed);
    int ordererCount = ORDERER_COUNTS[random.nextInt(ORDERER_COUNTS.length)];
    Topology.Change change =
        ordererCount > 1 && random.nextInt(5) == 0
            ? List.of(Topology.Change.values()).get(random.nextInt(1, 4))
            : Topology.Change.NONE;
    topology = Topology.get(ordererCount, change);
    if (!hasPeerLedgers) {
      topology.configurations().stream()
          .flatMap(configuration -> configuration.getPeers().stream())
          .forEach(peer -> peers.setMaxHeight(peer.getId(), 0));
    }
    maxFaultyCount = topology.getGenesis().getMaxFaultyOrderers();
    network = new SimulatedNetwork(events, random.split(), machines);
    adversary = new Adversary(random.split(), topology);
    workload = new Workload(random.split(), topology);
    createMachines(ordererCount, random.nextBoolean() ? maxFaultyCount : 0);
    LOGGER.info("Seed {}: {}, {}, machines {}", seed, change, adversary.getStrategy(), machines);
  }

  /** Throws {@link InvariantViolation} at the first violation. */
  Result run() {
    machines.forEach(machine -> events.schedule(random.nextInt(100), machine::start));
    runFaultPhase();
    LOGGER.info("{} ms: healing", events.getTimeMs());
    network.clearFaults();
    peers.startAllPeers();
    machines.forEach(Machine::clearFaults);
    List<Machine> members =
        machines.stream()
            .filter(
                machine -> !machine.isByzantine() && topology.isFinalMember(machine.getOrdererId()))
            .collect(Collectors.toCollection(ArrayList::new));
    long healingMs = waitForProgress("ProgressAfterHealing", members, HEALING_TIMEOUT_MS);
    if (adversary.getStrategy() == Adversary.Strategy.WITHHOLD_CERTIFICATES
        && machines.stream().anyMatch(Machine::isByzantine)) {
      releaseCertificatesAfterDiskLosses(members);
    }
    long failoverMs = 0;
    if (random.nextInt(4) == 0) {
      boolean isPowerLoss =
          topology.updates().isEmpty() && maxFaultyCount > 0 && random.nextBoolean();
      stopFaultBudget(members);
      failoverMs = waitForProgress("ProgressWithoutFaultyOrderers", members, FAILOVER_TIMEOUT_MS);
      if (isPowerLoss) {
        restartQuorum(members);
      }
    }
    return new Result(
        network.getTraceHash(),
        events.getScheduledCount(),
        workload.getFinalHeight(),
        healingMs,
        failoverMs,
        isVouched);
  }

  private void createMachines(int ordererCount, int byzantineCount) {
    Set<Integer> byzantineIds = new TreeSet<>();
    while (byzantineIds.size() < byzantineCount) {
      byzantineIds.add(random.nextInt(1, ordererCount + 1));
    }
    World world =
        new World(
            events,
            random.split(),
            network,
            peers,
            adversary,
            topology,
            new OrdererSettings(
                64 << 10, 1 << random.nextInt(10, 16), 1 << random.nextInt(11, 17), 0),
            new BftSettings(
                random.nextBoolean() ? 16 : random.nextInt(1, 4),
                random.nextBoolean() ? 128 : random.nextInt(2, 8),
                random.nextInt(8),
                random.nextInt(4, 64),
                1 << random.nextInt(10, 16)),
            List.of(
                new DecisionAgreement(),
                new BlockAgreement(),
                new ChainIntegrity(topology),
                new NoEquivocation(),
                new AuthenticEvidence(topology, byzantineIds),
                new BoundedBlockTime(events),
                new NoVoteInAbandonedView(),
                new LockRetention(topology, byzantineCount),
                workload));
    for (int id : topology.listOrdererIds()) {
      List<Machine.Kind> kinds =
          byzantineIds.contains(id)
              ? List.of(Machine.Kind.FIRST_TWIN, Machine.Kind.SECOND_TWIN)
              : List.of(Machine.Kind.CORRECT);
      kinds.forEach(kind -> machines.add(new Machine(world, machines.size(), id, kind)));
    }
  }

  private void runFaultPhase() {
    // Most runs begin in a working network; in the others, faults also disturb its creation.
    if (random.nextInt(8) != 0) {
      events.runUntil(() -> machines.getFirst().isCurrent(), 3_000);
      machines.forEach(Machine::takeBackup);
    }
    // Only long runs reach the pruning of blocks, and with it the catch-up across a gap.
    boolean isLong = random.nextInt(20) == 0;
    int durationMs = isLong ? random.nextInt(8_000, 14_000) : random.nextInt(500, 5_000);
    FaultInjector injector =
        new FaultInjector(events, random.split(), network, machines, maxFaultyCount);
    if (isLong) {
      events.schedule(
          random.nextInt(1_000), () -> selectMachine().crash(random.nextInt(6_000, 9_000)));
      random.ints(20, 0, durationMs).forEach(timeMs -> scheduleBurst(timeMs, durationMs));
    }
    for (int i = random.nextInt(1, 9); i > 0; i--) {
      int timeMs = random.nextInt(durationMs);
      events.schedule(timeMs, injector::injectFault);
      scheduleBurst(timeMs - 100, durationMs);
    }
    if (machines.stream().anyMatch(Machine::isByzantine)) {
      for (int i = random.nextInt(4); i > 0; i--) {
        int timeMs = random.nextInt(durationMs);
        events.schedule(timeMs, () -> injector.splitTwins(random.nextInt(2_000)));
        scheduleBurst(timeMs, durationMs);
      }
    }
    for (int i = 0; i < 2 * topology.updates().size(); i++) {
      events.schedule(random.nextInt(durationMs), () -> workload.submitUpdate(selectMachine()));
    }
    events.runFor(durationMs);
  }

  /** Load is concentrated around faults, where it matters, which keeps a run cheap. */
  private void scheduleBurst(int startMs, int endMs) {
    for (int i = random.nextInt(1, 8); i > 0; i--) {
      events.schedule(
          Math.min(endMs, startMs + random.nextInt(300)),
          () -> {
            Machine machine = selectMachine();
            workload.submitBundle(machine, () -> {});
            reportPeerHeights(machine);
          });
    }
  }

  /** Peers that keep up let orderers prune, and keep them from throttling admission. */
  private void reportPeerHeights(Machine machine) {
    long height = workload.getFinalHeight();
    machine.call(
        orderer -> topology.listOrdererIds().forEach(id -> orderer.reportPeerHeight(id, height)));
  }

  /**
   * Plays the operator in the one stall that the rejoin rule cannot end: more than f orderers have
   * no state of the epoch, and no markers could show that they never had any. An intact orderer
   * that merely missed an update does not count.
   */
  private void vouchIfTooManyLackState() {
    List<Machine> statelessMachines = machines.stream().filter(Machine::hasDiskLostMarker).toList();
    if (statelessMachines.stream()
            .filter(machine -> !machine.canConfirmDisk())
            .map(Machine::getOrdererId)
            .distinct()
            .count()
        > maxFaultyCount) {
      isVouched = true;
      statelessMachines.forEach(Machine::vouchIfDiskIsOriginal);
    }
  }

  /** Every correct orderer replaces its disk in turn, so that none holds the withheld batches. */
  private void releaseCertificatesAfterDiskLosses(List<Machine> members) {
    machines.stream()
        .filter(Machine::isByzantine)
        .forEach(machine -> workload.submitBundle(machine, () -> {}));
    events.runFor(300);
    // A restarted twin no longer proposes its certificates itself.
    machines.stream().filter(Machine::isByzantine).forEach(machine -> machine.crash(0));
    for (Machine machine : members) {
      waitForProgress("ProgressAfterDiskLoss", members, HEALING_TIMEOUT_MS);
      machine.crash(0);
      machine.eraseDisk();
    }
    waitForProgress("ProgressAfterDiskLoss", members, HEALING_TIMEOUT_MS);
    adversary.releaseCertificates(network);
    events.runFor(500);
    waitForProgress("ProgressAfterWithheldCertificates", members, HEALING_TIMEOUT_MS);
  }

  /** Cuts the power of the remaining orderers, which must then resume without an operator. */
  private void restartQuorum(List<Machine> members) {
    events.runFor(2_500);
    if (!members.stream().allMatch(Machine::hasActiveMarkers)) {
      throw new InvariantViolation("MarkersResume", describeMachines());
    }
    members.forEach(machine -> workload.submitBundle(machine, () -> {}));
    events.runFor(random.nextInt(150));
    members.forEach(machine -> machine.crash(random.nextInt(500)));
    waitForProgress("ProgressAfterPowerLoss", members, FAILOVER_TIMEOUT_MS);
  }

  /** Stops the Byzantine orderers, or else the leader and its successors. */
  private void stopFaultBudget(List<Machine> members) {
    List<Machine> stopped =
        new ArrayList<>(machines.stream().filter(Machine::isByzantine).toList());
    if (stopped.isEmpty()) {
      int leaderId = members.getFirst().getLeaderId();
      int leaderIndex = members.stream().map(Machine::getOrdererId).toList().indexOf(leaderId);
      for (int i = 0; i < maxFaultyCount; i++) {
        stopped.add(members.get((leaderIndex + i) % members.size()));
      }
    }
    LOGGER.info("{} ms: stopping {}", events.getTimeMs(), stopped);
    stopped.forEach(machine -> machine.crash(10 * FAILOVER_TIMEOUT_MS));
    members.removeAll(stopped);
  }

  /**
   * Waits until all updates are in force, each member has accepted a new bundle, every owed bundle
   * is ordered, and all members are at the head. Returns the time that this took.
   */
  private long waitForProgress(String invariant, List<Machine> members, long timeoutMs) {
    long startMs = events.getTimeMs();
    Set<Integer> acceptingIds = new TreeSet<>();
    BooleanSupplier isDone =
        () ->
            acceptingIds.size() == members.size()
                && workload.countOwedBundles() == 0
                && members.stream().allMatch(m -> m.getHeight() == workload.getFinalHeight());
    while (!isDone.getAsBoolean()) {
      if (events.getTimeMs() - startMs >= timeoutMs) {
        throw new InvariantViolation(
            invariant,
            String.format(
                Locale.ROOT,
                "after %d ms, %s accepted a bundle and %d are owed%n%s",
                timeoutMs,
                acceptingIds,
                workload.countOwedBundles(),
                describeMachines()));
      }
      if (events.getTimeMs() - startMs == OPERATOR_DELAY_MS) {
        vouchIfTooManyLackState();
      }
      for (Machine machine : members) {
        reportPeerHeights(machine);
        if (machine.getEpoch() < topology.updates().size()) {
          workload.submitUpdate(machine);
        } else if (machine.isCurrent() && !acceptingIds.contains(machine.getOrdererId())) {
          workload.submitBundle(machine, () -> acceptingIds.add(machine.getOrdererId()));
        }
      }
      events.runFor(POLL_INTERVAL_MS);
    }
    return events.getTimeMs() - startMs;
  }

  private String describeMachines() {
    return machines.stream().map(Machine::describeState).collect(Collectors.joining("\n"));
  }

  private Machine selectMachine() {
    return machines.get(random.nextInt(machines.size()));
  }
}
