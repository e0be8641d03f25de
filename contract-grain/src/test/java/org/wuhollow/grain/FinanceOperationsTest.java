package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.Credit;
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
  private static final String SHIPMENT = " shipper=barge shipment=B1";
  private static final String DELIVER =
      "deliver_shipment ticket=P1 serial=7 gross=127000" + SHIPMENT;
  private static final Instant MATURITY = Instant.parse("2030-06-01T00:00:00Z");

  @Test
  void deliversAShipmentAtOutturnWeight() {
    assertThat(invoke(seller, SHIP)).containsExactly("barge", "elevator", "seller");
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
        "get_loan bank=bank loan=L1 borrower=seller", "status=requested", "repayment=15300.00");
    invoke(bank, OPEN_LOAN);
    assertCash("seller", "15000.00");
    assertRejected(bank, OPEN_LOAN, "already exists");
    assertRejected(bank, "release_pledge" + RECEIPT, "secures loan L1");
    assertRejected(seller, "withdraw_loan_request bank=bank loan=L1", "has been opened");
    assertRejected(buyer, "repay_loan bank=bank loan=L1", "is seller");
    assertRejected(seller, "repay_loan bank=bank loan=L1", "insufficient funds");
    invoke(bank, "deposit_cash owner=seller account=main amount=300");
    invoke(seller, "repay_loan bank=bank loan=L1");
    assertCash("bank", "100300.00");
    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
    harness.setTime(MATURITY);
    assertRejected(bank, "enforce_loan loan=L1", "is repaid");
  }

  @Test
  void enforcesWithoutTheBorrowerButNotBeforeMaturity() {
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);
    invoke(seller, REQUEST_LOAN);
    invoke(bank, OPEN_LOAN);
    assertThat(harness.getGuards("loan-terms/4/2/L1")).containsExactly("bank", "seller");
    harness.setTime(MATURITY.minusMillis(1));
    assertRejected(bank, "enforce_loan loan=L1", "before its maturity");
    harness.setTime(MATURITY);
    assertRejected(otherBank, "enforce_loan loan=L1", "has not been opened");
    assertThat(invoke(bank, "enforce_loan loan=L1")).containsExactly("bank", "elevator");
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
    assertRejected(bank, "enforce_loan loan=L1", "is not pledged for loan L1");
    assertRejected(
        bank, "decide_credit credit=C1 decision=honor", "is not presented under credit C1");
  }

  @Test
  void exportsUnderALetterOfCreditAfterOneRefusal() {
    assertRejected(bank, OPEN_CREDIT, "does not exist");
    assertThat(invoke(buyer, REQUEST_CREDIT)).containsExactly("bank", "buyer", "seller");
    assertThat(invoke(bank, OPEN_CREDIT)).containsExactly("bank");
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
    invoke(seller, PRESENT + SHIPMENT);
    assertThat(harness.getGuards("shipment/7/B1")).containsExactly("bank", "barge");
    assertRejected(port, DELIVER, "is presented to bank");
    assertRejected(
        bank, "decide_credit credit=C1 decision=refuse", "requires the argument discrepancies");
    assertThat(invoke(bank, "decide_credit credit=C1 decision=honor"))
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
}
