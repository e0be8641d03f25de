package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;

/** Customer A of seller holds the receipts 2 and 3, and B holds 4. Each has 1,000 at bank. */
class CustomerTest extends LoanTestBase {
  private static final String SECOND = " warehouse=elevator serial=2";

  @BeforeEach
  void createCustomers() {
    for (int serial = 2; serial <= 4; serial++) {
      invoke(
          elevator,
          "issue_receipt site=ames owner=seller grade=2 commodity=corn gross=280000 ticket=T"
              + serial
              + " serial="
              + serial
              + " customer="
              + (serial == 4 ? "B" : "A"));
    }
    for (String customer : List.of("A", "B")) {
      invoke(bank, "open_account owner=seller account=main customer=" + customer);
      invoke(bank, "deposit_cash owner=seller account=main amount=1000 customer=" + customer);
    }
  }

  @Test
  void callForAnotherCustomerChangesNoTitle() {
    for (String command :
        List.of(
            "redeem_receipt",
            "transfer_receipt to=buyer",
            "split_receipt quantities=1",
            "pledge_receipt bank=bank",
            "offer_trade buyer=buyer price=1 bank=bank account=main",
            "ship_lot shipper=barge shipment=S1 destination=port destination_site=gulf")) {
      assertRejected(seller, command + SECOND, "is held by customer A of seller, not by seller");
      assertRejected(seller, command + SECOND + " customer=B", "not by customer B of seller");
    }
    assertRejected(
        seller,
        "merge_receipts warehouse=elevator serials=2,4 customer=A",
        "is held by customer B");
    assertRejected(
        seller, "merge_receipts warehouse=elevator serials=1,2", "is held by customer A");
    assertRejected(
        seller,
        REQUEST.replace("elevator/1", "elevator/2,elevator/4") + " customer=A",
        "is held by customer B");
    assertRejected(seller, "redeem_receipt customer=a/b" + SECOND, "argument customer");
  }

  @Test
  void customerFollowsTheTitleThroughMergeSplitPledgeAndShipment() {
    assertFields("get_lot warehouse=elevator ticket=T2", "owner=seller", "customer=A");
    invoke(
        seller, "merge_receipts warehouse=elevator serials=2,3 new_serial=100000000001 customer=A");
    invoke(
        seller,
        "split_receipt warehouse=elevator serial=100000000001 quantities=2000 new_serials=100000000002,100000000003 customer=A");
    String child = " warehouse=elevator serial=100000000002";
    invoke(seller, "pledge_receipt bank=bank customer=A" + child);
    invoke(bank, "release_pledge" + child);
    invoke(
        seller,
        "ship_lot shipper=barge shipment=S1 destination=port destination_site=gulf customer=A"
            + child);
    assertRejected(seller, "cancel_shipment shipper=barge shipment=S1", "is held by customer A");
    invoke(barge, "accept_shipment shipment=S1");
    assertFields("get_shipment shipper=barge shipment=S1", "customer=A", "status=live");
    invoke(port, "deliver_shipment shipper=barge shipment=S1 ticket=P1 serial=1 gross=907");

    assertFields("get_receipt warehouse=port serial=1", "holder=seller", "customer=A");
  }

  @Test
  void transferNamesTheNewCustomerOrDropsIt() {
    assertRejected(
        seller, "transfer_receipt to=seller customer=A to_customer=A" + SECOND, "another customer");
    invoke(seller, "transfer_receipt to=seller customer=A to_customer=B" + SECOND);
    assertFields("get_receipt" + SECOND, "customer=B");
    invoke(seller, "transfer_receipt to=buyer customer=B" + SECOND);
    assertThat(query("get_receipt" + SECOND)).doesNotContain("customer");
  }

