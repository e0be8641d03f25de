package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.DELTA_OUT_OF_BOUNDS;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.RANGE_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.READ_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;

class ReadBoundsTest {
  private static final String KEY = "open/balance";

  private int transactionCount;

  @Test
  void boundsApplyToTheIntegerBeforeTheTransaction() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(new TestChain())) {
      ledger.commit(createTransaction().addWrite(KEY, 5));

      assertThat(
              ledger.commit(
                  createTransaction().addReadBounds(KEY, 5, 9),
                  createTransaction().addRead(KEY, Versions.of(1, 0)).addDelta(KEY, 4),
                  createTransaction().addDelta(KEY, 1).addReadBounds(KEY, Long.MIN_VALUE, 9),
                  createTransaction().addReadBounds(KEY, 5, 9),
                  createTransaction().addReadBounds("open/absent", 0, 0),
                  createTransaction().addWrite(KEY, 1).addReadBounds(KEY, 11, 11),
                  createTransaction().addWrite(KEY, 2).addReadBounds(KEY, 10, 10)))
          .containsExactly(VALID, VALID, VALID, READ_CONFLICT, READ_CONFLICT, READ_CONFLICT, VALID);
      assertThat(ledger.readInteger(KEY)).isEqualTo(2);
      ledger.assertAuditAgrees();
    }
  }

  /** A later partial repayment makes a full one affordable, although the account is unchanged. */
  @Test
  void failedDeltaSettlesNothingIfItsReadsChangeLaterInTheBlock() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(TestChain.createWithRulesVersion(4))) {
      ledger.commit(
          createTransaction().addWrite(KEY, 5).addWrite("open/debt", 9).addWrite("open/a", 0));
      TestTransaction scan;
      try (var snapshot = ledger.get().acquireSnapshot()) {
        scan = createTransaction().addRange(snapshot, "open/d", "open/e", 9);
      }

      assertThat(
              ledger.commit(
                  createTransaction().addRead("open/debt", Versions.of(1, 0)).addDelta(KEY, -9),
                  createTransaction().addReadBounds("open/debt", 9, 9).addDelta(KEY, -9),
                  scan.addDelta(KEY, -9),
                  createTransaction()
                      .addDelta("open/a", 9)
                      .addReadBounds("open/a", 0, 0)
                      .addDelta(KEY, -9),
                  createTransaction().addWrite("open/debt", 4)))
          .containsExactly(
              READ_CONFLICT, READ_CONFLICT, RANGE_CONFLICT, DELTA_OUT_OF_BOUNDS, VALID);
      ledger.assertAuditAgrees();
    }
  }

  /** The state has left the validator's overlay, which would otherwise replace a partial sum. */
  @Test
  void failedDeltaIsCheckedAgainWithoutItsEarlierSums() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(TestChain.createWithRulesVersion(4))) {
      ledger.commit(createTransaction().addWrite(KEY, 5).addWrite("open/a", 0));
      ledger.reopen();

      assertThat(
              ledger.commit(
                  createTransaction()
                      .addDelta("open/a", 9)
                      .addReadBounds("open/a", 0, 0)
                      .addDelta(KEY, -9)))
          .containsExactly(DELTA_OUT_OF_BOUNDS);
      ledger.assertAuditAgrees();
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void boundsStayMalformedUnderEarlierRules(int rulesVersion) throws Exception {
    try (TestLedger ledger =
        TestLedger.openInMemory(TestChain.createWithRulesVersion(rulesVersion))) {
      assertThat(
              ledger.commit(
                  createTransaction().addWrite(KEY, 5),
                  createTransaction().addReadBounds(KEY, 5, 5)))
          .containsExactly(VALID, MALFORMED);
      ledger.assertAuditAgrees();
    }
  }

  private TestTransaction createTransaction() {
    return new TestTransaction(transactionCount++, 10);
  }
}
