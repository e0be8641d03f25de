package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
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
