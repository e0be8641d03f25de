package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.spi.BlockTimeBounds;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;

class TradeOperationsTest extends GrainTestBase {
  private static final String OFFER = "offer_trade buyer=buyer bank=bank account=main" + RECEIPT;
  private static final String SETTLE = "settle_trade account=main" + RECEIPT + GOODS;

  @Test
  void settlesTitleAgainstCashWithFourEndorsers() {
    invoke(seller, OFFER + " price_per_bushel=4.4725");
    assertFields(buyer, "get_receipt" + RECEIPT, "price=22362.50");
    assertThat(invoke(buyer, SETTLE + " price=22362.50"))
        .containsExactly("bank", "buyer", "elevator", "seller");
    assertCash("seller", "22362.50");
    assertCash("buyer", "7637.50");
    assertThat(harness.getGuards(RECEIPT_KEY)).containsExactly("buyer", "elevator");
    assertRejected(buyer, SETTLE + " price=22362.50", "no open offer");
  }

  @Test
  void roundsThePriceHalfUpOnce() {
    invoke(seller, OFFER + " price_per_bushel=4.472501");
    assertFields(seller, "get_receipt" + RECEIPT, "price=22362.51");
  }

  @Test
  void showsPricesAndBalancesOnlyToTheirReaders() {
    assertThat(invoke(seller, OFFER + " price=100")).containsExactly("buyer", "elevator", "seller");

    assertThat(query(elevator, "get_receipt" + RECEIPT)).contains("\"price\":null");
    assertThat(query(bank, "get_receipt" + RECEIPT)).contains("\"price\":null");
    assertThat(query(seller, "get_account bank=bank owner=buyer account=main"))
        .contains("\"balance\":null");
    assertFields(buyer, "get_account bank=bank owner=buyer account=main", "balance=30000.00");
  }

  @Test
  void balanceCanExceedTheLargestAmount() {
    invoke(bank, "deposit_cash owner=buyer account=main amount=92233720368547758.07");

    assertCash("buyer", "92233720368577758.07");
  }

  @Test
  void movesNothingWithoutFunds() {
    invoke(seller, OFFER + " price=30000.01");
    assertRejected(buyer, SETTLE + " price=30000.01", "insufficient funds");
    assertFields("get_receipt" + RECEIPT, "holder=seller");
    assertCash("seller", "0.00");
  }

  @Test
  void settlesOnlyTheOfferThatTheBuyerAccepts() {
    invoke(seller, OFFER + " price=100 expires=2030-01-02T00:00:00Z");
    assertRejected(port, SETTLE + " price=100", "no open offer to port");
    assertRejected(buyer, SETTLE + " price=99", "offered at 100.00 USD, not at 99.00 USD");
    assertRejected(buyer, SETTLE + " price=100 currency=EUR", "offered in USD, not in EUR");
    harness.setTime(Instant.parse("2030-01-02T00:00:00Z"));
    assertRejected(buyer, SETTLE + " price=100", "expired");
    invoke(seller, "cancel_offer" + RECEIPT);
    assertRejected(buyer, SETTLE + " price=100", "no open offer");
  }

  @Test
  void sellerCannotShrinkAnOfferedReceiptUnnoticed() {
    invoke(seller, OFFER + " price=100");
    invoke(seller, "redeem_receipt quantity=4999bu" + RECEIPT);
    assertRejected(buyer, SETTLE + " price=100", "no open offer");
    invoke(seller, OFFER + " price=100");
    assertRejected(buyer, SETTLE + " price=100", "partly redeemed");
    assertRejected(buyer, SETTLE + " price=100 quantity=5000bu", "56.000");
    invoke(buyer, SETTLE + " price=100 quantity=1bu");
    assertCash("seller", "100.00");
  }

  @Test
  void onlyTheHolderDisposesOfAReceiptAndNotWhilePledged() {
    List<String> commands =
        Stream.of(
                "transfer_receipt to=port",
                "redeem_receipt",
                "split_receipt quantities=1",
                "pledge_receipt bank=other-bank",
                "cancel_offer",
                "offer_trade buyer=port price=1 bank=bank account=main",
                "ship_lot shipper=barge shipment=B1 destination=port destination_site=gulf")
            .map(command -> command + RECEIPT)
            .toList();
    for (Caller caller : List.of(buyer, elevator, bank)) {
      commands.forEach(command -> assertRejected(caller, command, "is held by seller"));
    }
    assertThat(invoke(seller, "pledge_receipt bank=bank" + RECEIPT))
        .containsExactly("bank", "elevator", "seller");
    assertThat(harness.getGuards(RECEIPT_KEY)).containsExactly("bank", "elevator", "seller");
    commands.forEach(command -> assertRejected(seller, command, "is pledged to bank"));
    assertRejected(otherBank, "release_pledge" + RECEIPT, "not to other-bank");
    invoke(bank, "release_pledge" + RECEIPT);
    assertThat(harness.getGuards(RECEIPT_KEY)).containsExactly("elevator", "seller");
  }

