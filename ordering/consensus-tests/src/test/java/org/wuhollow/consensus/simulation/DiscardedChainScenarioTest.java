package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.orderer.catchup.DiscardedChain;

/** After a fork, the members keep a chain of three blocks, and one peer shows a longer one. */
class DiscardedChainScenarioTest extends ScriptedScenario {
  private static final long KEPT_HEIGHT = 3;
  private static final long PAUSE_MS = 60_000;

  private int forkedPeerId;
  private long stopTimeMs;

  @BeforeEach
  void stopForkedNetwork() {
    ScriptedScenario discarded = new ScriptedScenario() {};
    discarded.startNetwork(4, Topology.Change.NONE);
    discarded.orderBlocks(9);
    startNetwork(4, Topology.Change.NONE);
    orderBlocks(2);
    stopOrderers(machines);
    forkedPeerId = listPeerIds().getLast();
    peers.setFalseHead(forkedPeerId, discarded.peers.getBlock(10).getSignedHeader());
    events.runFor(PAUSE_MS);
    stopTimeMs = Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs();
    events.runFor(PAUSE_MS);
  }

  @Test
  void orderersContinueTheKeptChainAlthoughAPeerShowsTheDiscardedOne() {
    startWithRecord(KEPT_HEIGHT);

    orderBlocks(1);
  }

  @Test
  void vouchAloneDiscardsNoChain() {
    machines.forEach(Machine::start);
    continueFromPeers();

    assertWaiting(Reason.PEER_BLOCKS, List.of(forkedPeerId));
  }

  @Test
  void emptiedOrderersFetchTheKeptChain() {
    machines.forEach(Machine::eraseDisk);
    startWithRecord(KEPT_HEIGHT);
    continueFromPeers();

    orderBlocks(1);
  }

  @Test
  void laterBlocksOfTheKeptChainStayProtected() {
    startWithRecord(KEPT_HEIGHT);
    restoreAllAfterFurtherBlocks();
    peers.setWithholdsBlocks(true);
    machines.forEach(Machine::start);
    continueFromPeers();

    assertWaiting(
        Reason.PEER_BLOCKS, listPeerIds().stream().filter(id -> id != forkedPeerId).toList());
  }

  @Test
  void tooLowAKeptHeightStartsNoSecondChainOnEmptyDisks() {
    machines.forEach(Machine::eraseDisk);
    startWithRecord(KEPT_HEIGHT - 1);
    continueFromPeers();

    assertWaiting(Reason.PEER_BLOCKS, List.of());
    assertThat(machines).allMatch(machine -> machine.getHeight() == 0);
  }

  /** The recorded time is in the future here, so that the kept chain's next blocks precede it. */
  @Test
  void keptBlockWithAnEarlyTimeNeitherStopsARestartNorIsReplacedAfterARestore() {
    stopTimeMs += 10 * PAUSE_MS;
    startWithRecord(KEPT_HEIGHT);
    machines.forEach(Machine::takeBackup);
    orderBlocks(1);
    stopOrderers(machines);
    machines.forEach(Machine::start);
    orderBlocks(1);

    stopOrderers(machines);
    machines.forEach(Machine::restoreBackup);
    machines.forEach(Machine::start);

    assertWaiting(Reason.OLD_DISK, listPeerIds());
  }

  @Test
  void ordererWithADiscardedBlockDoesNotStart() {
    assertThatThrownBy(() -> startWithRecord(KEPT_HEIGHT - 1))
        .hasMessageContaining("discards the stored block 3");
  }

  private void startWithRecord(long keptHeight) {
    machines.forEach(
        machine -> machine.recordDiscardedChain(new DiscardedChain(keptHeight, stopTimeMs)));
    machines.forEach(Machine::start);
  }
}