  @Test
  void saleBetweenTwoCustomersOfOneMemberUsesTheirAccounts() {
    invoke(
        seller,
        "offer_trade buyer=seller buyer_customer=B price=300 bank=bank account=main customer=A"
            + SECOND);
    String settle = "settle_trade price=300 account=main" + SECOND + GOODS;
    assertRejected(seller, settle, "has no open offer to seller");

    invoke(seller, settle + " customer=B");

    assertFields("get_receipt" + SECOND, "holder=seller", "customer=B");
    assertCash("seller customer=A", "1300.00");
    assertCash("seller customer=B", "700.00");
    assertCash("seller", "0.00");
  }

  @Test
  void accountsOfCustomersAreApart() {
    assertRejected(seller, "withdraw_cash bank=bank account=main amount=1", "insufficient funds");
    assertRejected(
        seller,
        "withdraw_cash bank=bank account=main amount=1 customer=C",
        "of customer C of seller at bank does not exist");
    invoke(
        seller,
        "transfer_cash bank=bank account=main customer=A to=seller to_account=main amount=10");
    invoke(bank, "freeze_account owner=seller account=main customer=A");
    invoke(seller, "withdraw_cash bank=bank account=main amount=1 customer=B");
    invoke(seller, "request_withdrawal bank=bank account=main withdrawal=W1 amount=2 customer=B");
    assertRejected(
        seller, "cancel_withdrawal bank=bank withdrawal=W1 customer=A", "is for customer B");
    invoke(bank, "confirm_withdrawal owner=seller withdrawal=W1");
    invoke(
        bank,
        "request_reversal reversal=R1 owner=seller customer=B account=main amount=4 reason=typo");
    assertRejected(seller, "approve_reversal bank=bank reversal=R1", "is for customer B");
    assertRejected(
        seller, "cancel_reversal bank=bank owner=seller reversal=R1", "is for customer B");
    invoke(seller, "approve_reversal bank=bank reversal=R1 customer=B");

    assertCash("seller customer=B", "993.00");
    assertThat(query(seller, "list_accounts bank=bank owner=seller"))
        .contains("10.00")
        .doesNotContain("customer");
    assertThat(query(seller, "list_accounts bank=bank owner=seller customer=A"))
        .contains("990.00", "frozen")
        .doesNotContain("993");
  }

  @Test
  void loanPaysItsCustomerAndReturnsTheCollateralToIt() {
    invoke(seller, REQUEST.replace("elevator/1", "elevator/2") + " customer=A");
    invoke(bank, OPEN);
    assertCash("seller customer=A", "1900.00");
    assertRejected(
        seller, REPAY + " customer=B", "is for customer A of seller, not for customer B");
    assertRejected(
        seller,
        "request_collateral_change bank=bank loan=L1 receipts=elevator/4 customer=A",
        "is held by customer B");

    invoke(seller, REPAY + " customer=A");

    assertCash("seller customer=A", "900.00");
    assertFields("get_receipt" + SECOND, "status=live", "customer=A");
  }

  @Test
  void loanTakesNoReceiptThatMovedToAnotherCustomerSinceTheRequest() {
    invoke(seller, REQUEST.replace("elevator/1", "elevator/2") + " customer=A");
    invoke(seller, "transfer_receipt to=seller customer=A to_customer=B" + SECOND);

    assertRejected(bank, OPEN, "is held by customer B");
  }

  @Test
  void enforcementDropsTheCustomer() {
    invoke(seller, REQUEST.replace("elevator/1", "elevator/2") + " customer=A");
    invoke(bank, OPEN);
    harness.setTime(GRACE_END);

    invoke(bank, ENFORCE);

    assertThat(query("get_receipt" + SECOND))
        .contains("\"holder\":\"bank\"")
        .doesNotContain("customer");
  }