  @Test
  void transferEndsTheOfferAndNeedsBothHolders() {
    invoke(seller, OFFER + " price=100");
    assertRejected(
        seller, "transfer_receipt to=port terms_hash=abc" + RECEIPT, "64 hexadecimal digits");
    assertThat(
            invoke(
                seller,
                "transfer_receipt to=port memo=C-17 terms_hash=" + "ab".repeat(32) + RECEIPT))
        .containsExactly("elevator", "port", "seller");
    assertFields("get_receipt" + RECEIPT, "holder=port", "note=C-17");
    assertRejected(buyer, SETTLE + " price=100", "no open offer");
  }

  @Test
  void splitsAndMergesConserveQuantity() {
    assertRejected(seller, "split_receipt quantities=5000bu" + RECEIPT, "at least two parts");
    assertRejected(
        seller, "split_receipt quantities=3000bu,2001bu" + RECEIPT, "at least two parts");
    assertRejected(
        seller, "split_receipt quantities=1 new_serials=2,3" + RECEIPT, "argument new_serials");
    invoke(
        seller, "split_receipt quantities=1000bu new_serials=100000000001,100000000002" + RECEIPT);
    assertFields("get_receipt warehouse=elevator serial=100000000002", "bushels=4000.00");
    assertRejected(seller, "redeem_receipt" + RECEIPT, "is split");
    String merge =
        "merge_receipts warehouse=elevator new_serial=100000000003 serials=100000000001,";
    issueReceipt(2, "wheat", "60");
    assertRejected(seller, merge + "2", "differs");
    assertRejected(seller, merge + "100000000001", "twice");
    assertRejected(seller, merge + "100000000002 new_serial=100000000001", "already exists");
    invoke(seller, merge + "100000000002");
    assertFields("get_receipt warehouse=elevator serial=100000000003", "bushels=5000.00");
    assertCornStock("280000.000");
  }

  @Test
  void returnsTheSerialsThatItDerives() {
    byte[] json =
        harness
            .invoke(
                seller,
                "split_receipt",
                "warehouse=elevator",
                "serial=1",
                "quantities=80000, 200000")
            .result()
            .returnValue();
    List<String> serials =
        Pattern.compile("[0-9]{12}")
            .matcher(new String(json, UTF_8))
            .results()
            .map(match -> match.group())
            .toList();
    assertThat(serials).hasSize(2);
    assertFields(
        "get_receipt warehouse=elevator serial=" + serials.getLast(),
        "quantity=200000.000",
        "holder=seller");
  }

  @Test
  void cashEntersAndLeavesOnlyThroughBankAndOwner() {
    assertRejected(buyer, "deposit_cash owner=buyer account=main amount=1", "role bank");
    assertRejected(otherBank, "deposit_cash owner=buyer account=main amount=1", "does not exist");
    assertRejected(bank, "open_account owner=buyer account=main", "already exists");
    assertRejected(
        bank,
        "deposit_cash owner=buyer account=main amount=92233720368547758.08",
        "argument amount");
    assertRejected(buyer, "withdraw_cash bank=bank account=main amount=-1", "argument amount");
    assertRejected(
        buyer, "withdraw_cash bank=bank account=main amount=30000.01", "insufficient funds");
    assertThat(invoke(buyer, "withdraw_cash bank=bank account=main amount=0.01"))
        .containsExactly("bank", "buyer");
    assertCash("buyer", "29999.99");
    invoke(bank, "open_account owner=buyer account=tokyo currency=jpy");
    assertRejected(
        bank, "deposit_cash owner=buyer account=tokyo currency=JPY amount=1.5", "an integer");
    assertFields(
        bank, "list_accounts bank=bank owner=buyer currency=JPY", "account=tokyo", "balance=0");
  }

  @Test
  void sellerCannotChooseAmongTheBuyersAccounts() {
    invoke(otherBank, "open_account owner=seller account=main");
    invoke(otherBank, "open_account owner=buyer account=main");
    invoke(otherBank, "deposit_cash owner=buyer account=main amount=100");
    invoke(seller, OFFER + " price=100");
    invoke(seller, "cancel_offer" + RECEIPT);
    invoke(seller, OFFER + " price=100 bank=other-bank");
    assertRejected(buyer, SETTLE + " price=100", "name the bank that pays");
    assertRejected(
        buyer,
        SETTLE + " price=100 bank=other-bank commodity=wheat",
        "is for corn of grade 2 in lb at ames, not for wheat");
    invoke(buyer, SETTLE + " price=100 bank=other-bank commodity=corn grade=2 unit=lb site=ames");
    assertCash("buyer", "30000.00");
  }

