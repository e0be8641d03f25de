package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.spi.ContractVersions;

/** Continues loans that the previous release's JAR recorded. */
class VersionThreeLoansTest extends LoanTestBase {
  private static final String PROTECT = "protect_loan bank=bank borrower=seller loan=L1";

  private final GrainTestBase previous =
      new GrainTestBase() {
        @Override
        Contract createContract() {
          return ContractVersions.selectVersion(new GrainContract(), 3);
        }
      };

  @BeforeEach
  void requestLoan() {
    previous.createOpeningState();
    previous.issueReceipt(2, "corn", "5000bu");
    previous.invoke(seller, REQUEST + " receipts=elevator/1,elevator/2");
    previous.invoke(bank, "deposit_cash owner=seller account=main amount=100");
  }

  private void activateVersionFour() {
    previous.harness.listEntries().forEach(harness::putEntry);
  }

  @Test
  void requestIsOpenedWithTheNewGuardsAndPeriods() {
    activateVersionFour();

    invoke(bank, OPEN);

    assertThat(harness.getGuards(RECEIPT_KEY)).contains("seller");
    assertFields(GET, "grace_end=" + GRACE_END, "dispute_end=" + DISPUTE_END);
  }

  @Test
  void onlyTheWholeDebtFreesAReceipt() {
    previous.invoke(bank, OPEN);
    previous.invoke(seller, REPAY + " amount=400");
    activateVersionFour();

    assertRejected(seller, REPAY + " amount=599.99 release=1", "release=0");
    invoke(seller, REPAY + " amount=599.99");
    invoke(seller, REPAY);

    assertCash("seller", "0.00");
    assertFields("get_receipt" + RECEIPT, "status=live");
  }

  @Test
  void pendingAmendmentIsApproved() {
    previous.invoke(bank, OPEN);
    previous.invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/2");
    activateVersionFour();

    invoke(bank, "approve_collateral_change borrower=seller loan=L1 amendment=1");

    assertFields("get_receipt" + RECEIPT, "status=live");
    harness.setTime(MATURITY);
    assertThat(invoke(bank, ENFORCE)).containsExactly("bank", "elevator");
  }

  @Test
  void borrowerAddsTheNewGuardsOnce() {
    previous.invoke(bank, OPEN);
    activateVersionFour();
    assertThat(query(GET)).contains("\"unprotected\":true");
    assertRejected(buyer, PROTECT, "is not a party");

    invoke(seller, PROTECT);

    assertThat(harness.getGuards(RECEIPT_KEY)).contains("seller");
    assertThat(query(GET)).doesNotContain("unprotected");
    assertRejected(bank, PROTECT, "is already protected");
  }

  @Test
  void majorityBarsAnUnprotectedLoanWithoutTheBank() {
    previous.invoke(bank, OPEN);
    activateVersionFour();

    assertThat(invoke(seller, DISPUTE)).containsExactly("seller");
    List.of(seller, buyer, port, barge)
        .forEach(voter -> assertThat(invoke(voter, DECIDE + "bar")).doesNotContain("bank"));

    harness.setTime(DISPUTE_END);
    assertRejected(bank, ENFORCE, "has barred");
  }

  /** This release's reports also serve version 3, which has no decide_dispute. */
  @Test
  void tenderWaitsForVotesOnlyOnceTheContractTakesThem() {
    previous.invoke(bank, OPEN);
    previous.invoke(seller, "tender_repayment bank=bank loan=L1");
    activateVersionFour();
    assertThat(runReport(barge, "pending_actions")).contains(formatFields("dispute=1"));

    reportSource.descriptor = previous.createContract().getDescriptor();

    assertThat(runReport(barge, "pending_actions"))
        .contains(formatFields("dispute=0"))
        .doesNotContain("decide_dispute");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldTenderGetsAWholeDisputePeriodUnlessAMajorityLiftsIt(boolean isLifted) {
    previous.invoke(bank, OPEN);
    previous.invoke(seller, "tender_repayment bank=bank loan=L1");
    activateVersionFour();
    Instant activation = MATURITY.plus(Duration.ofDays(100));
    harness.setTime(activation);
    assertFields(GET, "status=pending");
    assertRejected(bank, ENFORCE, "protect the loan");

    if (isLifted) {
      voteByMajority("lift");
    } else {
      invoke(bank, PROTECT);
      assertRejected(bank, ENFORCE, "before " + activation.plus(Duration.ofDays(14)));
      invoke(buyer, DECIDE + "bar");
      harness.setTime(activation.plus(Duration.ofDays(14)));
    }

    invoke(bank, ENFORCE);
    assertFields("get_receipt" + RECEIPT, "holder=bank");
  }
}
