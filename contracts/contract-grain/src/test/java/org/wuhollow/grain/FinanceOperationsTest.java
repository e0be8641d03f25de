package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.Freeze;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.Title;

class FinanceOperationsTest extends GrainTestBase {
  private static final String REQUEST_LOAN =
      "request_loan bank=bank loan=L1 receipts=elevator/1 principal=15000 interest=300 account=main maturity=2030-06-01T00:00:00Z";
  private static final String OPEN_LOAN = "open_loan borrower=seller loan=L1 bank_account=main";
  private static final String REQUEST_CREDIT =
      "request_credit bank=bank credit=C1 beneficiary=seller amount=22000 commodity=corn quantity=125000 unit=kg tolerance=5 account=main expires=2030-06-01T00:00:00Z";
  private static final String OPEN_CREDIT =
      "open_credit applicant=buyer beneficiary=seller credit=C1";
  private static final String PRESENT = "present_documents bank=bank credit=C1 account=main";
  private static final String SHIP =
      "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1" + RECEIPT;
  private static final String ACCEPT = "accept_shipment shipment=B1";
  private static final String REPAY = "repay_loan bank=bank loan=L1";
  private static final String HONOR = "decide_credit credit=C1 decision=honor";
  private static final String SHIPMENT = " shipper=barge shipment=B1";
  private static final String DELIVER =
      "deliver_shipment ticket=P1 serial=7 gross=127000" + SHIPMENT;
  private static final Instant MATURITY = Instant.parse("2030-06-01T00:00:00Z");

  private static final Instant GRACE_END = LoanTestBase.GRACE_END;

  @Test
  void deliversAShipmentAtOutturnWeight() {
    invoke(seller, SHIP);
    assertThat(invoke(barge, ACCEPT)).containsExactly("barge", "elevator", "seller");
    assertCornStock("0.000");
    assertThat(harness.getGuards("shipment/7/B1")).containsExactly("barge", "seller");
    assertRejected(elevator, DELIVER, "goes to port");
    assertThat(invoke(port, DELIVER)).containsExactly("barge", "port", "seller");
    assertFields(
        "get_shipment" + SHIPMENT, "status=delivered", "outturn=279987.073", "loss=12.927");
    assertFields(
        "get_receipt warehouse=port serial=7", "holder=seller", "quantity=127000.000", "unit=kg");
    assertFields("get_lot warehouse=port ticket=P1", "shipment=B1");
    assertRejected(port, DELIVER + " ticket=P2 serial=8", "is delivered");
  }

  @Test
  void listsLoansCreditsAndShipmentsInPages() {
    invoke(seller, REQUEST_LOAN);
    invoke(seller, REQUEST_LOAN.replace("L1", "L2"));
    invoke(buyer, REQUEST_CREDIT);
    invoke(seller, SHIP);
    assertFields("list_loans bank=bank limit=1", "loan=L1", "status=requested", "next_from=2/L2");
    assertThat(query("list_loans bank=bank from=2/L2"))
        .contains("L2")
        .doesNotContain("L1", "next_from");
    assertThat(query("list_loans bank=bank borrower=buyer")).isEqualTo("{\"loans\":[]}");
    assertFields("list_credits bank=bank applicant=buyer", "credit=C1", "beneficiary=seller");
    assertFields("list_shipments shipper=barge", "shipment=B1", "destination=port");
  }

  @Test
  void repaymentFreesTheCollateral() {
    invoke(seller, REQUEST_LOAN);
    assertFields(
        seller,
        "get_loan bank=bank loan=L1 borrower=seller",
        "status=requested",
        "repayment=15300.00");
    invoke(bank, OPEN_LOAN);
    assertCash("seller", "15000.00");
    assertRejected(bank, OPEN_LOAN, "already exists");
    assertRejected(bank, "release_pledge" + RECEIPT, "secures loan L1");
    assertRejected(seller, "withdraw_loan_request bank=bank loan=L1", "has been opened");
    assertRejected(buyer, REPAY, "a request of buyer for loan bank/L1 does not exist");
    assertRejected(seller, "repay_loan bank=bank loan=L1", "insufficient funds");
    invoke(bank, "deposit_cash owner=seller account=main amount=300");
    invoke(seller, "repay_loan bank=bank loan=L1");
    assertCash("bank", "100300.00");
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
    harness.setTime(MATURITY);
    assertRejected(bank, "enforce_loan loan=L1", "is repaid");
  }

