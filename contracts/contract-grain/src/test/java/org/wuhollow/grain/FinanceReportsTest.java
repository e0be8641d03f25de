package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.report.Posting;
import org.wuhollow.contract.report.Revision;

class FinanceReportsTest extends ReportTestBase {
  @BeforeEach
  void openLoans() {
    openLoan("LN-2030-007", 2, "corn", "principal=100 interest=5 maturity=2030-09-01T00:00:00Z");
    openLoan("LN-2030-8", 3, "wheat", "principal=200 maturity=" + JUNE);
    openLoan("paid", 4, "corn", "principal=10 maturity=2030-03-01T00:00:00Z");
    invoke(seller, "repay_loan bank=bank loan=paid");
    invoke(seller, "repay_loan bank=bank loan=LN-2030-8 amount=50");
    requestLoan("requested", 5, "corn", "principal=1000 maturity=2030-07-01T00:00:00Z");
  }

  private void createWheatShortfall() {
    invoke(elevator, "adjust_stock site=ames commodity=wheat measured=1 reason=count");
  }

  @Test
  void exposureSumsOnlyTheOpenLoansOfTheCaller() {
    createWheatShortfall();
    harness.setTime(Instant.parse(JUNE));
    for (Caller caller : List.of(bank, seller)) {
      assertReport(
          caller,
          "loan_exposure",
          "borrower=seller",
          "count=2",
          "principal=300.00",
          "outstanding=255.00",
          "overdue=150.00",
          "overdue_count=1",
          "shortfall_count=1",
          "next_maturity=2030-09-01T00:00:00Z");
    }
    for (String filter :
        List.of(
            "borrower=buyer", "currency=EUR", "bank=other-bank", "borrower=seller customer=A")) {
      assertThat(listValues(bank, "loan_exposure " + filter, "count")).isEmpty();
    }
    assertThat(listValues(otherBank, "loan_exposure borrower=seller", "count")).isEmpty();
    harness.setTime(Instant.parse("2030-06-04T00:00:00Z"));
    invoke(bank, "enforce_loan loan=LN-2030-8");
    assertReport(bank, "loan_exposure", "count=1", "outstanding=105.00", "overdue=0.00");
  }

  @Test
  void loansAndCreditsAreOrderedAndSelectedByTheirDueTime() {
    assertThat(listValues(bank, "loans order=maturity", "loan"))
        .containsExactly("paid", "LN-2030-8", "requested", "LN-2030-007");
    assertThat(listValues(bank, "loans status=open due_from=" + JUNE, "loan"))
        .containsExactly("LN-2030-8", "LN-2030-007");
    assertThat(listValues(bank, "loans due_before=" + JUNE, "loan")).containsExactly("paid");
    assertThat(listValues(bank, "loans order=name due_from=" + JUNE, "loan"))
        .containsExactly("LN-2030-007", "LN-2030-8", "requested");
    assertThat(listValues(bank, "loans borrower=buyer", "loan")).isEmpty();
    requestCredit("C1", JUNE);
    requestCredit("C2", "2030-02-01T00:00:00Z");
    assertThat(listValues(seller, "credits order=expiry", "credit")).containsExactly("C2", "C1");
  }

  @Test
  void shortfallSelectsCollateralLoansAndTotals() {
    assertThat(listValues(bank, "collateral shortfall=true", "serial")).isEmpty();
    createWheatShortfall();
    assertThat(listValues(bank, "collateral shortfall=true", "serial")).containsExactly("3");
    assertThat(listValues(bank, "collateral shortfall=false", "serial")).containsExactly("2");
    assertThat(listValues(otherBank, "collateral shortfall=true", "serial")).isEmpty();
    assertThat(listValues(bank, "holdings shortfall=true", "serial")).containsExactly("3");
    assertThat(listValues(bank, "loans shortfall=true", "loan")).containsExactly("LN-2030-8");
    assertThat(listValues(bank, "holding_totals bank=bank", "shortfall_count"))
        .containsExactly("0", "1");
    assertThat(listValues(bank, "holding_totals shortfall=true", "commodity"))
        .containsExactly("wheat");
    assertThat(listValues(bank, "holding_totals shortfall=false", "commodity"))
        .containsExactly("corn");
    assertThat(listValues(bank, "holding_totals site=ames", "count")).containsExactly("4", "1");
  }

