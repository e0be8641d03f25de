package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.time.Duration;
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

    assertThat(bankPeer.proposalCount).isEqualTo(20);
  }

  @Test
  void reservesNothingWhileThePayeeIsPaused() {
    network.getPeers(3).forEach(peer -> peer.resumeTimeMs = loop.getTimeMs() + 3_000);
    loop.schedule(2_900, () -> assertThat(bankPeer.proposalCount).isZero());

    assertAllCommitted(network.runLoad(client, 20, 10, index -> createPayment("k" + index)), 4_500);

    assertThat(bankPeer.proposalCount).isEqualTo(20);
  }

  @Test
  void reservesNothingForAnOperationThatHasTimedOutDuringThePause() {
    network.getPeers(3).forEach(peer -> peer.resumeTimeMs = loop.getTimeMs() + 1_500);

    runExpecting(Outcome.Refused.class, createPayment("k").withTimeout(Duration.ofSeconds(1)));
    loop.advanceTime(2_000);

    assertThat(bankPeer.proposalCount).isZero();
  }

  @Test
  void waitsForAPausedPayeeThatIsTheBankOfAnotherPayment() {
    network.getPeers(3).forEach(peer -> peer.resumeTimeMs = loop.getTimeMs() + 3_000);
    var payment = network.submit(client, createPayment("k"));
    var paymentAtThePayee = network.submit(client, createIncrement("other", "guard", "3"));
    loop.advanceTime(2_900);
    assertThat(bankPeer.proposalCount).isZero();

    assertAllCommitted(List.of(loop.await(payment), loop.await(paymentAtThePayee)), 4_500);
  }

  @Test
  void reservesNothingForAnAttemptThatThePayeeRefuses() {
    network.getPeer(31).scriptedFailures.add(Failure.Code.KEY_BUSY);

    assertAllCommitted(List.of(network.run(client, createPayment("k"))), 2_000);

    assertThat(bankPeer.proposalCount).isOne();
  }

  @Test
  void pausedPayeeHoldsUpNoOtherPaymentOfItsRoundForLong() {
    ledger.furtherRequiredOrganizations = OrganizationSet.EMPTY;
    network.getPeers(3).forEach(peer -> peer.resumeTimeMs = loop.getTimeMs() + 4_000);
    ledger.payeeIdsByKey.put("blocked", 3);
    var blocked = network.submit(client, createPayment("blocked"));

    assertAllCommitted(List.of(network.run(client, createPayment("k"))), 1_500);

    assertThat(blocked).isNotDone();
    assertThat(bankPeer.proposalCount).isOne();
    assertAllCommitted(List.of(loop.await(blocked)), 5_000);
  }

  @Test
  void reservesAgainOnlyAfterTheBusyOrganizationHasEndorsed() {
    network.getPeer(31).scriptedFailures.addAll(Collections.nCopies(5, Failure.Code.KEY_BUSY));

    assertAllCommitted(List.of(network.run(client, createPayment("k"))), 6_000);

    assertThat(bankPeer.proposalCount).isOne();
  }
}
