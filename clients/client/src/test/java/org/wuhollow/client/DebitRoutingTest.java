package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.SimulatedClientTest.assertAllCommitted;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.protocol.RecentDebit;
import org.wuhollow.protocol.ValidityFlag;

/** Organization 2 is the bank, with the peers 21 to 24. */
final class DebitRoutingTest {
  private static final List<Integer> BANK_PEER_IDS = List.of(21, 22, 23, 24);

  private final TimedNetwork network =
      new TimedNetwork(4, /* clientCount= */ 1, /* bundlingWindowMs= */ 0, /* seed= */ 1);

  @BeforeEach
  void sendFirstDebits() {
    network.network.ledger.hasDebitKeys = true;
    network.runLoad(100, 8);
    assertThat(listReservingPeerIds()).containsExactly(21);
  }

  @Test
  void staysAtTheNextPeerAfterAStall() {
    network.getPeer(21).stall(1_000);
    assertAllCommitted(network.runLoad(100, 10), 1_000);

    assertThat(listReservingPeerIds()).containsExactly(22);
  }

  @Test
  void returnsToTheFirstPeerAfterAMinuteWithoutDebits() {
    network.getPeer(21).stall(1_000);
    network.runLoad(100, 5);
    network.loop.advanceTime(61_000);

    assertThat(listReservingPeerIds()).containsExactly(21);
  }

  @Test
  void leavesABusyPeerForTheLeastUtilizedOne() {
    setUtilizations(30, 12, 3, 8);
    assertAllCommitted(network.runLoad(100, 10), 500);

    assertThat(listReservingPeerIds()).containsExactly(23);
  }

  @Test
  void staysAtAPeerThatOnlyItsOwnDebitsMakeBusy() {
    setUtilizations(30, 3, 8, 8);
    for (int count = 0; count < 100 && network.getPeer(22).proposalCount == 0; count++) {
      network.network.run(network.clients.getFirst(), createDebit());
    }
    setUtilizations(3, 30, 8, 8);
    network.runLoad(100, 20);
    assertThat(listReservingPeerIds()).containsExactly(22);

    setUtilizations(3, 60, 8, 8);
    network.runLoad(100, 10);
    assertThat(listReservingPeerIds()).containsExactly(21);
  }

  @Test
  void staysWhileAllPeersAreBusy() {
    setUtilizations(40, 19, 18, 25);
    network.runLoad(100, 20);

    assertThat(listReservingPeerIds()).containsExactly(21);
  }

  @Test
  void joinsTheWinningTableOnlyAfterRepeatedConflicts() {
    RecentDebit winner =
        RecentDebit.newBuilder()
            .setArbiterId(2)
            .setTableId(Reservation.createTableId(24, -1))
            .build();
    network.peers.forEach(peer -> peer.recentDebits = List.of(winner));

    network.network.ledger.scriptedFlags.add(ValidityFlag.READ_CONFLICT);
    network.runLoad(1, 1);
    assertThat(listReservingPeerIds()).containsExactly(21);

    network.network.ledger.scriptedFlags.add(ValidityFlag.READ_CONFLICT);
    network.runLoad(1, 1);
    network.network.ledger.scriptedFlags.add(ValidityFlag.READ_CONFLICT);
    network.runLoad(1, 1);
    assertThat(listReservingPeerIds()).containsExactly(24);
  }

  private static Operation createDebit() {
    return FakeNetwork.createIncrement("k", "guard", "2");
  }

  private void setUtilizations(int... percents) {
    for (int index = 0; index < percents.length; index++) {
      network.getPeer(BANK_PEER_IDS.get(index)).utilizationPercent = percents[index];
    }
  }

  /** Sends debits at the bank one after another, and returns the peers that got one. */
  private List<Integer> listReservingPeerIds() {
    network.peers.forEach(peer -> peer.proposalCount = 0);
    for (int count = 0; count < 15; count++) {
      assertAllCommitted(
          List.of(network.network.run(network.clients.getFirst(), createDebit())), 1_000);
    }
    return BANK_PEER_IDS.stream().filter(id -> network.getPeer(id).proposalCount > 0).toList();
  }
}
