package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.testing.HarnessCall;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.SecretMoney;
import org.wuhollow.grain.model.Withdrawal;

/** An identity of seller that is confined to customer A. Every other amount has the digits 777. */
class ConfinementTest extends LoanTestBase {
  private static final String OWN = " warehouse=elevator serial=2";
  private static final String OTHER = " warehouse=elevator serial=3";

  private final Caller farmer = confineCaller(seller, "A");

  @BeforeEach
  void createCustomers() {
    String issue = "issue_receipt site=ames owner=seller grade=2 commodity=corn gross=280000";
    invoke(elevator, issue + " ticket=T2 serial=2 customer=A");
    invoke(elevator, issue + " ticket=T3 serial=3 customer=B");
    for (String owner :
        List.of("seller customer=A", "seller customer=B", "buyer customer=A", "bank customer=A")) {
      invoke(bank, "open_account account=main owner=" + owner);
    }
    invoke(bank, "deposit_cash owner=seller account=main amount=500 customer=A");
    invoke(bank, "deposit_cash owner=seller account=main amount=777 customer=B");
    invoke(bank, "deposit_cash owner=seller account=main amount=777");
  }

  @Test
  void actsForItsCustomerByDefaultAndForNoOther() {
    invoke(farmer, "withdraw_cash bank=bank account=main amount=1");
    invoke(farmer, "redeem_receipt quantity=1" + OWN);

    assertCash("seller customer=A", "499.00");
    assertRejected(farmer, "redeem_receipt" + RECEIPT, "is held by seller, not by customer A");
    assertRejected(farmer, "redeem_receipt" + OTHER, "is held by customer B");
    assertRejected(farmer, "redeem_receipt customer=B" + OTHER, "can act only for customer A");
    assertRejected(confineCaller(seller, ""), "redeem_receipt" + RECEIPT, "can act only for");
  }

  @Test
  void callsOnlyFunctionsThatActForOneCustomer() {
    Caller teller =
        new Caller(bank.organization(), "teller", Set.of("bank", "trader", "customer:A"));
    for (ContractFunction function : new GrainContract().getDescriptor().functions()) {
      if (function.isQuery()) {
        continue;
      }
      if (!function.allowsConfined()) {
        assertRejected(teller, function.name(), "is confined to customer A");
        continue;
      }
      assertThat(function.parameterNames()).as(function.name()).contains("customer");
    }
  }

  @Test
  void cannotActAsTheIssuerThatItsMemberIs() {
    invoke(
        elevator,
        "issue_receipt site=ames owner=elevator customer=A grade=2 commodity=corn gross=1 ticket=T4 serial=4");
    invoke(elevator, "request_correction correction=K1 serial=4 reason=typo");
    invoke(elevator, "request_correction correction=K2 serial=1 reason=typo");
    var customer = new Caller(elevator.organization(), "farmer", Set.of("warehouse", "customer:A"));

    assertRejected(
        customer,
        "cancel_correction warehouse=elevator holder=seller correction=K2",
        "does not have the role");
    invoke(customer, "cancel_correction warehouse=elevator holder=elevator correction=K1");

    assertFields("get_receipt warehouse=elevator serial=4", "correction=K1");
  }

  @Test
  void readsOnlyTheAmountsOfItsCustomer() {
    String offer = "offer_trade buyer=buyer bank=bank account=main";
    invoke(seller, offer + " price=777" + RECEIPT);
    invoke(seller, offer + " price=777 buyer_customer=A customer=B" + OTHER);
    invoke(farmer, offer + " price=55" + OWN);
    invoke(seller, REQUEST.replace("900", "777"));
    invoke(seller, "request_withdrawal bank=bank account=main withdrawal=W1 amount=777 customer=B");
    invoke(
        buyer,
        "request_credit bank=bank credit=C1 customer=A beneficiary=seller amount=777 commodity=corn quantity=1 account=main expires="
            + MATURITY);

    assertFields(
        farmer, "get_account bank=bank owner=seller customer=A account=main", "balance=500.00");
    assertFields(farmer, "get_receipt" + OWN, "price=55.00");
    for (String command :
        List.of(
            "get_account bank=bank owner=seller account=main",
            "list_accounts bank=bank owner=seller customer=B",
            "list_receipts warehouse=elevator",
            GET,
            "list_credits bank=bank",
            "get_withdrawal bank=bank owner=seller withdrawal=W1")) {
      assertThat(query(seller, command)).contains("777");
      assertThat(query(farmer, command)).contains("null").doesNotContain("777");
    }
  }

