package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.testsupport.ExpectedFailure;

class FormerMemberTest extends GrainTestBase {
  private static final String SHIP_LOT =
      "ship_lot shipper=barge shipment=B1 destination=port destination_site=gulf" + RECEIPT;

  @Test
  void recordsStayReadable() {
    List<String> reports =
        List.of(
            "accounts",
            "search text=T1",
            "search text=1",
            "receipt" + RECEIPT,
            "provenance" + RECEIPT,
            "holdings warehouse=elevator",
            "loans bank=bank",
            "daily_position warehouse=elevator");
    List<String> queries =
        List.of(
            "get_receipt" + RECEIPT,
            "list_sites warehouse=1",
            "get_account bank=bank owner=buyer account=main");
    Supplier<List<String>> readAnswers =
        () ->
            Stream.concat(
                    reports.stream().map(call -> runReport(buyer, call)),
                    queries.stream().map(this::query))
                .toList();
    List<String> expected = readAnswers.get();

    harness.removeOrganization(elevator);
    harness.removeOrganization(bank);

    assertThat(readAnswers.get()).isEqualTo(expected);
  }

  @Test
  void reusedNameMeansTheMemberAndTheFormerMemberAppearsByItsId() {
    harness.removeOrganization(elevator);
    harness.addOrganization("elevator", Roles.WAREHOUSE);

    assertThatThrownBy(() -> query("get_receipt" + RECEIPT)).hasMessageContaining("does not exist");
    assertFields("get_receipt warehouse=1 serial=1", "warehouse=1", "holder=seller");
  }

  @Test
  void shipmentToAFormerMemberIsNotAccepted() {
    invoke(seller, SHIP_LOT);
    harness.removeOrganization(port);

    assertRejected(barge, "accept_shipment shipment=B1", "no longer a warehouse");
    invoke(seller, "cancel_shipment shipper=barge shipment=B1");
  }

  @Test
  void holderDivertsABillOfLadingOnlyAfterItsDestinationHasLeft() {
    String diversion =
        "divert_shipment shipper=barge shipment=B1 destination=elevator destination_site=";
    invoke(seller, SHIP_LOT);
    invoke(barge, "accept_shipment shipment=B1");
    assertRejected(seller, diversion + "ames", "can still take its delivery");
    harness.removeOrganization(port);

    assertRejected(buyer, diversion + "ames", "is held by seller");
    assertRejected(seller, diversion + "unknown", "does not exist");
    assertThat(invoke(seller, diversion + "ames")).containsExactly("barge", "seller");
    invoke(elevator, "deliver_shipment shipper=barge shipment=B1 ticket=T2 serial=2 gross=5000bu");
    assertFields("get_receipt warehouse=elevator serial=2", "holder=seller", "status=live");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void frozenReceiptDoesNotFreezeTheOtherCollateral(boolean isEnforced) {
    invoke(
        port,
        "issue_receipt site=gulf owner=seller grade=2 ticket=P1 serial=1 commodity=corn gross=9");
    invoke(
        seller,
        "request_loan bank=bank loan=L1 receipts=port/1,elevator/1 principal=9 account=main maturity=2030-06-01T00:00:00Z");
    invoke(bank, "open_loan borrower=seller loan=L1 bank_account=main");
    harness.removeOrganization(port);
    harness.setTime(LoanTestBase.GRACE_END);

    invoke(
        isEnforced ? bank : seller,
        isEnforced ? "enforce_loan loan=L1" : "repay_loan bank=bank loan=L1");

    assertFields(
        "get_receipt" + RECEIPT, "status=live", isEnforced ? "holder=bank" : "holder=seller");
    assertRejected(seller, "repay_loan bank=bank loan=L1", "must be open");
  }

  private void presentReceipt() {
    invoke(
        buyer,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 commodity=corn quantity=5000bu account=main expires=2030-06-01T00:00:00Z");
    invoke(bank, "open_credit applicant=buyer beneficiary=seller credit=C1");
    invoke(seller, "present_documents bank=bank credit=C1 account=main" + RECEIPT);
  }

  @Test
  void refusalOfAFrozenTitleReopensTheCredit() {
    presentReceipt();
    invoke(
        port,
        "issue_receipt site=gulf owner=seller grade=2 ticket=P1 serial=1 commodity=corn gross=5000bu");
    harness.removeOrganization(elevator);

    assertRejected(bank, "decide_credit credit=C1 decision=honor", "does not have the role");
    invoke(bank, "decide_credit credit=C1 decision=refuse discrepancies=issuer");
    invoke(seller, "present_documents bank=bank credit=C1 account=main warehouse=port serial=1");
    invoke(bank, "decide_credit credit=C1 decision=honor presentation=2");

    assertFields("get_receipt warehouse=port serial=1", "holder=buyer");
  }

  @Test
  void expiredCreditWithAFrozenTitleCanBeClosed() {
    presentReceipt();
    harness.removeOrganization(elevator);
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));

    invoke(seller, "reclaim_documents bank=bank credit=C1");
    invoke(bank, "close_credit credit=C1");

    assertFields("get_credit bank=bank credit=C1", "status=closed");
  }

  @Test
  void creditCanBeClosedAfterItsBeneficiaryHasLeft() {
    presentReceipt();
    harness.removeOrganization(seller);
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));

    invoke(bank, "decide_credit credit=C1 decision=refuse discrepancies=beneficiary");
    invoke(bank, "close_credit credit=C1");

    assertFields("get_credit bank=bank credit=C1", "status=closed");
  }

  @Test
  void beneficiaryReclaimsItsTitleAfterTheApplicantHasLeft() {
    presentReceipt();
    harness.removeOrganization(buyer);
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));

    invoke(seller, "reclaim_documents bank=bank credit=C1");

    assertFields("get_receipt" + RECEIPT, "status=live");
  }

  @Test
  void transactionCannotNameAFormerMember() {
    harness.removeOrganization(buyer);

    assertRejected(
        seller,
        "offer_trade buyer=buyer price=1 bank=bank account=main" + RECEIPT,
        "an organization of the network");
  }

  @Test
  @ExpectedFailure("the records that an expelled member guards stay frozen")
  void cashAtAFormerBankCanStillBePaid() {
    harness.removeOrganization(bank);

    assertThatCode(
            () ->
                invoke(
                    buyer, "transfer_cash bank=4 account=main to=seller to_account=main amount=1"))
        .doesNotThrowAnyException();
  }
}
