package org.example.forward;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.contract.testing.HarnessCall;
import org.wuhollow.grain.GrainContract;

class ForwardContractTest {
  private final ContractHarness forward = new ContractHarness(new ForwardContract());
  private final ContractHarness grain = forward.addContract(new GrainContract());
  private final Caller seller = forward.addOrganization("seller", "trader");
  private final Caller buyer = forward.addOrganization("buyer", "trader");
  private final Caller elevator = forward.addOrganization("elevator", "warehouse");
  private final Caller bank = forward.addOrganization("bank", "bank");

  @BeforeEach
  void agreeOnAForward() {
    grain.invoke(elevator, "register_site", "site=ames", "location=Ames", "license=1");
    for (String commodity : new String[] {"1 corn", "2 oats"}) {
      grain.invoke(
          elevator,
          "issue_receipt",
          "site=ames",
          "ticket=T" + commodity.charAt(0),
          "serial=" + commodity.charAt(0),
          "owner=seller",
          "commodity=" + commodity.substring(2),
          "grade=2",
          "gross=56000");
    }
    grain.invoke(bank, "open_account", "owner=seller", "account=main");
    grain.invoke(bank, "open_account", "owner=buyer", "account=main");
    grain.invoke(bank, "deposit_cash", "owner=buyer", "account=main", "amount=5000");
    forward.invoke(
        seller,
        "offer_forward",
        "buyer=buyer",
        "id=f1",
        "warehouse=elevator",
        "site=ames",
        "commodity=corn",
        "grade=2",
        "quantity=56000",
        "unit=lb",
        "price=4500.25",
        "deliver_by=2030-06-01T00:00:00Z");
    forward.invoke(buyer, "accept_forward", "seller=seller", "id=f1", "price=4500.25");
  }

  @Test
  void deliversAReceiptAgainstThePrice() {
    deliverReceipt("1", "4500.25");

    assertThat(payForward("4500.25").requiredEndorsers())
        .containsExactly("bank", "buyer", "elevator", "seller");
    assertThat(grain.query(buyer, "get_receipt", "warehouse=elevator", "serial=1"))
        .contains("\"holder\":\"buyer\"");
    assertThat(grain.query(seller, "get_account", "bank=bank", "owner=seller", "account=main"))
        .contains("4500.25");
    assertThat(forward.query(buyer, "get_forward", "seller=seller", "buyer=buyer", "id=f1"))
        .contains("\"status\":\"settled\"", "\"price\":\"4500.25\"");
    assertThat(forward.query(bank, "get_forward", "seller=seller", "buyer=buyer", "id=f1"))
        .contains("\"price\":null");
  }

  @Test
  void refusesAnotherPriceOtherGoodsAndALateDelivery() {
    assertThatThrownBy(() -> deliverReceipt("1", "4600"))
        .hasMessage("price is not that of the forward");
    assertThatThrownBy(() -> deliverReceipt("2", "4500.25"))
        .hasMessage("receipt 2 is not for the goods of the forward");
    forward.setTime(Instant.parse("2030-06-02T00:00:00Z"));
    assertThatThrownBy(() -> deliverReceipt("1", "4500.25")).hasMessageContaining("was due by");
  }

  @Test
  void buyerCannotSettleByPayingItself() {
    deliverReceipt("1", "4500.25");
    grain.invoke(bank, "open_account", "owner=buyer", "customer=C1", "account=main");
    grain.invoke(
        seller, "transfer_receipt", "warehouse=elevator", "serial=1", "to=buyer", "to_customer=C1");
    grain.invoke(
        buyer,
        "offer_trade",
        "warehouse=elevator",
        "serial=1",
        "customer=C1",
        "buyer=buyer",
        "bank=bank",
        "account=main",
        "currency=USD",
        "price=4500.25");

    assertThatThrownBy(() -> payForward("4500.25"))
        .hasMessage("seller does not itself hold receipt 1");
  }

  @Test
  void showsThatTheSellerHasCancelledItsOffer() {
    deliverReceipt("1", "4500.25");
    assertThat(forward.query(buyer, "get_forward", "seller=seller", "buyer=buyer", "id=f1"))
        .contains("\"is_offered\":true");

    grain.invoke(seller, "cancel_offer", "warehouse=elevator", "serial=1");

    assertThat(forward.query(buyer, "get_forward", "seller=seller", "buyer=buyer", "id=f1"))
        .contains("\"is_offered\":false");
  }

  @Test
  void spendsNothingWithoutAPermit() {
    deliverReceipt("1", "4500.25");

    assertThatThrownBy(() -> forward.invoke(buyer, "pay_forward", "seller=seller", "id=f1"))
        .hasMessageStartingWith(
            "forward needs a permit to act for the caller in grain.settle_trade warehouse=elevator serial=1");
  }

  private void deliverReceipt(String serial, String price) {
    forward.invokeAll(
        seller,
        HarnessCall.of("forward", "deliver_forward", "buyer=buyer", "id=f1", "serial=" + serial),
        HarnessCall.ofPermit(
            "grain",
            "offer_trade",
            "warehouse=*",
            "serial=" + serial,
            "buyer=buyer",
            "bank=bank",
            "account=main",
            "currency=USD",
            "price=" + price));
  }

  private ContractHarness.Outcome payForward(String price) {
    return forward.invokeAll(
        buyer,
        HarnessCall.of("forward", "pay_forward", "seller=seller", "id=f1"),
        HarnessCall.ofPermit(
            "grain",
            "settle_trade",
            "warehouse=elevator",
            "serial=*",
            "site=*",
            "commodity=corn",
            "grade=*",
            "quantity=56000",
            "unit=lb",
            "currency=USD",
            "account=main",
            "price=" + price));
  }
}
