package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.wuhollow.consensus.bft.BftSettings;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VouchRequest;
import org.wuhollow.simulation.SimulatedPeers;
import org.wuhollow.testsupport.EventQueue;

/** A simulated bft network under a script. The invariants fail a test at any second block. */
abstract class ScriptedScenario {
  static final long FOREVER_MS = 10_000_000;
  static final long TIMEOUT_MS = 40_000;

  final EventQueue events = new EventQueue();
  final SimulatedPeers peers = new SimulatedPeers(events);
  final List<Machine> machines = new ArrayList<>();
  Topology topology;
  SimulatedNetwork network;
  Workload workload;

  void startNetwork(int ordererCount, Topology.Change change) {
    startNetwork(Topology.get(ordererCount, change));
  }

  void startNetwork(Topology startedTopology) {
    var random = new SplittableRandom(1);
    topology = startedTopology;
    workload = new Workload(random.split(), topology);
    network = new SimulatedNetwork(events, random.split(), machines);
    network.clearFaults();
    var world =
        new World(
            events,
            random.split(),
            network,
            peers,
            new Adversary(random.split(), topology),
            topology,
            OrdererSettings.DEFAULT,
            BftSettings.DEFAULT,
            createInvariants());
    for (int id : topology.listOrdererIds()) {
      machines.add(new Machine(world, machines.size(), id, Machine.Kind.CORRECT));
    }
    machines.forEach(Machine::start);
    orderBlocks(1);
  }

  static OptionalMarker createMarker(long epoch) {
    return OptionalMarker.newBuilder().setMarker(VoteMarkers.create(epoch, 0, 0, 0)).build();
  }

  void continueFromPeers() {
    continueFromPeers(machines);
  }

  static void continueFromPeers(List<Machine> vouched) {
    VouchRequest request = VouchRequest.newBuilder().setContinuesFromPeers(true).build();
    vouched.forEach(machine -> machine.call(orderer -> orderer.acceptVouch(request)));
  }

  List<Invariant> createInvariants() {
    return List.of(new DecisionAgreement(), new BlockAgreement(), workload);
  }

  void restoreAllAfterFurtherBlocks() {
    machines.forEach(Machine::takeBackup);
    orderBlocks(5);
    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);
  }

  /** Orders through orderer 1, and then lets every holder receive its markers. */
  void orderBlocks(int blockCount) {
    Machine machine = machines.getFirst();
    for (int count = 0; count < blockCount; count++) {
      waitUntil(machine::isCurrent);
      long height = workload.getFinalHeight();
      workload.submitBundle(machine, () -> {});
      waitUntil(() -> machine.getHeight() > height);
    }
    events.runFor(3_000);
  }

  void orderUpdate() {
    Machine machine = machines.getFirst();
    waitUntil(machine::isCurrent);
    long epoch = machine.getEpoch();
    workload.submitUpdate(machine);
    waitUntil(() -> machine.getEpoch() > epoch);
  }

  void assertWaiting(Reason expectedReason, List<Integer> expectedPeerIds) {
    events.runFor(TIMEOUT_MS);
    assertThat(machines).noneMatch(Machine::isCurrent);
    assertThat(machines.getFirst().getStatus().currentWait())
        .isEqualTo(new OrdererWait(expectedReason, expectedPeerIds));
  }

  void waitUntil(BooleanSupplier condition) {
    assertThat(events.runUntil(condition, TIMEOUT_MS))
        .as(() -> "timeout at " + machines.stream().map(Machine::describeState).toList())
        .isTrue();
  }

  static boolean isWaitingForBatch(Machine machine) {
    OrdererWait wait = machine.getStatus().currentWait();
    return wait != null && wait.reason() == Reason.BATCH;
  }

  void replaceDisk(Machine machine) {
    long epoch = machine.getEpoch();
    stopOrderers(List.of(machine));
    machine.eraseDisk();
    machine.start();
    waitUntil(
        () ->
            machine.getEpoch() == epoch
                && machine.getStatus().consensus() != null
                && !machine.hasDiskLostMarker());
  }

  void startOrderers(int... ordererIds) {
    selectMachines(ordererIds).forEach(Machine::start);
  }

  static void stopOrderers(List<Machine> stopped) {
    stopped.forEach(machine -> machine.crash(FOREVER_MS));
  }

  List<Machine> selectMachines(int... ordererIds) {
    return IntStream.of(ordererIds).mapToObj(id -> machines.get(id - 1)).toList();
  }

  void stopOwnPeers(int organizationId) {
    listOwnPeerIds(organizationId).forEach(id -> peers.stopPeer(id, FOREVER_MS));
  }

  List<Integer> listOwnPeerIds(int organizationId) {
    return topology.getGenesis().getPeers(organizationId).stream()
        .map(NodeDefinition::getId)
        .toList();
  }

  List<Integer> listPeerIds() {
    return topology.getGenesis().getPeers().stream().map(NodeDefinition::getId).toList();
  }
}
