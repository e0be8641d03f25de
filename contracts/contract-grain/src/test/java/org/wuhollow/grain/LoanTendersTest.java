package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.contract.spi.SimulationResult;

/** The seller has the open loans L1 and L2 of 100 each, and their principals in its account. */
class LoanTendersTest extends GrainTestBase {
  private static final Instant MATURITY = Instant.parse("2030-06-01T00:00:00Z");
  private static final Instant YEAR_LATER = MATURITY.plus(Duration.ofDays(365));
  private static final String COLLECT = "collect_repayment borrower=seller loan=";

  @BeforeEach
  void openLoans() {
    issueReceipt(2, "corn", "5000bu");
    for (int number : List.of(1, 2)) {
      invoke(
          seller,
          "request_loan bank=bank principal=100 account=main maturity="
              + MATURITY
              + " receipts=elevator/"
              + number
              + " loan=L"
              + number);
      invoke(bank, "open_loan borrower=seller bank_account=main loan=L" + number);
    }
  }

  @Test
  void bankThatBlocksTheRepaymentNeverGetsTheCollateral() {
    assertThat(invoke(seller, "tender_repayment bank=bank loan=L1")).containsExactly("seller");
    harness.setTime(YEAR_LATER);

    assertRejected(bank, "enforce_loan loan=L1", "is tendered in full");
  }

  @Test
  void bankCollectsATenderOnceFromTheMaturityOn() {
    invoke(seller, "tender_repayment bank=bank loan=L1");
    assertRejected(bank, COLLECT + "L1", "before its maturity");
    harness.setTime(MATURITY);
    assertRejected(bank, COLLECT + "L2", "not tendered");

    invoke(bank, COLLECT + "L1");

    assertRejected(bank, COLLECT + "L1", "is repaid");
    assertCash("seller", "100.00");
    assertCash("bank", "99900.00");
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
  }

  @Test
  void bankEnforcesAloneOnceTheBorrowerUsesTheCash() {
    invoke(seller, "tender_repayment bank=bank loan=L1");
    harness.setTime(YEAR_LATER);
    invoke(seller, "withdraw_cash bank=bank account=main amount=100.01");

    assertThat(invoke(bank, "enforce_loan loan=L1")).containsExactly("bank", "elevator");
  }

  @Test
  void bankEnforcesOnceTheBorrowerHasLeft() {
    invoke(seller, "tender_repayment bank=bank loan=L1");
    harness.removeOrganization(seller);
    assertRejected(bank, "enforce_loan loan=L1", "before its maturity");
    harness.setTime(MATURITY);

    assertThat(invoke(bank, "enforce_loan loan=L1")).containsExactly("bank", "elevator");
  }

  @Test
  void sameCashCoversOnlyTheFirstTender() {
    invoke(seller, "tender_repayment bank=bank loan=L2");
    invoke(seller, "tender_repayment bank=bank loan=L1");
    assertRejected(seller, "tender_repayment bank=bank loan=L2", "is already tendered");
    invoke(seller, "withdraw_cash bank=bank account=main amount=0.01");
    harness.setTime(YEAR_LATER);

    assertRejected(bank, COLLECT + "L1", "not tendered in full");
    invoke(bank, "enforce_loan loan=L1");
    assertRejected(bank, "enforce_loan loan=L2", "is tendered in full");
  }

  @Test
  void endedLoanTakesNoCashFromALaterTenderWhateverTheBankRecords() {
    byte[] openStatus = harness.findEntry("loan/4/L1").orElseThrow().value();
    invoke(seller, "withdraw_cash bank=bank account=main amount=200");
    invoke(seller, "tender_repayment bank=bank loan=L1");
    invoke(seller, "tender_repayment bank=bank loan=L2");
    harness.setTime(YEAR_LATER);
    invoke(bank, "enforce_loan loan=L1");
    invoke(bank, "deposit_cash owner=seller account=main amount=100");
    forgeRecord("loan/4/L1", openStatus);

    assertRejected(bank, "enforce_loan loan=L2", "is tendered in full");
  }

  @Test
  void malformedTenderDoesNotBlockEnforcement() {
    forgeRecord("tender/2/4/L1", new byte[1_000]);
    harness.setTime(MATURITY);

    assertThat(invoke(bank, "enforce_loan loan=L1")).containsExactly("bank", "elevator");
  }

