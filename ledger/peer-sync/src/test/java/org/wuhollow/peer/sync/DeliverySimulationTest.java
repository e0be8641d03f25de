package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.peer.sync.DeliverySimulation.Measurement;
import org.wuhollow.peer.sync.DeliverySimulation.Reporter;
import org.wuhollow.peer.sync.SourceSelector.Reason;

/**
 * Peers 3, 2, 1 and 0 of a simulation form a chain under an orderer. With 14 members, 0 follows 3.
 */
class DeliverySimulationTest {
  private static DeliverySimulation startNetwork(int organizationCount) {
    return startNetwork(organizationCount, 1);
  }

  private static DeliverySimulation startNetwork(int organizationCount, long seed) {
    var network = new DeliverySimulation(organizationCount, seed);
    network.runIdleStart();
    network.events.runFor(3_000);
    network.peers.forEach(peer -> peer.sourceChanges.clear());
    return network;
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("delivery.seedCount", 3));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void thousandPeersSurviveThePowerLossOfFivePercentWithBoundedOrdererLoad(long seed) {
    DeliverySimulation network = startNetwork(250, seed);
    assertThat(network.measureFor(2_000).maxOrdererStreamCount()).isEqualTo(2);
    assertThat(network.peers).allMatch(peer -> peer.sourceChanges.isEmpty());

    network.peers.stream()
        .filter(_ -> network.random.nextDouble() < 0.05)
        .forEach(peer -> peer.stop(true));
    Measurement measurement = network.measureFor(10_000);

    assertThat(measurement.deliveryMaxMs()).isLessThan(700);
    assertThat(measurement.maxOrdererStreamCount()).isLessThanOrEqualTo(4);
    assertThat(measurement.ordererRequestsPerSecond()).isLessThan(200);
    assertThat(measurement.ordererConnectionCount()).isLessThan(320);
    assertThat(measurement.peerConnectionCount()).isLessThan(40);
    assertThat(measurement.unreadyPeerCount()).isZero();
  }