  @Test
  void searchFindsTheStartOfAWordAndPutsExactMatchesFirst() {
    for (String text : List.of("ln-2030-0", "7", "007", "2030-007")) {
      assertThat(listValues(buyer, "search text=" + text, "loan")).containsExactly("LN-2030-007");
    }
    assertThat(listValues(buyer, "search text=030", "loan")).isEmpty();
    requestCredit("12", JUNE);
    issueReceipt(123, "corn", "1");
    invoke(
        seller,
        "ship_lot destination=port destination_site=gulf shipper=barge shipment=BOL12" + RECEIPT);
    assertThat(listValues(buyer, "search text=12", "kind"))
        .containsExactly("credit", "receipt", "shipment");
    assertThat(listValues(buyer, "search text=t-1 kind=receipt", "serial"))
        .containsExactly("1", "123");
  }

  @Test
  void proofsGetTheSameListsWithoutAnIndex() {
    requestCredit("C1", JUNE);
    invoke(
        seller,
        "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1" + RECEIPT);
    List<String> commands =
        List.of(
            "loans party=seller",
            "loans party=buyer",
            "loans party=bank status=open",
            "credits party=seller",
            "shipments party=port",
            "accounts party=bank",
            "accounts party=seller",
            "search text=1 kind=receipt",
            "receipt" + RECEIPT,
            "provenance" + RECEIPT);
    List<String> expected = commands.stream().map(command -> runReport(bank, command)).toList();
    reportSource.hasIndexes = false;
    assertThat(commands.stream().map(command -> runReport(bank, command))).isEqualTo(expected);
  }

  @Test
  void receiptShowsItsWeighingAndItsLoadOuts() {
    invoke(
        elevator,
        "issue_receipt site=ames owner=seller grade=2 ticket=T9 serial=9 commodity=corn gross=900 tare=100 moisture=14.5");
    String receipt = " warehouse=elevator serial=9";
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=1" + receipt);
    invoke(seller, "redeem_receipt quantity=300" + receipt);
    invoke(seller, "redeem_receipt" + receipt);
    assertReport(buyer, "receipt" + receipt, "gross=900.000", "tare=100.000", "moisture=14.50");
    assertThat(listValues(buyer, "receipt_history" + receipt, "redeemed"))
        .containsExactly("500.000", "300.000");
    assertThat(runReport(buyer, "receipt_history" + receipt))
        .containsOnlyOnce("\"cancelled_offer\":true");
    assertThat(runReport(buyer, "provenance" + receipt))
        .containsSubsequence("load_outs", "300.000", "500.000", "lot/");
  }

  @Test
  void statementNamesTheFarEndOfAPaymentAndOnlyItsGuardsReadIt() {
    long timeMs = Instant.parse("2030-01-02T03:00:00Z").toEpochMilli();
    var origin =
        new Revision.Origin(
            7,
            0,
            "ab",
            timeMs,
            3,
            "admin",
            "settle_trade",
            Map.of("warehouse", "elevator", "serial", "1", "memo", "PO-1"));
    reportSource.postings.add(
        new Posting(
            BigInteger.valueOf(-150),
            BigInteger.valueOf(50),
            List.of("account/4/3/USD/main", "account/5/4/USD/nostro"),
            List.of("account/4/4/USD/main", "account/5/2/~A/USD/farm"),
            origin));
    String statement = "account_statement bank=bank owner=buyer account=main";
    assertReport(
        buyer,
        statement,
        "amount=-1.50",
        "balance=0.50",
        "counterparty=seller",
        "counterparty_customer=A",
        "counterparty_bank=other-bank",
        "counterparty_account=farm",
        "memo=PO-1",
        "subject=receipt elevator/1");
    assertThat(listValues(bank, statement + " to=2030-01-01", "amount")).isEmpty();
    assertReport(
        bank,
        statement + " to=2030-01-01 time_zone=America/Chicago",
        "amount=-1.50",
        "closing_balance=0.50");
    assertReport(bank, statement + " from=2030-01-03", "opening_balance=0.50");
    assertThatThrownBy(() -> runReport(seller, statement))
        .hasMessageContaining("only its owner and its bank");
    assertThatThrownBy(() -> runReport(bank, statement + " currency=EUR"))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> runReport(bank, statement + " from=2030-01-02 to=2030-01-01"))
        .hasMessageContaining("must not be before");
  }
}
