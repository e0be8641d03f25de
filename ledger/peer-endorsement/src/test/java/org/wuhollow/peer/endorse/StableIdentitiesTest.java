package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.Budget;

/** The endorser omits {@link AuthorityCheck#checkHeight} for a stable range of heights. */
class StableIdentitiesTest {
  private static final long EXPIRY_HEIGHT = 5;

  private final CredentialStore credentials = new CredentialStore(new Budget(1 << 20));

  @Test
  void stableRangeStartsAtTheLastRevocationAndEndsAtTheLastRecordedBlock() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(new TestChain())) {
      ledger
          .get()
          .addCommitListener(
              block -> {
                if (block.height() <= 3) {
                  credentials.recordBlock(block);
                }
              });
      ledger.commit(createWrite(1));
      assertThat(
              ledger.commit(
                  new TestTransaction(2, EXPIRY_HEIGHT)
                      .setReference(TokenRevocations.formatReference("token"))
                      .setKind(ResultKind.REFERENCE_CANCELLATION)))
          .containsExactly(ValidityFlag.REFERENCE_CANCELLED);
      ledger.commit(createWrite(3));

      assertThat(isStableFrom(1, ledger)).isFalse();
      assertThat(isStableFrom(2, ledger)).isTrue();

      ledger.commit(createWrite(4));

      assertThat(isStableFrom(2, ledger)).isFalse();
    }
  }

  private boolean isStableFrom(long height, TestLedger ledger) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return credentials.areIdentitiesStable(height, snapshot);
    }
  }

  private static TestTransaction createWrite(long number) {
    return new TestTransaction(number, EXPIRY_HEIGHT).addWrite("1/key" + number, number);
  }
}
