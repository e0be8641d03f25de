package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.BAD_ENDORSEMENT;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.READ_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ValidityFlag;

/** Peers 1 and 5 belong to the account's arbiter. The audit must agree with every flag. */
class DebitValidationTest {
  private static final String DEBIT_KEY = "owned-debit/1/a";

  private final TestChain chain = createChain();
  private TestLedger ledger;
  private int transactionCount;

  @BeforeEach
  void commitFirstDebit() throws Exception {
    ledger = TestLedger.openInMemory(chain);
    chain.setReservation(1, new Reservation(70, 0, List.of()));
    assertThat(ledger.commit(createDebit(1, 2))).containsExactly(VALID);
  }

  @AfterEach
  void auditLedger() throws Exception {
    try (TestLedger closing = ledger) {
      closing.assertAuditAgrees();
    }
  }

  @Test
  void debitFollowsItsOwnTableOrADebitThatItHasSeen() throws Exception {
    chain.setReservation(5, new Reservation(80, 0, List.of()));
    assertThat(ledger.commit(createDebit(1, 2), createDebit(2, 5), createDebit(1, 2, 5)))
        .containsExactly(VALID, READ_CONFLICT, VALID);

    chain.setReservation(5, new Reservation(80, 2, List.of()));
    assertThat(ledger.commit(createDebit(2, 5), createDebit(1, 2), createDebit(2, 5)))
        .containsExactly(VALID, READ_CONFLICT, VALID);
  }

  @Test
  void onlyTheArbitersReservationCounts() throws Exception {
    chain.setReservation(2, new Reservation(70, Long.MAX_VALUE, List.of()));

    assertThat(ledger.commit(createDebit(2, 5))).containsExactly(READ_CONFLICT);
  }

  @Test
  void tableZeroMatchesNothing() throws Exception {
    chain.setReservation(1, new Reservation(Reservation.NO_TABLE, 1, List.of()));

    assertThat(ledger.commit(createDebit(1, 2), createDebit(1, 2)))
        .containsExactly(VALID, READ_CONFLICT);
  }

  @Test
  void generationAppliesToItsPositionInTheSubset() throws Exception {
    chain.setReservation(1, new Reservation(70, 1, List.of(new Reservation.Generation(1, 0, 3))));

    assertThat(
            commitBundle(
                chain.endorse(
                    List.of(
                        createDebit(2, 5),
                        createDebit(1, 2),
                        createDebit(1, 2),
                        createDebit(1, 2)))))
        .containsExactly(READ_CONFLICT, VALID, READ_CONFLICT, VALID);
  }

  @Test
  void signatureCoversTheReservation() throws Exception {
    Bundle bundle = chain.endorse(List.of(createDebit(1, 2)));
    Endorsement signed = bundle.endorsements().getFirst();
    var altered =
        new Endorsement(
            1,
            signed.subset(),
            signed.proof(),
            signed.signature(),
            new Reservation(70, 1, List.of()));

    assertThat(
            commitBundle(
                new Bundle(bundle.entries(), List.of(altered, bundle.endorsements().getLast()))))
        .containsExactly(BAD_ENDORSEMENT);
  }

  @Test
  void debitKeyHasNoValueOfItsOwn() throws Exception {
    assertThat(ledger.commit(createDebit(1, 2).addWrite(DEBIT_KEY, 70))).containsExactly(MALFORMED);
  }

  @Test
  void reservationIsMalformedUnderTheEarlierRules() throws Exception {
    TestChain earlier = TestChain.createWithRulesVersion(3);
    earlier.setReservation(1, new Reservation(70, 0, List.of()));
    try (TestLedger old = TestLedger.openInMemory(earlier)) {
      assertThat(old.commit(new TestTransaction(1, 10).addWrite("open/a", 1)))
          .containsExactly(MALFORMED);
      old.assertAuditAgrees();
    }
  }

  private List<ValidityFlag> commitBundle(Bundle bundle) throws Exception {
    chain.appendBundles(List.of(bundle.encode()));
    ledger.catchUp();
    return ledger.getFlags(chain.getHeight());
  }

  private TestTransaction createDebit(int... endorserIds) {
    var payment = new Payment(Payment.PUBLIC, 5, List.of(new Payment.Leg(0, true)));
    return new TestTransaction(transactionCount++, 10)
        .setRequired(1)
        .setEndorsers(endorserIds)
        .addChange(DEBIT_KEY, new Change.Write(ByteString.EMPTY, null))
        .setSecrets(new ResultSecrets(List.of(), List.of(payment), ByteString.EMPTY));
  }

  private static TestChain createChain() {
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis
        .getConfigurationBuilder()
        .getContractsBuilder(TestChain.CONTRACT_ID)
        .addGuardRulesBuilder()
        .setKeyType("owned-debit")
        .addOrganizationSegments(1);
    return new TestChain(genesis.build().toByteString(), TestChain::getKey);
  }
}
