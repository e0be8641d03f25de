package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.Failure;

/** Organization 2 reserves each debit, and organization 3 must endorse it too. */
class ReservationOrderTest extends SimulatedClientTest {
  private final FakePeer bankPeer = network.getPeer(21);

  @BeforeEach
  void sendFirstPayment() {
    ledger.hasDebitKeys = true;
    ledger.furtherRequiredOrganizations = OrganizationSet.of(3);
    runExpecting(Outcome.Committed.class, createPayment("first"));
    bankPeer.proposalCount = 0;
  }

  private static Operation createPayment(String key) {
    return createIncrement(key, "guard", "2");
  }

  @Test
  void reservesNothingWhileThePayeeIsUnreachable() {
    network.getPeers(3).forEach(FakePeer::kill);
    loop.schedule(5_000, () -> network.getPeers(3).forEach(FakePeer::restart));

    assertAllCommitted(network.runLoad(client, 20, 5, index -> createPayment("k" + index)), 6_500);

    // The first attempt finds the outage.
    assertThat(bankPeer.proposalCount).isBetween(20, 21);
  }

  @Test
  void reservesAgainOnlyAfterTheBusyOrganizationHasEndorsed() {
    network.getPeer(31).scriptedFailures.addAll(Collections.nCopies(5, Failure.Code.KEY_BUSY));

    assertAllCommitted(List.of(network.run(client, createPayment("k"))), 6_000);

    assertThat(bankPeer.proposalCount).isEqualTo(2);
  }
}
