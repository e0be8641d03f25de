package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.contract.spi.ContractVersions;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.model.Credit;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Loan;
import org.wuhollow.grain.model.LoanTerms;

class PendingActionsTest extends ReportTestBase {
  private static final String SHIP =
      "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1" + RECEIPT;

  private List<String> listActions(Caller caller) {
    return listValues(caller, "pending_actions", "action");
  }

  @Test
  void offerWaitsForItsBuyerUntilItExpires() {
    issueReceipt(2, "corn", "1000bu");
    String offer =
        "offer_trade warehouse=elevator buyer=buyer bank=bank account=main price=4472.50";
    invoke(seller, offer + " serial=1 expires=" + JUNE);
    invoke(seller, offer + " serial=2 expires=2030-02-01T00:00:00Z");
    assertThat(listValues(buyer, "pending_actions", "name"))
        .containsExactly("elevator/2", "elevator/1");
    assertReport(
        buyer,
        "pending_actions",
        "offer=2",
        "delivery=0",
        "counterparty=seller",
        "amount=4472.50",
        "deadline=" + JUNE,
        "price_per_bushel=4.4725");
    assertThat(listActions(seller)).isEmpty();
    assertThat(listValues(buyer, "pending_actions kind=delivery", "name")).isEmpty();
    harness.setTime(Instant.parse("2030-02-01T00:00:00Z"));
    assertThat(listValues(buyer, "pending_actions", "name")).containsExactly("elevator/1");
    assertReport(buyer, "pending_actions", "offer=1");
    assertThat(listValues(seller, "offers seller=seller", "serial")).containsExactly("1");
  }

  @Test
  void requestsWaitForWhoeverConsents() {
    issueReceipt(2, "corn", "1000");
    invoke(elevator, "request_correction correction=K1 serial=2 reason=typo");
    invoke(bank, "request_reversal reversal=R1 owner=buyer account=main amount=5 reason=typo");
    invoke(buyer, "request_withdrawal bank=bank withdrawal=W1 account=main amount=6");
    invoke(
        seller,
        "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1" + RECEIPT);
    assertThat(listActions(seller)).containsExactly("approve_correction");
    assertReport(buyer, "pending_actions", "action=approve_reversal", "amount=5.00");
    assertReport(bank, "pending_actions", "action=confirm_withdrawal", "amount=6.00");
    assertThat(listValues(bank, "withdrawals status=requested", "withdrawal"))
        .containsExactly("W1");
    assertThat(listActions(barge)).containsExactly("accept_shipment");
    assertThat(listActions(port)).isEmpty();

    invoke(seller, "approve_correction warehouse=elevator correction=K1");
    invoke(buyer, "cancel_reversal bank=bank owner=buyer reversal=R1");
    invoke(bank, "confirm_withdrawal owner=buyer withdrawal=W1");
    invoke(barge, "accept_shipment shipment=B1");
    assertThat(Stream.of(seller, buyer, bank, barge).map(this::listActions))
        .allMatch(List::isEmpty);
    assertThat(listActions(port)).containsExactly("deliver_shipment");
  }

  @Test
  void loanWaitsForEachPartyInTurn() {
    requestLoan("L0", 2, "corn", "principal=1 maturity=" + JUNE);
    openLoan("L1", 3, "corn", "principal=100 interest=5 maturity=" + JUNE);
    assertReport(bank, "pending_actions", "name=bank/L0", "deadline=2030-05-18T00:00:00Z");
    invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/1");
    assertThat(listActions(bank)).containsExactly("open_loan", "approve_collateral_change");
    invoke(bank, "approve_collateral_change borrower=seller loan=L1 amendment=1");
    harness.setTime(Instant.parse(JUNE));
    assertThat(listActions(bank)).isEmpty();
    assertThat(query("get_loan bank=bank loan=L0 borrower=seller")).contains("\"lapsed\":true");
    assertReport(seller, "pending_actions", "action=repay_loan", "amount=105.00");
    harness.setTime(Instant.parse("2030-06-04T00:00:00Z"));
    assertThat(listActions(bank)).containsExactly("enforce_loan");

    invoke(seller, "dispute_loan bank=bank loan=L1");
    assertThat(listActions(bank)).containsExactly("decide_dispute");
    assertThat(runReport(barge, "pending_actions")).contains("decide_dispute", "\"amount\":null");
    invoke(barge, "decide_dispute bank=bank borrower=seller loan=L1 decision=bar");
    assertThat(listActions(barge)).isEmpty();

    harness.setTime(Instant.parse("2030-07-01T00:00:00Z"));
    assertThat(listActions(bank)).containsExactly("enforce_loan");
    invoke(seller, "repay_loan bank=bank loan=L1 amount=30");
    invoke(bank, "enforce_loan loan=L1");
    assertThat(Stream.of(seller, bank, port).map(this::listActions)).allMatch(List::isEmpty);
    assertFields(bank, "get_loan bank=bank loan=L1", "repaid=30.00", "unpaid=75.00");
  }

