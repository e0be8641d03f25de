package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.Receipt;

class CorrectionOperationsTest extends GrainTestBase {
  private static final String REQUEST = "request_correction correction=K1 serial=1 reason=typo";
  private static final String APPROVE = "approve_correction warehouse=elevator correction=K1";

  @Test
  void reissuesAReceiptWithTheHoldersConsent() {
    assertRejected(elevator, REQUEST + " quantity=600", "argument new_serial is required");
    invoke(elevator, REQUEST + " new_serial=2 quantity=600 commodity=wheat new_holder=buyer");
    assertFields("get_receipt" + RECEIPT, "status=live");
    assertRejected(buyer, APPROVE, "does not exist");
    assertThat(invoke(seller, APPROVE)).containsExactly("buyer", "elevator", "seller");
    assertFields("get_receipt" + RECEIPT, "status=voided", "note=typo");
    assertThat(runReport(seller, "successors" + RECEIPT))
        .contains(formatFields("serial=2", "holder=buyer", "bushels=10.00"));
    assertCornStock("0.000");
    assertThat(runReport(elevator, "daily_position"))
        .contains(formatFields("corrected=-280000.000", "corrected=600.000"));
    assertRejected(seller, APPROVE, "is approved");
  }

  @Test
  void correctionAppliesOnlyToTheReceiptAsItWas() {
    invoke(elevator, REQUEST + " new_serial=2 grade=3");
    invoke(seller, "redeem_receipt quantity=1" + RECEIPT);
    assertRejected(seller, APPROVE, "partly redeemed since the request");
    invoke(elevator, "cancel_correction warehouse=elevator holder=seller correction=K1");
    assertRejected(seller, APPROVE, "is cancelled");
    assertThat(runReport(seller, "corrections status=cancelled"))
        .contains(formatFields("correction=K1", "grade=3"));
  }

  @Test
  void reversalsTakeBackAtMostTheDepositThatTheyName() {
    commit(bank, "deposit_cash owner=seller account=main amount=100");
    String id =
        harness.listEntries().stream()
            .map(StateEntry::key)
            .filter(key -> key.startsWith("deposit/4/2/"))
            .findFirst()
            .orElseThrow()
            .substring("deposit/4/2/USD/main/".length());
    invoke(bank, "deposit_cash owner=seller account=main amount=5000");
    String request = "request_reversal account=main reason=typo deposit=" + id;

    assertRejected(
        bank,
        request + " owner=seller reversal=R0 amount=1000",
        "exceeds the 100.00 USD that remain");
    assertRejected(
        bank, request + " owner=buyer reversal=R0 amount=1", "is no recorded deposit into");
    invoke(bank, request + " owner=seller reversal=R1 amount=60");
    invoke(bank, request + " owner=seller reversal=R2 amount=40.01");
    invoke(bank, request + " owner=seller reversal=R3 amount=40");
    invoke(seller, "approve_reversal bank=bank reversal=R1");
    assertRejected(
        seller, "approve_reversal bank=bank reversal=R2", "exceeds the 40.00 USD that remain");
    invoke(seller, "approve_reversal bank=bank reversal=R3");
    assertCash("seller", "5000.00");
  }

  @Test
  void buyerMustAcknowledgeACorrectionAlsoIfTheHolderDeclinedIt() {
    String settle = "settle_trade account=main price=100" + RECEIPT + GOODS;
    invoke(
        elevator,
        "request_correction correction=K1 serial=1 reason=typo new_serial=9 quantity=5000");
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=100" + RECEIPT);

    assertFields("get_receipt" + RECEIPT, "correction=K1");
    assertRejected(buyer, settle, "asked to substitute 5000.000 of corn");
    assertRejected(
        elevator,
        "request_correction correction=K2 serial=1 reason=typo",
        "has the pending correction K1");
    invoke(seller, "cancel_correction warehouse=elevator holder=seller correction=K1");
    assertRejected(buyer, settle + " despite_correction=K2", "correction=K1");
    assertRejected(seller, "split_receipt quantities=1" + RECEIPT, "cannot be split until");
    assertRejected(seller, "pledge_receipt bank=bank" + RECEIPT, "cannot be pledged until");
    invoke(buyer, settle + " despite_correction=K1");
    assertFields("get_receipt" + RECEIPT, "holder=buyer", "correction=K1");

    invoke(elevator, "cancel_correction warehouse=elevator holder=seller correction=K1");
    assertThat(query("get_receipt" + RECEIPT)).doesNotContain("correction");
    invoke(buyer, "split_receipt quantities=1" + RECEIPT);
  }

  @Test
  void reversesADepositOnceWithTheOwnersConsent() {
    String approve = "approve_reversal bank=bank reversal=R1";
    invoke(
        bank, "request_reversal reversal=R1 owner=buyer account=main amount=1000 reason=duplicate");
    assertCash("buyer", "30000.00");
    assertRejected(bank, approve, "does not exist");
    assertThat(runReport(buyer, "reversals status=requested"))
        .contains(formatFields("amount=1000.00", "reason=duplicate"));
    invoke(buyer, approve);
    assertRejected(buyer, approve, "is approved");
    assertRejected(bank, "cancel_reversal bank=bank owner=buyer reversal=R1", "is approved");
    assertCash("buyer", "29000.00");
  }

  @Test
  void rejectionOfACorrectionStatesTheRealStock() {
    invoke(elevator, "adjust_stock site=ames commodity=corn measured=600 reason=count");
    invoke(elevator, REQUEST + " new_serial=2 quantity=600");

    assertRejected(
        seller, APPROVE, "has 600.000 lb of corn in stock, which cannot change by -279400.000");
  }