  @Test
  void peerConnectionCountIsBoundedWithSeed20() {
    thousandPeersSurviveThePowerLossOfFivePercentWithBoundedOrdererLoad(20);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 41, 100, 162, 203, 236})
  void peerSurvivesThePowerLossOfAllItsNeighbors(int peerIndex) {
    DeliverySimulation network = startNetwork(60, peerIndex);
    List<Integer> neighborIds = network.getSources(network.peers.get(peerIndex)).listNeighborIds();

    network.peers.stream()
        .filter(peer -> neighborIds.contains(peer.node.getId()))
        .forEach(peer -> peer.stop(true));

    assertThat(network.measureFor(5_000).deliveryMaxMs()).isLessThan(700);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void relayWithoutEnoughCpuKeepsUpOnlyIfItsChildrenLeave(boolean isShedding) {
    DeliverySimulation network = startNetwork(60);
    network.parameters.put(ModelParameter.RELAY_SHEDDING, isShedding ? 1.0 : 0);
    SimulatedNode relay = network.peers.get(2).node;
    List<Integer> childIds = List.copyOf(relay.subscribers.keySet());

    relay.speed = 0.47;
    network.events.runFor(30_000);

    assertThat(network.getLagMs(relay.committedHeight))
        .isBetween(isShedding ? 0L : 3_000, isShedding ? 300L : 30_000);
    relay.speed = 1;
    network.events.runFor(60_000);
    assertThat(relay.subscribers).containsOnlyKeys(childIds);
  }

  @Test
  void peersWithSlowParentsDoNotStreamFromEachOther() {
    DeliverySimulation network = startNetwork(60);
    SimulatedPeer child = network.peers.getFirst();
    SimulatedNode standby = network.getNode(network.getSources(child).standbyId().orElseThrow());

    network.getNode(child.getSourceId()).speed = 0.4;
    network.events.runFor(5_000);
    network.getNode(standby.sourceId).speed = 0.4;
    network.events.runFor(10_000);

    assertThat(child.getSourceId() == standby.getId())
        .isNotEqualTo(standby.sourceId == child.node.getId());
    assertThat(network.peers).noneMatch(peer -> peer.sourceChanges.contains(Reason.LAGGING));
  }

  @Test
  void peerWithoutEnoughCpuKeepsItsSourceAndOpensNoConnection() {
    DeliverySimulation network = startNetwork(60);
    SimulatedPeer slowPeer = network.peers.get(1);
    network.events.runFor(6_000);
    long handshakeCount = slowPeer.node.handshakeCount;

    slowPeer.node.speed = 0.3;
    network.events.runFor(50_000);

    assertThat(network.getLagMs(slowPeer.node.receivedHeight)).isGreaterThan(10_000);
    assertThat(slowPeer.sourceChanges).isEmpty();
    assertThat(slowPeer.node.handshakeCount).isEqualTo(handshakeCount);
    assertThat(network.getLagMs(network.peers.getFirst().node.committedHeight)).isLessThan(200);
    slowPeer.node.speed = 1;
    assertThat(network.events.runUntil(() -> slowPeer.node.isReady, 30_000)).isTrue();
    assertThat(slowPeer.sourceChanges).isEmpty();
  }

  @Test
  void peerThatTakesBackpressureForWaitingKeepsChangingItsSource() {
    DeliverySimulation network = startNetwork(14);
    network.parameters.put(ModelParameter.SOURCE_LOOP, 1.0);

    network.peers.get(1).node.speed = 0.3;
    network.events.runFor(50_000);

    assertThat(network.peers.get(1).sourceChanges).hasSizeGreaterThan(10);
  }

  @Test
  void spilloverAddsRootsOnlyIfTheWindowIgnoresTheSignerCount() {
    for (boolean isUnscaled : List.of(false, true)) {
      DeliverySimulation network = startNetwork(60);
      network.parameters.put(ModelParameter.ROOT_LOOP, isUnscaled ? 1.0 : 0);
      network.startNoise(0.62);
      network.events.runFor(10_000);

      assertThat(network.measureFor(5_000).rootsPerSecond())
          .isBetween(isUnscaled ? 2_000L : 0, isUnscaled ? 4_000L : 1_100);
    }
  }

  @ParameterizedTest
  @CsvSource({"0.44", "0.46"})
  void laggingPeersDoNotPileOntoAnyNode(double medianSpeed) {
    DeliverySimulation network = startNetwork(60);

    network.startNoise(medianSpeed);
    Measurement measurement = network.measureFor(90_000);

    assertThat(measurement.unreadyPeerCount()).isGreaterThan(100);
    assertThat(measurement.maxOrdererStreamCount()).isLessThanOrEqualTo(8);
    assertThat(measurement.maxPeerStreamCount()).isLessThanOrEqualTo(6);
  }

  @Test
  void eachSilentPeerDelaysBlocksByUnder400Ms() {
    DeliverySimulation network = startNetwork(14);
    for (int index = 0; index < network.peers.size(); index++) {
      network.peers.get(index).stop(true);

      assertThat(network.measureFor(1_000).deliveryMaxMs()).isLessThan(400);

      network.restartStoppedPeers();
      network.events.runFor(20_000 + index);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 2", "0, 3"})
  void withholdingParentIsRetriedLessAndLessAndPreferredOnceItDelivers(
      int childIndex, int parentIndex) {
    DeliverySimulation network = startNetwork(14);
    SimulatedPeer child = network.peers.get(childIndex);
    SimulatedNode parent = network.peers.get(parentIndex).node;

    parent.isWithholding = true;
    assertThat(network.measureFor(120_000).deliveryMaxMs()).isLessThan(400);

    assertThat(child.sourceChanges).filteredOn(Reason.LAGGING::equals).hasSizeBetween(5, 7);
    parent.isWithholding = false;
    network.events.runFor(SourceSelector.MAX_BACKOFF_MS + 1_000);
    assertThat(child.getSourceId()).isEqualTo(parent.getId());
  }

  @Test
  void peerEscapesNeighborsThatAllWithhold() {
    DeliverySimulation network = startNetwork(60);
    SimulatedPeer victim = network.peers.get(200);

    for (int nodeId : network.getSources(victim).listNeighborIds()) {
      network.getNode(nodeId).isWithholding = true;
    }

    assertThat(network.measureFor(40_000).deliveryMaxMs()).isLessThan(10_000);
    assertThat(victim.node.isReady).isTrue();
  }

  @Test
  void standbyThatClaimsALaterConfigurationDoesNotDisplaceTheSource() {
    DeliverySimulation network = startNetwork(14);
    SimulatedPeer peer = network.peers.getFirst();
    int standbyId = network.getSources(peer).standbyId().orElseThrow();

    network.getNode(standbyId).claimsLaterConfigurationToNeighbors = true;
    network.isIdle = true;
    network.events.runFor(30_000);

    assertThat(peer.sourceChanges).isEmpty();
  }

  @Test
  void peersThatAreNotReportersNoticeAnIsolationAsSoonAsTheReporter() {
    DeliverySimulation network = startNetwork(64);
    network.isIdle = true;
    network.events.runFor(30_000);
    assertThat(network.peers).allMatch(peer -> peer.node.isReady);

    network.peers.stream().skip(4).forEach(peer -> peer.stop(true));
    network.orderers.forEach(orderer -> orderer.isDown = true);
    network.events.runFor(ContactTracker.CONTACT_TIMEOUT_MS + 5_000);

    assertThat(network.peers).noneMatch(peer -> peer.node.isReady);
  }

  @Test
  void idlePeersStayReadyWhileOnlyTheOrderersOrOnlyPeersAnswer() {
    for (boolean areOrderersDown : List.of(false, true)) {
      DeliverySimulation network = startNetwork(64);
      network.isIdle = true;
      network.orderers.forEach(orderer -> orderer.isDown = areOrderersDown);
      network.peers.stream().skip(areOrderersDown ? 32 : 4).forEach(peer -> peer.stop(true));

      assertThat(
              network.events.runUntil(
                  () -> network.peers.stream().limit(4).anyMatch(peer -> !peer.node.isReady),
                  90_000))
          .isFalse();
    }
  }

  @ParameterizedTest
  @CsvSource({"0, true", "3, true", "0, false", "3, false"})
  void readLeasesOutlastTheLossOfASiblingAndThreeOrderers(int peerIndex, boolean isIdle) {
    DeliverySimulation network = startNetwork(14);
    network.isIdle = isIdle;
    network.events.runFor(10_000);

    network.peers.get(peerIndex).stop(true);
    network.orderers.subList(0, 3).forEach(orderer -> orderer.isDown = true);

    assertThat(
            network.events.runUntil(
                () ->
                    network.peers.stream()
                        .limit(4)
                        .anyMatch(peer -> !peer.node.isDown && !peer.node.readLease.isValid()),
                15_000))
        .isFalse();
  }

  /** The three remaining peers pass their leases on to each other. */
  @Test
  void siblingsDoNotProlongTheirReadLeases() {
    DeliverySimulation network = startNetwork(14);
    network.isIdle = true;

    network.peers.getFirst().stop(true);
    network.orderers.subList(0, 5).forEach(orderer -> orderer.isDown = true);
    network.events.runFor(ReadLease.DURATION_MS);

    assertThat(network.peers.subList(1, 4)).noneMatch(peer -> peer.node.readLease.isValid());
  }

  @Test
  void nextPeerReportsWhenTheReporterDies() {
    DeliverySimulation network = startNetwork(64);

    network.peers.get(3).stop(true);
    network.events.runFor(6_000);

    for (SimulatedNode orderer : network.orderers) {
      assertThat(network.lastReportMs.get(new Reporter(1, orderer.getId())))
          .isGreaterThan(network.events.getTimeMs() - 600);
    }
  }
}