  @Test
  void creditSwapsTitleAndCashBetweenItsCustomers() {
    invoke(
        seller,
        "request_credit bank=bank credit=C1 customer=B beneficiary=seller beneficiary_customer=A amount=500 commodity=corn quantity=280000 account=main expires="
            + MATURITY);
    invoke(bank, "open_credit applicant=seller beneficiary=seller credit=C1");
    String present = "present_documents bank=bank credit=C1 account=main";
    assertRejected(seller, present + RECEIPT, "is customer A of seller");
    invoke(seller, present + SECOND + " customer=A");
    invoke(bank, "decide_credit credit=C1 decision=refuse discrepancies=late");
    invoke(seller, present + SECOND + " customer=A");

    invoke(bank, "decide_credit credit=C1 decision=honor presentation=2");

    assertFields("get_receipt" + SECOND, "customer=B", "status=live");
    assertCash("seller customer=A", "1500.00");
    assertCash("seller customer=B", "500.00");
  }

  @Test
  void transferEmitsTheFormerCustomerOnly() {
    assertThat(listEmittedCustomers(seller, "transfer_receipt to=buyer customer=A" + SECOND))
        .containsExactly("\"seller/A\"");
    assertThat(listEmittedCustomers(seller, "transfer_receipt to=buyer" + RECEIPT)).isEmpty();
  }

  @Test
  void loanStepsThatKeepTheTermsEmitTheCustomer() {
    invoke(seller, REQUEST.replace("elevator/1", "elevator/2") + " customer=A");
    invoke(bank, OPEN);

    assertThat(listEmittedCustomers(seller, DISPUTE + " customer=A"))
        .containsExactly("\"seller/A\"");
    assertThat(listEmittedCustomers(port, DECIDE + "bar")).containsExactly("\"seller/A\"");
    harness.setTime(DISPUTE_END);
    assertThat(listEmittedCustomers(bank, ENFORCE)).containsExactly("\"seller/A\"");
  }

  @Test
  void creditStepsThatKeepTheTermsEmitBothCustomers() {
    invoke(
        seller,
        "request_credit bank=bank credit=C1 customer=B beneficiary=seller beneficiary_customer=A amount=500 commodity=corn quantity=280000 account=main expires="
            + MATURITY);
    invoke(bank, "open_credit applicant=seller beneficiary=seller credit=C1");
    String present = "present_documents bank=bank credit=C1 account=main customer=A" + SECOND;
    List<String> expected = List.of("\"seller/B\"", "\"seller/A\"");

    assertThat(listEmittedCustomers(seller, present)).isEqualTo(expected);
    assertThat(
            listEmittedCustomers(
                bank, "decide_credit credit=C1 decision=refuse discrepancies=late"))
        .isEqualTo(expected);
    invoke(seller, present);
    harness.setTime(MATURITY);
    assertThat(listEmittedCustomers(seller, "reclaim_documents bank=bank credit=C1 customer=A"))
        .isEqualTo(expected);
    assertThat(listEmittedCustomers(bank, "close_credit credit=C1")).isEqualTo(expected);
  }

  private List<String> listEmittedCustomers(Caller caller, String command) {
    return commit(caller, command).result().events().stream()
        .filter(event -> event.name().equals("customer"))
        .map(event -> new String(event.payload(), UTF_8))
        .toList();
  }

  @Test
  void correctionKeepsTheCustomerUnlessItNamesAnother() {
    invoke(elevator, "request_correction correction=K1 serial=2 new_serial=5 grade=1 reason=grade");
    assertRejected(
        seller,
        "approve_correction warehouse=elevator correction=K1 customer=B",
        "is for customer A");
    invoke(seller, "approve_correction warehouse=elevator correction=K1 customer=A");
    assertFields("get_receipt warehouse=elevator serial=5", "customer=A");

    invoke(
        elevator,
        "request_correction correction=K2 serial=5 new_serial=6 new_customer=B reason=farmer");
    invoke(seller, "approve_correction warehouse=elevator correction=K2 customer=A");
    assertFields("get_receipt warehouse=elevator serial=6", "customer=B");

    invoke(
        elevator,
        "request_correction correction=K3 serial=6 new_serial=7 new_holder=buyer reason=holder");
    invoke(seller, "approve_correction warehouse=elevator correction=K3 customer=B");
    assertThat(query("get_receipt warehouse=elevator serial=7")).doesNotContain("customer");
  }
}