  @Test
  void settlesBetweenBanksWithinTheLimitOfTheBuyersBank() {
    String settle = SETTLE + " price=100 bank=bank";
    String setLimit = "set_correspondent bank=other-bank account=nostro bank_account=main limit=";
    invoke(otherBank, "open_account owner=seller account=main");
    invoke(seller, OFFER + " price=100 bank=other-bank");
    assertRejected(buyer, settle, "bank does not pay USD at other-bank");
    assertRejected(
        bank, setLimit + "100", "account nostro (USD) of bank at other-bank does not exist");
    invoke(otherBank, "open_account owner=bank account=nostro");
    invoke(bank, setLimit + "99.99");
    assertRejected(buyer, settle, "bank does not pay more than 99.99 USD at other-bank");
    invoke(bank, setLimit + "100");
    assertRejected(buyer, settle, "insufficient funds in account nostro");
    invoke(otherBank, "deposit_cash owner=bank account=nostro amount=150");
    assertThat(invoke(buyer, settle))
        .containsExactly("bank", "buyer", "elevator", "other-bank", "seller");
    assertCash("buyer", "29900.00");
    assertCash("bank", "100100.00");
    assertFields(
        otherBank, "get_account bank=other-bank owner=bank account=nostro", "balance=50.00");
    assertFields(
        otherBank, "get_account bank=other-bank owner=seller account=main", "balance=100.00");
  }

  @Test
  void offerNeedsAnAccountButReadsOnlyTheReceipt() {
    assertRejected(
        seller,
        OFFER + " price=1 account=mian",
        "account mian (USD) of seller at bank does not exist");
    assertRejected(seller, OFFER + " price=1 currency=EUR", "does not exist");
    assertThat(commit(seller, OFFER + " price=1").result().keys()).hasSize(1);
  }

  @Test
  void boundsTheBlockTimeOnlyNearTheExpiry() {
    invoke(seller, OFFER + " price=1");
    assertThat(commit(buyer, SETTLE + " price=1").result().timeBounds())
        .isEqualTo(BlockTimeBounds.UNBOUNDED);
    invoke(buyer, OFFER + " price=1 buyer=seller expires=2030-01-01T00:07:00Z");
    assertThat(commit(seller, SETTLE + " price=1").result().timeBounds())
        .isEqualTo(
            new BlockTimeBounds(0, Instant.parse("2030-01-01T00:06:59.999Z").toEpochMilli()));
  }

  @Test
  void refusesMoneyWithExcessDecimalsThatAreZeros() {
    String deposit = "deposit_cash owner=buyer account=main amount=";
    invoke(bank, "open_account owner=buyer account=main currency=JPY");

    assertRejected(bank, deposit + "5.000", "at most 2 decimals");
    assertRejected(bank, deposit + "5.0 currency=JPY", "must be an integer");
    invoke(bank, deposit + "5.00");
  }

  @Test
  void refusesQuantitiesThatLookLikeOneGroupedNumber() {
    for (String quantities : List.of("25,500", "25,500.5", "1,000bu", "1000,25,500")) {
      assertRejected(seller, "split_receipt quantities=" + quantities + RECEIPT, "is ambiguous");
    }
    harness.invoke(seller, "split_receipt", "warehouse=elevator", "serial=1", "quantities=25, 500");
  }

  @Test
  void titleWithoutItsHoldersGuardOrAWarehouseIsNotAccepted() {
    Receipt forged = Receipt.decode(harness.findEntry(RECEIPT_KEY).orElseThrow().value());
    forgeRecord(GrainKeys.buildReceiptKey(1, 9), forged.encode(), 3);
    assertFields(
        "get_receipt warehouse=elevator serial=9",
        "holder=",
        "claimed_holder=seller",
        "status=unguarded");
    assertRejected(seller, OFFER + " price=1 serial=9", "is unguarded");
    assertThat(runReport(seller, "holdings holder=seller"))
        .doesNotContain(formatFields("serial=9"));
    forgeRecord(GrainKeys.buildReceiptKey(7, 1), forged.encode(), 2);
    invoke(seller, OFFER + " price=1 warehouse=barge");
    assertRejected(buyer, SETTLE + " price=1 warehouse=barge", "does not have the role warehouse");
  }

  @Test
  void onlyTheTraderRoleDisposesOfACompanysCash() {
    invoke(bank, "open_account owner=elevator account=main");
    invoke(bank, "deposit_cash owner=elevator account=main amount=2");
    String withdraw = "withdraw_cash bank=bank account=main amount=1";
    assertRejected(
        new Caller(elevator.organization(), "weigher", Set.of(Roles.WAREHOUSE)),
        withdraw,
        "does not have the role trader");
    assertRejected(
        new Caller(bank.organization(), "teller", Set.of(Roles.BANK)),
        withdraw,
        "does not have the role trader");
    invoke(new Caller(elevator.organization(), "treasurer", Set.of(Roles.TRADER)), withdraw);
    invoke(elevator, withdraw);
  }
}