  @ParameterizedTest
  @CsvSource({
    "2030-06-01T00:00:00Z, 2030-05-18T00:00:00Z",
    "2030-02-03T00:00:00Z, 2030-02-02T00:00:00Z"
  })
  void loanCannotBeOpenedTooLateForATender(Instant maturity, Instant deadline) {
    issueReceipt(3, "corn", "5000bu");
    harness.setTime(Instant.parse("2030-02-01T00:00:00Z"));
    invoke(
        seller,
        "request_loan bank=bank principal=1 account=main receipts=elevator/3 loan=L3 maturity="
            + maturity);
    String opening = "open_loan borrower=seller bank_account=main loan=L3";

    harness.setTime(deadline);
    assertRejected(bank, opening, "lapsed at " + deadline);
    harness.setTime(deadline.minusMillis(1));
    invoke(bank, opening);
  }

  /** Each change would make a concurrent enforcement conflict. */
  @Test
  void tenderChangesOnlyToBecomeCovered() {
    String tender = "tender_repayment bank=bank loan=L1 account=";
    invoke(bank, "open_account owner=seller account=first");
    invoke(bank, "open_account owner=seller account=second");
    invoke(seller, tender + "first");

    assertRejected(seller, tender + "first", "is already tendered");
    assertRejected(seller, tender + "second", "is already tendered");
    invoke(seller, tender + "main");
    invoke(bank, "deposit_cash owner=seller account=second amount=100");
    assertRejected(seller, tender + "second", "is already tendered");
  }

  @Test
  void rewriteOfAnUnfundedTenderDoesNotInvalidateTheEnforcement() {
    invoke(seller, "tender_repayment bank=bank loan=L1");
    invoke(seller, "withdraw_cash bank=bank account=main amount=200");
    harness.setTime(YEAR_LATER);

    assertThat(commit(bank, "enforce_loan loan=L1").result().keys())
        .extracting(access -> new String(access.key(), UTF_8))
        .doesNotContain("tender/2/4/L1");
  }

  @Test
  void enforcementConflictsWithTheMoveOfAnEarlierTenderThatIsNotFinal() {
    issueReceipt(3, "corn", "5000bu");
    invoke(
        seller,
        "request_loan bank=bank principal=1000 account=main receipts=elevator/3 loan=L3 maturity="
            + YEAR_LATER);
    invoke(bank, "open_loan borrower=seller bank_account=main loan=L3");
    invoke(seller, "withdraw_cash bank=bank account=main amount=1100");
    invoke(seller, "tender_repayment bank=bank loan=L3");
    invoke(seller, "tender_repayment bank=bank loan=L1");
    harness.setTime(MATURITY.plus(Duration.ofDays(16)));

    assertThat(commit(bank, "enforce_loan loan=L1").result().keys())
        .filteredOn(access -> access.readVersion() != SimulationResult.NOT_READ)
        .extracting(access -> new String(access.key(), UTF_8))
        .contains("tender/2/4/L3")
        .doesNotContain("tender/2/4/L1");
  }

  @Test
  void enforcementDependsOnlyOnTheCashBeingBelowAllTenders() {
    invoke(seller, "tender_repayment bank=bank loan=L2");
    invoke(seller, "tender_repayment bank=bank loan=L1");
    invoke(seller, "withdraw_cash bank=bank account=main amount=50");
    harness.setTime(YEAR_LATER);

    assertThat(commit(bank, "enforce_loan loan=L1").result().keys())
        .filteredOn(access -> new String(access.key(), UTF_8).startsWith("account/"))
        .extracting(SimulationResult.KeyAccess::readVersion, SimulationResult.KeyAccess::readBounds)
        .containsExactly(
            tuple(
                SimulationResult.NOT_READ,
                new SimulationResult.ReadBounds(Long.MIN_VALUE, 19_999)));
  }

  @Test
  void borrowerHasFewChangesAfterTheGracePeriod() {
    harness.setTime(MATURITY.plus(Duration.ofDays(14)));

    assertRejected(seller, "tender_repayment bank=bank loan=L1", "ended at 2030-06-15");
    assertRejected(seller, "repay_loan bank=bank loan=L1 amount=0.99", "at least 1.00");
    invoke(seller, "repay_loan bank=bank loan=L1 amount=99.99");
    invoke(seller, "repay_loan bank=bank loan=L1 amount=0.01");
    String amendment = "request_collateral_change bank=bank loan=L2";
    for (int index = 0; index < 100; index++) {
      invoke(seller, amendment + " receipts=elevator/1");
    }
    assertRejected(seller, amendment + " receipts=elevator/1", "100 amendments");
    invoke(seller, amendment);
  }

  @Test
  void tenderReadsNoReceiptThatTheBankCanChange() {
    invoke(seller, "withdraw_cash bank=bank account=main amount=200");
    invoke(seller, "tender_repayment bank=bank loan=L1");
    harness.setTime(MATURITY);
    invoke(bank, "enforce_loan loan=L1");

    assertThat(commit(seller, "tender_repayment bank=bank loan=L2").result().keys())
        .extracting(access -> new String(access.key(), UTF_8))
        .doesNotContain(RECEIPT_KEY);
  }
}
