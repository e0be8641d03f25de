package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.CANCELLED;
import static org.wuhollow.protocol.ValidityFlag.DUPLICATE;
import static org.wuhollow.protocol.ValidityFlag.READ_BUDGET_EXCEEDED;
import static org.wuhollow.protocol.ValidityFlag.READ_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** After each test, the audit must compute the peer's commit hash for every block. */
@ParameterizedClass
@ValueSource(ints = {1, 2})
class ReadBudgetTest {
  /** {@code max_block_bytes} / 128 + {@code max_range_rows}. */
  private static final int BUDGET_UNITS = 512 + 100;

  private final int rulesVersion;
  private final TestChain chain;
  private TestLedger ledger;
  private int transactionCount;

  ReadBudgetTest(int rulesVersion) {
    this.rulesVersion = rulesVersion;
    chain = TestChain.createWithRulesVersion(rulesVersion);
  }

  @BeforeEach
  void openLedger() throws Exception {
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setMaxBlockBytes(64 << 10)
                    .setMaxBundleBytes(32 << 10)
                    .setMaxTransactionBytes(16 << 10)));
    ledger = TestLedger.openInMemory(chain);
  }

  @AfterEach
  void compareWithAudit() throws Exception {
    ledger.assertAuditAgrees();
    ledger.close();
  }

  private TestTransaction createTransaction() {
    return new TestTransaction(transactionCount++, chain.getHeight() + 10);
  }

  /** The identity record costs the first unit. */
  private TestTransaction createReader(int units) {
    TestTransaction transaction = createTransaction();
    IntStream.range(1, units).forEach(number -> transaction.addRead("open/" + number, 0));
    return transaction;
  }

  @Test
  void transactionOverTheBudgetStaysPendingAndIsValidInALaterBlock() throws Exception {
    var first = createReader(BUDGET_UNITS - 1);
    var deferred = createReader(1);
    assertThat(ledger.commit(first, createReader(1), deferred))
        .containsExactly(VALID, VALID, READ_BUDGET_EXCEEDED);
    assertThat(ledger.getStatus(deferred).getState()).isEqualTo(TransactionStatus.State.PENDING);
    ledger.reopen();
    assertThat(ledger.commit(first, deferred)).containsExactly(DUPLICATE, VALID);
  }

  @Test
  void exceededBudgetAffectsNeitherOtherOrganizationsNorCancellations() throws Exception {
    assertThat(
            ledger.commit(
                createReader(BUDGET_UNITS + 1),
                createReader(BUDGET_UNITS).setCreator(2),
                createTransaction().setResult(ByteString.EMPTY),
                createReader(1)))
        .containsExactly(
            rulesVersion == 1 ? READ_BUDGET_EXCEEDED : ValidityFlag.READ_LIMIT_EXCEEDED,
            VALID,
            CANCELLED,
            READ_BUDGET_EXCEEDED);
  }

  @Test
  void replayedAndUnendorsedCopiesCostTheCreatorNothing() throws Exception {
    var replayed = createReader(BUDGET_UNITS);
    ledger.commit(replayed);
    assertThat(
            ledger.commit(
                replayed,
                createReader(BUDGET_UNITS).setEndorsers(2, 3),
                createReader(BUDGET_UNITS)))
        .containsExactly(DUPLICATE, ValidityFlag.ENDORSEMENT_MISSING, VALID);
  }

  @Test
  void transactionIsChargedOnlyOnceFromRulesVersion2() throws Exception {
    chain.appendUpdate(next -> next.setRulesVersion(2));
    var oversized = createReader(BUDGET_UNITS + 1);
    var large = createReader(BUDGET_UNITS);

    assertThat(ledger.commit(createReader(1), oversized))
        .containsExactly(VALID, ValidityFlag.READ_LIMIT_EXCEEDED);
    assertThat(ledger.commit(createReader(1), large)).containsExactly(VALID, VALID);
    assertThat(ledger.commit(oversized, large, createReader(1)))
        .containsExactly(DUPLICATE, DUPLICATE, VALID);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void chargesRangesAndValueBytesAlsoToAFailedTransaction(int excessUnits) throws Exception {
    ledger.commit(
        createTransaction()
            .addChange("open/a", new Change.Write(ByteString.copyFrom(new byte[1_023]), null))
            .addChange("open/b", new Change.Write(ByteString.copyFrom(new byte[10_240]), null)));
    var stale = createTransaction().addRead("open/a", 0).addRead("open/b", 0);
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      stale.addRange(snapshot, "", "", 100);
    }
    int staleUnits = 1 + (1 + 11) + 64 + (1 + 11);
    assertThat(
            ledger.commit(
                stale, createReader(BUDGET_UNITS - staleUnits - 1 + excessUnits), createReader(1)))
        .containsExactly(READ_CONFLICT, VALID, excessUnits == 0 ? VALID : READ_BUDGET_EXCEEDED);
  }

  @Test
  void keysBeyondThePrefetchAreReadFromTheState() throws Exception {
    ledger.commit(createTransaction().addWrite("open/z", 5));
    assertThat(
            ledger.commit(
                createReader(200).addDelta("open/z", 1),
                createReader(200).addDelta("open/z", 1),
                createReader(200).addRead("open/z", 0)))
        .containsExactly(VALID, VALID, READ_CONFLICT);
    assertThat(ledger.readInteger("open/z")).isEqualTo(7);
  }
}