  @Test
  void enforcesWithoutTheBorrowerButNotInTheGracePeriod() {
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);
    invoke(seller, REQUEST_LOAN);
    invoke(bank, OPEN_LOAN);
    assertThat(harness.getGuards("loan-terms/4/2/L1")).containsExactly("bank", "seller");
    harness.setTime(GRACE_END.minusMillis(1));
    assertRejected(bank, "enforce_loan loan=L1", "before the end of its grace period");
    harness.setTime(GRACE_END);
    assertRejected(otherBank, "enforce_loan loan=L1", "has not been opened");
    var outcome = commit(bank, "enforce_loan loan=L1");
    assertThat(outcome.requiredEndorsers()).containsExactly("bank");
    assertThat(outcome.overridableEndorsers()).containsExactly("elevator", "seller");
    assertFields("get_loan bank=bank loan=L1", "status=enforced");
    invoke(bank, "transfer_receipt to=buyer" + RECEIPT);
  }

  @Test
  void opensALoanOnlyOnAStandingRequestWithUnchangedCollateral() {
    assertRejected(bank, OPEN_LOAN, "a request of seller for loan bank/L1 does not exist");
    invoke(seller, REQUEST_LOAN);
    assertRejected(seller, REQUEST_LOAN + " principal=99000", "already exists");
    invoke(seller, "redeem_receipt quantity=1" + RECEIPT);
    assertRejected(bank, OPEN_LOAN, "partly redeemed");
    invoke(seller, "withdraw_loan_request bank=bank loan=L1");
    assertRejected(bank, OPEN_LOAN, "withdrawn");
  }

  @Test
  void oneReceiptSecuresOneLoan() {
    invoke(seller, REQUEST_LOAN);
    invoke(seller, REQUEST_LOAN + " loan=L2");
    assertRejected(
        seller, REQUEST_LOAN + " bank=other-bank", "of seller at other-bank does not exist");
    invoke(otherBank, "open_account owner=seller account=main");
    invoke(seller, REQUEST_LOAN + " bank=other-bank");
    invoke(bank, OPEN_LOAN);
    assertRejected(bank, OPEN_LOAN + " loan=L2", "is pledged to bank");
    assertRejected(otherBank, OPEN_LOAN, "is pledged to bank");
  }

  @Test
  void statusThatTheBankWritesAloneMovesNoTitle() {
    invoke(seller, REQUEST_LOAN);
    invoke(buyer, REQUEST_CREDIT);
    harness.putEntry(
        new StateEntry("loan/4/L1", new Loan(Loan.Status.OPEN, 2, "main").encode(), List.of()));
    Credit credit =
        new Credit(
            Credit.Status.PRESENTED,
            3,
            2,
            new Credit.Presentation(new Title.OfReceipt(1, 1), "main"),
            List.of());
    harness.putEntry(new StateEntry("credit/4/C1", credit.encode(), List.of()));
    harness.setTime(MATURITY);
    assertRejected(bank, "enforce_loan loan=L1", "is requested, but must be open");
    assertRejected(bank, "decide_credit credit=C1 decision=honor", "seller has presented no title");
  }

  @Test
  void exportsUnderALetterOfCreditAfterOneRefusal() {
    assertRejected(bank, OPEN_CREDIT, "does not exist");
    assertThat(invoke(buyer, REQUEST_CREDIT)).containsExactly("bank", "buyer", "seller");
    assertThat(invoke(bank, OPEN_CREDIT)).containsExactly("bank", "buyer", "seller");
    assertRejected(
        buyer, "withdraw_credit_request bank=bank credit=C1 beneficiary=seller", "irrevocable");
    issueReceipt(2, "wheat", "100");
    invoke(seller, PRESENT + " warehouse=elevator serial=2");
    assertRejected(
        bank,
        "decide_credit credit=C1 decision=honor",
        "commodity is wheat, not corn; quantity is 45.359 kg");
    invoke(bank, "decide_credit credit=C1 decision=refuse discrepancies=unsigned;stale");
    assertThat(query("get_credit bank=bank credit=C1"))
        .contains("\"open\"", "commodity is wheat", "\"unsigned\",\"stale\"");
    assertFields("get_receipt warehouse=elevator serial=2", "holder=seller", "status=live");

    invoke(seller, SHIP);
    assertRejected(seller, PRESENT + SHIPMENT, "is requested, but must be live");
    invoke(barge, ACCEPT);
    invoke(seller, PRESENT + SHIPMENT);
    assertRejected(bank, HONOR, "is number 2, not 1");
    assertThat(harness.getGuards("shipment/7/B1")).containsExactly("bank", "barge", "seller");
    assertRejected(port, DELIVER, "is presented to bank");
    assertRejected(
        bank,
        "decide_credit credit=C1 decision=refuse presentation=2",
        "requires the argument discrepancies");
    assertThat(invoke(bank, HONOR + " presentation=2"))
        .containsExactly("bank", "barge", "buyer", "seller");
    assertCash("seller", "22000.00");
    assertCash("buyer", "8000.00");
    assertRejected(seller, PRESENT + " warehouse=elevator serial=2", "is honored");
    invoke(bank, "close_credit credit=C1");
    invoke(port, DELIVER);
    assertFields("get_receipt warehouse=port serial=7", "holder=buyer");
  }

  @Test
  void bankHonorsFromItsOwnAccountIfTheApplicantCannotPay() {
    invoke(buyer, REQUEST_CREDIT);
    invoke(bank, OPEN_CREDIT);
    invoke(seller, PRESENT + RECEIPT);
    invoke(buyer, "withdraw_cash bank=bank account=main amount=30000");
    assertRejected(bank, "decide_credit credit=C1 decision=honor", "insufficient funds");
    assertThat(invoke(bank, "decide_credit credit=C1 decision=honor bank_account=main"))
        .containsExactly("bank", "elevator", "seller");
    assertFields("get_receipt" + RECEIPT, "holder=bank");
    assertCash("seller", "22000.00");
  }

  @Test
  void unusedCreditClosesOnlyAfterExpiry() {
    invoke(buyer, REQUEST_CREDIT);
    invoke(bank, OPEN_CREDIT);
    assertRejected(port, PRESENT + RECEIPT, "is seller");
    assertRejected(bank, "close_credit credit=C1", "irrevocable");
    harness.setTime(MATURITY);
    assertRejected(seller, PRESENT + RECEIPT, "expired");
    assertThat(invoke(bank, "close_credit credit=C1")).containsExactly("bank");
  }

  @Test
  void outturnOutsideTheToleranceNeedsTheHolder() {
    invoke(seller, SHIP);
    assertRejected(port, DELIVER, "is requested");
    invoke(barge, ACCEPT);
    assertRejected(port, DELIVER + " gross=0.001", "seller must first accept 0.001 kg of grade 2");
    assertRejected(port, DELIVER + " grade=sample", "must first accept");
    assertRejected(port, "accept_outturn quantity=100000" + SHIPMENT, "is held by seller");
    invoke(seller, "accept_outturn quantity=100000 grade=3" + SHIPMENT);
    assertRejected(port, DELIVER + " gross=99999 grade=3", "must first accept");
    invoke(port, DELIVER + " gross=100000 grade=3");
  }

  @Test
  void shipmentRequestEndsWithItsCancellationOrItsReceipt() {
    invoke(seller, SHIP);
    assertRejected(buyer, "cancel_shipment" + SHIPMENT, "is not a party");
    invoke(barge, "cancel_shipment" + SHIPMENT);
    assertRejected(barge, ACCEPT, "is cancelled");
    invoke(seller, SHIP + " shipment=B2");
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    assertRejected(barge, ACCEPT + " shipment=B2", "is held by buyer");
    assertCornStock("280000.000");
  }

  @Test
  void repaysInPartsAndRestoresAnEarlierPledge() {
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);
    invoke(seller, REQUEST_LOAN + " interest=0");
    invoke(bank, OPEN_LOAN);
    invoke(seller, REPAY + " amount=5000.25");
    assertFields(
        seller,
        "get_loan bank=bank loan=L1",
        "status=open",
        "repaid=5000.25",
        "outstanding=9999.75");
    assertFields("get_receipt" + RECEIPT, "loan=L1");
    assertRejected(seller, REPAY + " amount=9999.76", "exceeds the outstanding 9999.75 USD");
    invoke(seller, REPAY);
    assertCash("seller", "0.00");
    assertThat(query("get_receipt" + RECEIPT))
        .contains(formatFields("status=pledged", "bank=bank"))
        .doesNotContain("L1");
    harness.deleteEntry("loan/4/L1");
    assertRejected(bank, OPEN_LOAN, "has been opened");
  }

  @Test
  void bankCannotBlockARepaymentThroughItsOwnRecords() {
    invoke(seller, REQUEST_LOAN + " interest=0");
    invoke(bank, OPEN_LOAN);

    forgeRecord("account/4/4/USD/main", IntegerValues.encode(Long.MAX_VALUE));
    forgeRecord("loan/4/L1", new Loan(Loan.Status.ENFORCED, 2, "missing").encode());
    forgeRecord("freeze/4/2/USD/main", new Freeze(true, "").encode());
    invoke(seller, REPAY);
    // The forged opening balance, plus the deposit of 100,000.
    assertCash("bank", "92233720368647758.07");
    assertCash("seller", "0.00");
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
  }

  @Test
  void substitutesCollateralByAgreement() {
    String request = "request_collateral_change bank=bank loan=L1";
    String approve = "approve_collateral_change borrower=seller loan=L1 amendment=";
    issueReceipt(2, "wheat", "600");
    issueReceipt(3, "wheat", "6");
    invoke(seller, REQUEST_LOAN + " receipts=elevator/1,elevator/3");
    invoke(bank, OPEN_LOAN);
    assertRejected(bank, approve + 1, "is not pending");
    invoke(seller, request + " receipts=elevator/1");
    invoke(seller, request);
    assertRejected(bank, approve + 2, "is not pending");
    invoke(seller, request + " receipts=elevator/2,elevator/3");
    assertRejected(bank, approve + 1, "is not pending");
    assertFields("get_loan bank=bank loan=L1", "number=3");
    invoke(bank, approve + 3);
    assertFields("get_receipt" + RECEIPT, "status=live");
    harness.setTime(GRACE_END);
    assertThat(commit(bank, "enforce_loan loan=L1").result().timeBounds().notBeforeMs())
        .isEqualTo(GRACE_END.toEpochMilli());
    assertFields("get_receipt warehouse=elevator serial=2", "holder=bank");
    assertRejected(seller, REPAY + " amount=1", "is enforced");
  }

  @Test
  void creditIsDrawnOnceWhateverItsStatusRecordSays() {
    assertRejected(buyer, REQUEST_CREDIT + " account=mian", "does not exist");
    invoke(buyer, REQUEST_CREDIT + " amount=100");
    invoke(bank, OPEN_CREDIT);
    byte[] openStatus = harness.findEntry("credit/4/C1").orElseThrow().value();
    invoke(seller, PRESENT + RECEIPT);
    invoke(bank, HONOR);
    issueReceipt(2, "corn", "5000bu");
    harness.deleteEntry("credit/4/C1");
    assertRejected(bank, OPEN_CREDIT, "has been opened");
    forgeRecord("credit/4/C1", openStatus);
    assertRejected(seller, PRESENT + " warehouse=elevator serial=2", "is honored");
  }

  @Test
  void bankCannotSubstituteCheaperTermsOfTheSameName() {
    invoke(buyer, REQUEST_CREDIT);
    invoke(bank, REQUEST_CREDIT + " amount=0.01");
    invoke(bank, OPEN_CREDIT + " applicant=bank");
    assertRejected(seller, PRESENT + RECEIPT, "is ambiguous");
    assertRejected(seller, PRESENT + RECEIPT + " applicant=buyer", "is bank");
    harness.deleteEntry("credit/4/C1");
    invoke(bank, OPEN_CREDIT);
    invoke(seller, PRESENT + RECEIPT + " applicant=buyer");
    Credit credit = Credit.decode(harness.findEntry("credit/4/C1").orElseThrow().value());
    forgeRecord(
        "credit/4/C1",
        new Credit(credit.status(), 4, 2, credit.presentation(), List.of()).encode());
    assertRejected(bank, HONOR, "has presented no title");
  }

  @Test
  void beneficiaryReclaimsAnUndecidedTitleAfterTheExpiry() {
    String reclaim = "reclaim_documents bank=bank credit=C1";
    invoke(buyer, REQUEST_CREDIT);
    invoke(bank, OPEN_CREDIT);
    invoke(seller, PRESENT + RECEIPT);
    assertRejected(seller, reclaim, "is binding until");
    harness.setTime(MATURITY.plus(Duration.ofDays(14)));
    assertRejected(bank, HONOR, "only from a bank_account");
    invoke(seller, reclaim);
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
    invoke(bank, "close_credit credit=C1");
  }
}
