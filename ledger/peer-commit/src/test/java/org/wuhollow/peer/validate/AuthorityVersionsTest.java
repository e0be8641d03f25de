package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.IDENTITY_CHANGED;
import static org.wuhollow.protocol.ValidityFlag.REFERENCE_CANCELLED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ClientRecord;

/** Block 1 enrolls a clerk with limits, a manager without, and a confined farmer with limits. */
class AuthorityVersionsTest {
  private static final ClientRecord MANAGER =
      ClientRecord.newBuilder()
          .setPublicKey(TestChain.getAdminKey(1).getVerifyingKey().getBytes())
          .build();
  private static final ClientRecord CLERK =
      MANAGER.toBuilder().setLimits(ByteString.copyFromUtf8("encrypted")).build();
  private static final ClientRecord FARMER = CLERK.toBuilder().addRoles("customer:A").build();

  private TestChain chain;
  private TestLedger ledger;
  private int transactionCount;

  @AfterEach
  void closeLedger() throws Exception {
    ledger.assertAuditAgrees();
    ledger.close();
    assertThat(ledger.getFatalErrors()).isEmpty();
  }

  @Test
  void changeOfARequesterInvalidatesWhatWasCheckedBeforeIt() throws Exception {
    openLedger(new TestChain());
    TestTransaction delayed = createPayment();

    assertThat(
            ledger.commit(
                createPayment(),
                createEnrollment("clerk", CLERK),
                createPayment(),
                createEnrollment("clerk", CLERK),
                createPayment().setReference(""),
                createPayment().setCreator(2)))
        .containsExactly(VALID, VALID, IDENTITY_CHANGED, VALID, VALID, VALID);
    assertThat(ledger.commit(delayed, createPayment())).containsExactly(IDENTITY_CHANGED, VALID);
  }

  @Test
  void otherEnrollmentsInvalidateNothing() throws Exception {
    openLedger(new TestChain());

    assertThat(
            ledger.commit(
                createEnrollment("trainee", CLERK),
                createEnrollment("manager", MANAGER),
                createEnrollment("farmer", FARMER),
                createCancellation("invoice"),
                createPayment()))
        .containsExactly(VALID, VALID, VALID, REFERENCE_CANCELLED, VALID);
  }

  @Test
  void revocationOfATokenAffectsItsSignerOrWithTheAdminEveryIdentity() throws Exception {
    openLedger(new TestChain());

    assertThat(
            ledger.commit(
                signAsFarmer(createRevocation("1")),
                signAsFarmer(createPayment()),
                createPayment()))
        .containsExactly(REFERENCE_CANCELLED, IDENTITY_CHANGED, VALID);
    assertThat(
            ledger.commit(
                createRevocation("2"),
                createRevocation("3"),
                signAsFarmer(createPayment()),
                createEnrollment("trainee", MANAGER),
                createCancellation("invoice")))
        .containsExactly(
            REFERENCE_CANCELLED,
            REFERENCE_CANCELLED,
            IDENTITY_CHANGED,
            IDENTITY_CHANGED,
            IDENTITY_CHANGED);
    assertThat(ledger.commit(signAsFarmer(createPayment()))).containsExactly(VALID);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void peerThatStartsFromASnapshotKnowsTheEarlierChanges(boolean isToken) throws Exception {
    openLedger(new TestChain());
    TestTransaction delayed = createPayment();
    ledger.commit(isToken ? createRevocation("1") : createEnrollment("clerk", CLERK));

    try (TestLedger joined = TestLedger.openInMemory(chain)) {
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        joined.installSnapshot(ledger.get(), snapshot);
      }
      assertThat(joined.commit(delayed, createPayment())).containsExactly(IDENTITY_CHANGED, VALID);
    }
    ledger.catchUp();
  }

  @Test
  void rulesVersion4KeepsItsFlags() throws Exception {
    openLedger(TestChain.createWithRulesVersion(4));

    assertThat(
            ledger.commit(createEnrollment("clerk", CLERK), createRevocation("1"), createPayment()))
        .containsExactly(VALID, REFERENCE_CANCELLED, VALID);
  }

  private void openLedger(TestChain newChain) throws Exception {
    chain = newChain;
    ledger = TestLedger.openInMemory(chain);
    assertThat(
            ledger.commit(
                createEnrollment("farmer", FARMER),
                createEnrollment("clerk", CLERK),
                createEnrollment("manager", MANAGER)))
        .containsOnly(VALID);
  }

  private TestTransaction createPayment() {
    return new TestTransaction(++transactionCount, chain.getHeight() + 10)
        .setReference("reference-" + transactionCount)
        .setCheckedHeight(chain.getHeight());
  }

  private TestTransaction createEnrollment(String name, ClientRecord client) {
    return createPayment().setEnrollment(name, client);
  }

  private TestTransaction createCancellation(String reference) {
    return createPayment().setKind(ResultKind.REFERENCE_CANCELLATION).setReference(reference);
  }

  private TestTransaction createRevocation(String tokenId) {
    return createCancellation(TokenRevocations.formatReference(tokenId));
  }

  private static TestTransaction signAsFarmer(TestTransaction transaction) {
    return transaction.setIdentity("farmer").setIdentityVersion(Versions.of(1, 0));
  }
}