  @Test
  void creditWaitsForEachPartyInTurn() {
    requestCredit("C1", JUNE);
    assertThat(listActions(bank)).containsExactly("open_credit");
    invoke(bank, "open_credit applicant=buyer beneficiary=seller credit=C1");
    assertThat(listActions(seller)).containsExactly("present_documents");
    invoke(seller, "present_documents bank=bank credit=C1 account=main" + RECEIPT);
    assertThat(listActions(seller)).isEmpty();
    assertReport(bank, "pending_actions", "action=decide_credit", "amount=7.00", "presentation=1");
    requestCredit("C2", JUNE);
    harness.setTime(Instant.parse(JUNE));
    assertThat(listActions(bank)).containsExactly("decide_credit");
    invoke(seller, "reclaim_documents bank=bank credit=C1");
    assertThat(Stream.of(seller, bank).map(this::listActions)).allMatch(List::isEmpty);
  }

  @Test
  void recordsWithoutTermsOrGuardsWaitForNobody() {
    forgeRecord("dispute/4/2/L9", new byte[0]);
    forgeRecord("credit/4/C9", new Credit(Credit.Status.PRESENTED, 3, 2, null, List.of()).encode());
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=1" + RECEIPT);
    forgeRecord(
        RECEIPT_KEY,
        harness.findEntry(RECEIPT_KEY).orElseThrow().value(),
        port.organization().id());
    assertThat(Stream.of(buyer, bank).map(this::listActions)).allMatch(List::isEmpty);
    assertReport(buyer, "pending_actions", "offer=0", "dispute=0");
    assertThat(listValues(buyer, "loans status=disputed", "loan")).isEmpty();
  }

