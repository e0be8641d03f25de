package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.MinimumPeriods;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.model.Loan;

class LoanDisputeTest extends LoanTestBase {
  @BeforeEach
  void openLoan() {
    invoke(seller, REQUEST + " arbiter=barge");
    invoke(bank, OPEN);
  }

  @Test
  void disputeNeedsOnlyTheBorrowerAndPostponesTheEnforcementOnce() {
    assertThat(invoke(seller, DISPUTE + " reason=refused")).containsExactly("seller");

    assertRejected(seller, DISPUTE, "is already disputed");
    assertFields(GET, "status=pending", "reason=refused");
    assertThat(runReport(buyer, "loans status=disputed")).contains("L1");
    harness.setTime(DISPUTE_END.minusMillis(1));
    assertRejected(bank, ENFORCE, "is disputed, so it cannot be enforced before " + DISPUTE_END);
    harness.setTime(DISPUTE_END);
    assertFields(GET, "status=expired");
    assertRejected(barge, DECIDE + "bar", "ended at " + DISPUTE_END);
    assertRejected(buyer, DECIDE + "release", "ended at " + DISPUTE_END);
    assertThat(commit(bank, ENFORCE).result().timeBounds().notBeforeMs())
        .isEqualTo(DISPUTE_END.toEpochMilli());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void borrowerGuardsEveryKeyOfItsDispute(boolean isEnforceable) {
    harness.setTime(isEnforceable ? GRACE_END : MATURITY);
    forgeRecord("loan/4/L1", new Loan(Loan.Status.ENFORCED, 2, "main").encode());

    assertThat(listAccessedKeys(seller, DISPUTE))
        .allMatch(key -> harness.getGuards(key).contains("seller"));
    assertThat(listAccessedKeys(barge, DECIDE + "bar")).doesNotContain("loan/4/L1");
    assertThat(listAccessedKeys(buyer, DECIDE + "bar")).doesNotContain("loan/4/L1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void enforcementConflictsWithADisputeOnlyDuringItsPeriod(boolean hasEnded) {
    harness.setTime(hasEnded ? DISPUTE_END : GRACE_END);

    assertThat(listAccessedKeys(bank, ENFORCE).contains("dispute/4/2/L1")).isNotEqualTo(hasEnded);

    assertRejected(seller, DISPUTE, hasEnded ? "ended at" : "is enforced");
  }

  @Test
  void arbiterOnlyFreezesAndOnlyAMajorityLiftsItsBar() {
    assertRejected(barge, DECIDE + "bar", "is not disputed");
    invoke(seller, DISPUTE);
    assertRejected(bank, DECIDE + "lift", "is not barred");

    assertThat(invoke(barge, DECIDE + "bar")).containsExactly("barge");

    harness.setTime(DISPUTE_END.plus(Duration.ofDays(999)));
    invoke(barge, DECIDE + "release");
    assertThat(invoke(barge, DECIDE + "lift"))
        .containsExactly(ContractHarness.MAJORITY_NAME, "barge");
    invoke(bank, DECIDE + "lift");
    invoke(elevator, DECIDE + "lift");
    assertRejected(bank, DECIDE + "lift", "has already cast this vote");
    assertRejected(bank, ENFORCE, "the arbiter has barred");
    invoke(port, DECIDE + "lift");
    assertRejected(barge, DECIDE + "bar", "has already decided 'lift'");
    assertThat(listAccessedKeys(bank, ENFORCE)).doesNotContain("arbitration/4/2/7/L1");
  }

  @Test
  void barredLoanCanStillBeRepaid() {
    invoke(seller, DISPUTE);
    voteByMajority("bar");
    harness.setTime(DISPUTE_END);

    assertRejected(bank, ENFORCE, "a majority of the members has barred");

    invoke(bank, "deposit_cash owner=seller account=main amount=100");
    invoke(seller, REPAY);
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
  }

  @Test
  void suspensionNeitherVotesNorLowersTheMajority() {
    invoke(seller, DISPUTE);
    harness.suspendOrganization(port);
    harness.suspendOrganization(elevator);

    voteByMajority("bar");

    assertFields(GET, "status=pending");
    assertRejected(
        new Caller(bank.organization(), "clerk", Set.of(Roles.BANK)),
        DECIDE + "bar",
        "only the admin");
    invoke(bank, DECIDE + "bar");
    assertFields(GET, "status=barred");
  }

  @Test
  void majorityReleasesTheCollateralWithoutTheBankAndTheDebtRemains() {
    issueReceipt(2, "corn", "9");
    invoke(seller, "pledge_receipt bank=bank warehouse=elevator serial=2");
    invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/1,elevator/2");
    invoke(bank, "approve_collateral_change borrower=seller loan=L1 amendment=1");
    invoke(seller, DISPUTE);
    List.of(seller, buyer, port).forEach(voter -> invoke(voter, DECIDE + "release"));
    assertFields("get_receipt" + RECEIPT, "status=pledged");

    assertThat(invoke(otherBank, DECIDE + "release")).doesNotContain("bank", "elevator");

    assertFields("get_receipt warehouse=elevator serial=2", "status=pledged", "bank=bank");
    assertFields(seller, GET, "status=open", "status=released", "outstanding=1000.00");
    harness.setTime(DISPUTE_END);
    assertRejected(bank, ENFORCE, "has barred");
    assertRejected(
        seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/1", "has released");
    invoke(bank, "release_pledge warehouse=elevator serial=2");
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(bank, "deposit_cash owner=seller account=main amount=100");
    invoke(seller, REPAY);
    assertFields("get_receipt" + RECEIPT, "holder=buyer");
  }

  @Test
  void majorityReleasesTheCollateralOfABankThatHasLeft() {
    harness.removeOrganization(bank);
    invoke(seller, DISPUTE);

    voteByMajority("release");

    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
  }

  @Test
  void majorityReleasesTheCollateralWithoutTheBorrower() {
    invoke(seller, DISPUTE);
    List.of(buyer, port, barge).forEach(voter -> invoke(voter, DECIDE + "release"));

    assertThat(invoke(otherBank, DECIDE + "release")).doesNotContain("seller", "bank", "elevator");
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
    assertThat(invoke(seller, "transfer_receipt to=seller to_customer=F1" + RECEIPT))
        .doesNotContain("bank");
    assertThat(harness.getGuards(RECEIPT_KEY)).containsExactly("elevator", "seller");
  }

  @Test
  void majorityReleasesTheCollateralOfABorrowerThatHasLeft() {
    invoke(seller, DISPUTE);
    harness.removeOrganization(seller);

    List.of(buyer, port, barge, otherBank).forEach(voter -> invoke(voter, DECIDE + "release"));

    harness.setTime(DISPUTE_END);
    assertRejected(bank, ENFORCE, "has barred");
  }

  @Test
  void bankEnforcesOnceTheBorrowerHasLeft() {
    harness.removeOrganization(seller);
    harness.setTime(GRACE_END);

    assertThat(invoke(bank, ENFORCE)).containsExactly("bank");
  }

  @Test
  void termsNeedANeutralArbiterAndTheGovernedPeriods() {
    issueReceipt(2, "corn", "9");
    String request = REQUEST + " loan=L2 receipts=elevator/2";
    harness.setMinimumPeriods(new MinimumPeriods(60_000, 120_000));

    List.of("bank", "seller", "elevator")
        .forEach(name -> assertRejected(seller, request + " arbiter=" + name, "must be neither"));
    assertRejected(seller, request + " grace_period=PT59S", "at least PT1M");
    assertRejected(seller, request + " dispute_period=PT1M", "at least PT2M");
    assertRejected(seller, request + " grace_period=3", "ISO 8601");
    invoke(seller, request + " dispute_period=P1D");

    assertFields(
        GET + " loan=L2", "grace_end=2030-06-01T00:01:00Z", "dispute_end=2030-06-02T00:01:00Z");
  }

  @Test
  void retiredFunctionsNameTheirReplacements() {
    assertRejected(seller, "tender_repayment bank=bank loan=L1", "dispute_loan");
    assertRejected(bank, "collect_repayment borrower=seller loan=L1", "repay_loan");
  }

  @Test
  void suspendedArbiterCannotBar() {
    invoke(seller, DISPUTE);
    harness.suspendOrganization(barge);

    assertRejected(barge, DECIDE + "bar", "the arbiter barge is suspended");

    harness.setTime(DISPUTE_END);
    invoke(bank, ENFORCE);
  }

  @Test
  void releaseRestoresNoPledgeToABankThatHasLeft() {
    issueReceipt(2, "corn", "9");
    invoke(seller, "pledge_receipt bank=bank warehouse=elevator serial=2");
    invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/1,elevator/2");
    invoke(bank, "approve_collateral_change borrower=seller loan=L1 amendment=1");
    harness.removeOrganization(bank);
    invoke(seller, DISPUTE);

    voteByMajority("release");

    invoke(seller, "transfer_receipt to=buyer warehouse=elevator serial=2");
    assertFields("get_receipt warehouse=elevator serial=2", "holder=buyer", "status=live");
  }

  /** Contract version 4 also restored the pledge if the bank had left before the release. */
  @Test
  void holderEndsARestoredPledgeOnlyAfterItsBankHasLeft() {
    String release = "release_pledge warehouse=elevator serial=";
    for (int serial : List.of(2, 3)) {
      issueReceipt(serial, "corn", "9");
      invoke(seller, "pledge_receipt bank=bank warehouse=elevator serial=" + serial);
    }
    invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/2");
    invoke(bank, "approve_collateral_change borrower=seller loan=L1 amendment=1");
    invoke(seller, DISPUTE);
    voteByMajority("release");
    assertRejected(seller, release + 2, "does not have the role bank");
    harness.removeOrganization(bank);

    assertRejected(buyer, release + 2, "only seller can release it");
    assertRejected(seller, release + 3, "whose endorsement no majority can replace");
    invoke(seller, release + 2);

    assertThat(invoke(seller, "transfer_receipt to=buyer warehouse=elevator serial=2"))
        .containsExactly("buyer", "elevator", "seller");
  }

  @Test
  void holderCannotEndTheLoanPledgeOfABankThatHasLeft() {
    harness.removeOrganization(bank);

    assertRejected(seller, "release_pledge" + RECEIPT, "secures loan L1");
  }
}