  @ParameterizedTest
  @ValueSource(strings = {"K1", "K2"})
  void requestSupersedesThatToAnEarlierHolderWithoutItsEndorsement(String name) {
    invoke(elevator, REQUEST);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);

    assertThat(invoke(elevator, "request_correction serial=1 reason=typo correction=" + name))
        .containsExactly("buyer", "elevator");

    assertFields("get_receipt" + RECEIPT, "correction=" + name);
    assertThat(runReport(seller, "corrections")).contains("\"superseded\":true");
    assertThat(runReport(buyer, "corrections")).doesNotContain("superseded");
    invoke(buyer, "transfer_receipt to=seller" + RECEIPT);
    assertRejected(seller, APPROVE, "is marked with correction " + name + " for buyer");
    assertThat(runReport(seller, "pending_actions")).doesNotContain("approve_correction");
  }

  @ParameterizedTest
  @ValueSource(strings = {"K1", "K2"})
  void supersededRequestDoesNotReturnAfterTheMarkIsRemoved(String name) {
    invoke(elevator, REQUEST);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(elevator, "request_correction serial=1 reason=typo correction=" + name);

    assertThat(
            invoke(
                elevator, "cancel_correction warehouse=elevator holder=buyer correction=" + name))
        .containsExactly("buyer", "elevator");

    assertThat(query("get_receipt" + RECEIPT)).doesNotContain("correction");
    invoke(buyer, "transfer_receipt to=seller" + RECEIPT);
    assertRejected(seller, APPROVE, "is superseded");
  }

  @Test
  void requestIsApprovedAfterItsReceiptHasReturned() {
    invoke(elevator, REQUEST);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(buyer, "transfer_receipt to=seller" + RECEIPT);

    assertRejected(
        elevator, REQUEST + " correction=K2", "has the pending correction K1 for seller");
    invoke(seller, APPROVE);

    assertFields("get_receipt" + RECEIPT, "status=voided");
  }

  /** Contract version 4 stored no holder with the mark, and earlier ones no mark. */
  @ParameterizedTest
  @ValueSource(strings = {"K1", ""})
  void requestOfAnEarlierVersionIsApproved(String mark) {
    invoke(elevator, REQUEST);
    forgeMarkWithoutHolder(mark, seller);

    invoke(seller, APPROVE);

    assertFields("get_receipt" + RECEIPT, "status=voided");
  }

  @Test
  void markOfVersionFourBelongsToThePendingRequestOfThePresentHolder() {
    String cancel = "cancel_correction warehouse=elevator correction=K1 holder=";
    invoke(elevator, REQUEST);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(elevator, REQUEST);
    forgeMarkWithoutHolder("K1", buyer);

    assertRejected(elevator, REQUEST + " correction=K2", "has the pending correction K1 for buyer");
    invoke(elevator, cancel + "seller");
    assertFields("get_receipt" + RECEIPT, "correction=K1");
    invoke(elevator, cancel + "buyer");
    assertThat(query("get_receipt" + RECEIPT)).doesNotContain("correction");
  }

  private void forgeMarkWithoutHolder(String name, Caller holder) {
    Receipt receipt = Receipt.decode(harness.findEntry(RECEIPT_KEY).orElseThrow().value());
    forgeRecord(RECEIPT_KEY, receipt.withCorrection(name, 0).encode(), holder.organization().id());
  }

  @Test
  void requestToAFormerMemberBlocksNoOther() {
    invoke(elevator, REQUEST);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    harness.removeOrganization(seller);

    invoke(elevator, "request_correction correction=K2 serial=1 reason=typo");

    assertFields("get_receipt" + RECEIPT, "correction=K2");
  }

  /** Contract version 4 accepted a second request after a transfer. */
  @Test
  void onlyTheMarkedCorrectionCanBeApproved() {
    invoke(elevator, REQUEST + " new_serial=2");
    forgeMarkWithoutHolder("K2", seller);

    assertRejected(seller, APPROVE, "is marked with correction K2, not with K1");
    assertThat(runReport(seller, "pending_actions")).doesNotContain("approve_correction");
  }

  @Test
  void cancellationKeepsTheMarkOfAnotherHoldersRequestOfThatName() {
    String cancel = "cancel_correction warehouse=elevator holder=seller correction=K1";
    invoke(elevator, REQUEST);
    invoke(seller, cancel);
    invoke(seller, "transfer_receipt to=buyer" + RECEIPT);
    invoke(elevator, REQUEST);

    assertRejected(elevator, cancel, "is cancelled");

    assertFields("get_receipt" + RECEIPT, "correction=K1");
  }

  @Test
  void changeOfTheMarkRemovesTheOffer() {
    String offer = "offer_trade buyer=buyer bank=bank account=main price=100" + RECEIPT;
    invoke(seller, offer);
    invoke(elevator, REQUEST);
    assertThat(query("get_receipt" + RECEIPT)).doesNotContain("buyer");

    invoke(seller, offer);
    invoke(elevator, "cancel_correction warehouse=elevator holder=seller correction=K1");
    assertThat(query("get_receipt" + RECEIPT)).doesNotContain("buyer");
  }

  @Test
  void shipmentOfAMarkedReceiptCannotBeRequested() {
    invoke(elevator, REQUEST);

    assertRejected(
        seller,
        "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1" + RECEIPT,
        "cannot be shipped until");
  }
}