  @Test
  void disputedLoanWhoseSharesOverflowFailsNoOtherMembersReport() {
    openLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "dispute_loan bank=bank loan=L1");
    String key = GrainKeys.buildLoanTermsKey(4, 2, "L1");
    LoanTerms terms = LoanTerms.decode(harness.findEntry(key).orElseThrow().value());
    LoanTerms.Collateral item = terms.collateral().getFirst().withShare(Long.MAX_VALUE);
    forgeRecord(key, terms.withCollateral(List.of(item, item, item), List.of()).encode());
    for (String command : List.of("pending_actions", "loans status=disputed", "search text=L1")) {
      assertThat(listValues(barge, command, "loan")).isEmpty();
    }
  }

  /** The forged disputes stand for those of loans that have ended, whose records never change. */
  @Test
  void countIncludesADisputeAfterManyEndedOnes() {
    for (int index = 0; index < 16_000; index++) {
      forgeRecord("dispute/4/2/E" + index, new byte[0]);
    }
    openLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "dispute_loan bank=bank loan=L1");

    assertReport(barge, "pending_actions kind=offer", "dispute=1");
    assertThat(runReport(barge, "pending_actions kind=offer")).doesNotContain("lower_bounds");
  }

  @Test
  void countAfterManyEnforcedLoansIsMarkedAsALowerBound() {
    openLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    byte[] terms = harness.findEntry("loan-terms/4/2/L1").orElseThrow().value();
    byte[] enforced = new Loan(Loan.Status.ENFORCED, 2, "main").encode();
    harness.setTime(Instant.parse(JUNE));
    for (int index = 0; index < 16_000; index++) {
      if (index == 15_999) {
        assertThat(runReport(seller, "pending_actions kind=offer"))
            .contains(formatFields("overdue_loan=1"))
            .doesNotContain("lower_bounds");
      }
      forgeRecord("loan-terms/4/2/E" + index, terms);
      forgeRecord("loan/4/E" + index, enforced);
    }

    assertThat(runReport(seller, "pending_actions kind=offer"))
        .contains("\"lower_bounds\":[\"overdue_loan\"]");
  }

  @Test
  void offersWithLongMemosDoNotFailTheBuyersReport() {
    invoke(
        seller,
        "offer_trade buyer=buyer bank=bank account=main price=1 memo="
            + "m".repeat(16_384)
            + RECEIPT);
    byte[] offered = harness.findEntry(RECEIPT_KEY).orElseThrow().value();
    for (int serial = 2; serial <= 1_100; serial++) {
      forgeRecord(GrainKeys.buildReceiptKey(1, serial), offered, serial == 2 ? 6 : 2);
    }

    assertThat(runReport(buyer, "pending_actions kind=dispute"))
        .contains(formatFields("offer=1000"))
        .contains("\"lower_bounds\":[\"offer\"]");
  }

  /** A cursor has the index of its range, and continues at a peer of the previous release. */
  @Test
  void rangesStartWithThoseOfThePreviousRelease() {
    Contract previous = ContractVersions.selectVersion(new GrainContract(), 4);
    Stream.concat(
            Stream.of(new String[][] {{}}),
            Stream.of(PendingAction.Kind.values())
                .map(kind -> new String[] {"kind=" + GrainState.formatConstant(kind)}))
        .forEach(
            arguments ->
                assertThat(listPageRanges(new GrainContract(), arguments))
                    .startsWith(listPageRanges(previous, arguments)));
  }

  private static TermRange[] listPageRanges(Contract contract, String... arguments) {
    var harness = new ContractHarness(contract);
    var source = new MemoryReportSource(harness, contract.getIndexer());
    var _ =
        harness.runReport(
            harness.addOrganization("bank", Roles.BANK), source, "pending_actions", arguments);
    return source.requestedRanges.getFirst().toArray(TermRange[]::new);
  }

  @Test
  void countEndsAtOneThousand() {
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=1" + RECEIPT);
    byte[] offered = harness.findEntry(RECEIPT_KEY).orElseThrow().value();
    for (int serial = 2; serial <= 1_200; serial++) {
      Caller guard = serial < 100 ? port : seller;
      forgeRecord(GrainKeys.buildReceiptKey(1, serial), offered, guard.organization().id());
    }
    assertReport(buyer, "pending_actions kind=dispute", "offer=1000");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"transfer_receipt to=buyer", "redeem_receipt", "redeem_receipt quantity=1"})
  void requestsLapseWhenTheirReceiptChanges(String change) {
    issueReceipt(2, "corn", "1000");
    invoke(elevator, "request_correction correction=K1 serial=2 reason=typo");
    invoke(seller, SHIP);

    invoke(seller, change + RECEIPT);
    invoke(seller, change + " warehouse=elevator serial=2");

    assertThat(Stream.of(seller, buyer, barge).map(this::listActions)).allMatch(List::isEmpty);
    assertReport(seller, "pending_actions", "correction=0");
    assertReport(barge, "pending_actions", "shipment_request=0");
  }

  @Test
  void shipmentRequestIsNotListedWhileItsReceiptIsMarked() {
    invoke(seller, SHIP);

    invoke(elevator, "request_correction correction=K1 serial=1 reason=typo");
    assertThat(listActions(barge)).isEmpty();

    invoke(elevator, "cancel_correction warehouse=elevator holder=seller correction=K1");
    assertThat(listActions(barge)).containsExactly("accept_shipment");
  }

  @ParameterizedTest
  @CsvSource({
    "seller, buyer, offer",
    "elevator, buyer, offer",
    "bank, buyer, offer",
    "seller, barge, shipment_request",
    "elevator, barge, shipment_request",
    "seller, port, delivery",
    "barge, port, delivery",
    "elevator, seller, correction",
    "port, seller, correction",
    "bank, buyer, reversal",
    "buyer, bank, withdrawal",
    "seller, bank, loan_request",
    "elevator, bank, loan_request",
    "seller, bank, collateral_change",
    "elevator, bank, collateral_change",
    "bank, seller, overdue_loan",
    "elevator, bank, overdue_loan",
    "seller, bank, credit_request",
    "buyer, bank, credit_request",
    "bank, seller, open_credit"
  })
  void stepIsNotListedAfterAMemberThatMustEndorseItHasLeft(
      String formerName, String waiterName, String kind) {
    invoke(
        seller, "offer_trade buyer=buyer bank=bank account=main price=1 expires=" + JUNE + RECEIPT);
    invoke(seller, SHIP);
    issueReceipt(2, "corn", "1000");
    invoke(seller, SHIP + " shipment=B2 serial=2");
    invoke(barge, "accept_shipment shipment=B2");
    issueReceipt(3, "corn", "1000");
    invoke(
        elevator,
        "request_correction correction=K1 serial=3 reason=typo new_serial=9 new_holder=port");
    invoke(bank, "request_reversal reversal=R1 owner=buyer account=main amount=5 reason=typo");
    invoke(buyer, "request_withdrawal bank=bank withdrawal=W1 account=main amount=6");
    requestLoan("L1", 4, "corn", "principal=1 maturity=" + JUNE);
    openLoan("L2", 5, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "request_collateral_change bank=bank loan=L2 receipts=elevator/1");
    openLoan("L3", 6, "corn", "principal=1 maturity=2030-02-01T00:00:00Z");
    requestCredit("C1", JUNE);
    requestCredit("C2", JUNE);
    invoke(bank, "open_credit applicant=buyer beneficiary=seller credit=C2");
    harness.setTime(Instant.parse("2030-03-01T00:00:00Z"));
    assertReport(getCaller(waiterName), "pending_actions", kind + "=1");

    harness.removeOrganization(getCaller(formerName));

    assertReport(getCaller(waiterName), "pending_actions", kind + "=0");
  }

  private Caller getCaller(String name) {
    return Stream.of(elevator, seller, buyer, bank, port, barge)
        .filter(caller -> caller.organization().name().equals(name))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void correctionIsNotListedAfterItsNewSerialHasBeenIssued() {
    invoke(elevator, "request_correction correction=K1 serial=1 reason=typo new_serial=2");
    assertThat(listActions(seller)).containsExactly("approve_correction");

    issueReceipt(2, "corn", "1000");

    assertThat(listActions(seller)).isEmpty();
    assertRejected(seller, "approve_correction warehouse=elevator correction=K1", "already exists");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "transfer_receipt to=buyer",
        "redeem_receipt quantity=1",
        "pledge_receipt bank=other-bank"
      })
  void loanRequestAndAmendmentAreNotListedAfterTheirReceiptHasChanged(String change) {
    requestLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    openLoan("L2", 3, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "request_collateral_change bank=bank loan=L2 receipts=elevator/3,elevator/2");
    assertThat(listActions(bank)).containsExactly("open_loan", "approve_collateral_change");

    invoke(seller, change + " warehouse=elevator serial=2");

    assertThat(listActions(bank)).isEmpty();
  }

  @Test
  void amendmentThatCannotBeApprovedHidesNoEnforcement() {
    openLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/1");
    harness.setTime(Instant.parse("2030-07-01T00:00:00Z"));
    assertThat(listActions(bank)).containsExactly("approve_collateral_change");
    assertThat(listValues(bank, "pending_actions kind=overdue_loan", "action")).isEmpty();

    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);

    assertThat(listActions(bank)).containsExactly("enforce_loan");
    assertThat(listValues(bank, "pending_actions kind=overdue_loan", "action"))
        .containsExactly("enforce_loan");
    assertThat(listValues(bank, "pending_actions kind=collateral_change", "action")).isEmpty();
    assertReport(bank, "pending_actions", "overdue_loan=1", "collateral_change=0");
    assertThat(listActions(seller)).containsExactly("repay_loan");
  }

  @Test
  void requestIsNotListedAfterAnotherOfItsNameHasBeenOpened() {
    requestLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(
        buyer,
        "request_loan bank=bank account=main loan=L1 receipts=elevator/1 principal=1 maturity="
            + JUNE);

    invoke(bank, "open_loan borrower=buyer bank_account=main loan=L1");

    assertThat(listActions(bank)).isEmpty();
  }

  @Test
  void counterpartyOfABorrowersOwnDisputeIsItsBank() {
    openLoan("L1", 2, "corn", "principal=1 maturity=" + JUNE);
    invoke(seller, "dispute_loan bank=bank loan=L1");

    assertReport(seller, "pending_actions", "counterparty=bank");
    assertReport(barge, "pending_actions", "counterparty=seller");
  }
}