  @Test
  void rejectionsQuoteOnlyTheAmountsOfItsCustomer() {
    assertRejected(
        farmer, "withdraw_cash bank=bank account=main amount=501", "it holds 500.00 USD");
    invoke(
        seller,
        "offer_trade buyer=seller buyer_customer=B price=777 bank=bank account=main" + RECEIPT);
    assertRejected(
        farmer,
        "settle_trade price=1 account=main" + RECEIPT + GOODS,
        "has no open offer to customer A");

    invoke(otherBank, "open_account owner=seller account=main");
    invoke(otherBank, "open_account owner=bank account=nostro");
    invoke(otherBank, "deposit_cash owner=bank account=nostro amount=777");
    invoke(bank, "set_correspondent bank=other-bank account=nostro bank_account=main limit=9000");
    invoke(bank, "deposit_cash owner=bank customer=A account=main amount=1000");
    String pay =
        "transfer_cash bank=bank account=main to=seller to_account=main to_bank=other-bank amount=800";
    assertRejected(bank, pay + " customer=A", "777");
    assertThat(catchThrowable(() -> invoke(confineCaller(bank, "A"), pay)))
        .hasMessageContaining("insufficient funds in account nostro")
        .hasMessageNotContaining("777");
  }

  @Test
  void atomicPaymentsOfABanksCustomerShareEachCorrespondentsLimit() {
    Caller thirdBank = harness.addOrganization("third-bank", Roles.BANK);
    for (Caller payeeBank : List.of(otherBank, thirdBank)) {
      invoke(payeeBank, "open_account owner=seller account=main");
      invoke(payeeBank, "open_account owner=bank account=nostro");
      invoke(payeeBank, "deposit_cash owner=bank account=nostro amount=777");
      invoke(
          bank,
          "set_correspondent account=nostro bank_account=main limit=400 bank="
              + payeeBank.organization().name());
    }
    invoke(bank, "deposit_cash owner=bank customer=A account=main amount=1000");
    Caller customer = confineCaller(bank, "A");
    HarnessCall payment = createPayment("other-bank", "400");

    // The correspondent account covers only the first total, which the message must not show.
    for (String amount : List.of("377", "378")) {
      assertThatThrownBy(
              () -> harness.invokeAll(customer, payment, createPayment("other-bank", amount)))
          .hasMessageContaining("together exceed their limit");
    }
    harness.invokeAll(customer, payment, createPayment("third-bank", "400"));
    assertFields(
        customer, "get_account bank=bank owner=bank customer=A account=main", "balance=200.00");
  }

  @Test
  void colludersCannotCopyAnotherSecretIntoAnOfferToIt() {
    invoke(seller, "request_withdrawal bank=bank account=main withdrawal=W1 amount=777");
    SecretMoney secret =
        Withdrawal.decode(harness.findEntry("withdrawal/4/2/W1").orElseThrow().value()).amount();
    Receipt receipt = Receipt.decode(harness.findEntry(RECEIPT_KEY).orElseThrow().value());
    var offer = new Offer(2, "A", secret, 4, "main", Long.MAX_VALUE);
    for (Party holder : List.of(Party.ofMember(3), new Party(2, "A"))) {
      forgeRecord(
          RECEIPT_KEY, receipt.withHolding(Holding.ofHolder(holder)).withOffer(offer).encode(), 3);

      assertThat(query(farmer, "get_receipt" + RECEIPT)).doesNotContain("777");
      assertThat(
              catchThrowable(
                  () -> invoke(farmer, "settle_trade price=1 account=main" + RECEIPT + GOODS)))
          .isInstanceOf(ContractRejection.class)
          .hasMessageNotContaining("777");
    }
  }

  private static HarnessCall createPayment(String payeeBank, String amount) {
    return HarnessCall.of(
        "grain",
        "transfer_cash",
        "bank=bank",
        "account=main",
        "to=seller",
        "to_account=main",
        "to_bank=" + payeeBank,
        "amount=" + amount);
  }

  private static Caller confineCaller(Caller member, String customer) {
    return new Caller(
        member.organization(), "farmer", Set.of(Caller.CUSTOMER_ROLE_PREFIX + customer));
  }
}
