package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.grain.model.GrainKeys;

class ReportsTest extends GrainTestBase {
  private static final String NO_ROWS = "{\"rows\":[]}";
  private static final String SHIP =
      "ship_lot destination=port destination_site=gulf shipper=barge shipment=B1" + RECEIPT;

  @Test
  void showsAShortfallInHoldingsCollateralAndThePosition() {
    issueReceipt(2, "wheat", "600");
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);
    assertThat(runReport(seller, "holdings")).doesNotContain("shortfall");
    invoke(elevator, "adjust_stock site=ames commodity=corn measured=1000 reason=count");
    issueReceipt(3, "corn", "56");
    assertThat(runReport(seller, "holdings commodity=corn"))
        .contains(formatFields("site_shortfall=279000.000"));
    assertThat(runReport(seller, "holdings commodity=wheat")).doesNotContain("shortfall");
    assertThat(runReport(bank, "collateral")).contains(formatFields("site_shortfall=279000.000"));
    assertThat(runReport(elevator, "daily_position"))
        .contains(formatFields("closing=1056.000", "receipted=280056.000", "shortfall=279000.000"));
    assertThat(runReport(elevator, "daily_position date=2029-12-31")).doesNotContain("279000");
    assertThat(runReport(seller, "holding_totals"))
        .containsSubsequence(
            formatFields(
                "commodity=corn", "shortfall_count=2", "commodity=wheat", "shortfall_count=0"));
  }

  @Test
  void offersAreSelectedByBuyerSellerOrParty() {
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=1" + RECEIPT);
    for (String filter :
        List.of("party=seller", "party=buyer", "seller=seller", "buyer=buyer seller=seller")) {
      assertThat(runReport(bank, "offers " + filter)).contains(formatFields("serial=1"));
    }
    for (String filter :
        List.of("party=bank", "seller=buyer", "buyer=seller", "party=buyer seller=port")) {
      assertThat(runReport(buyer, "offers " + filter)).isEqualTo(NO_ROWS);
    }
    assertThat(runReport(seller, "offers")).isEqualTo(NO_ROWS);
  }

  @Test
  void holdingsAndTotalsIncludeBillsOfLadingAndAllUnits() {
    invoke(
        port,
        "issue_receipt site=gulf owner=seller grade=2 ticket=1 serial=5 commodity=corn gross=1000");
    invoke(seller, SHIP);
    assertThat(runReport(seller, "holdings kind=shipment")).isEqualTo(NO_ROWS);
    assertThat(runReport(barge, "shipments status=requested")).contains("B1");
    invoke(barge, "accept_shipment shipment=B1");
    assertThat(runReport(seller, "holdings holder=seller"))
        .contains(formatFields("serial=5", "shipment=B1"));
    assertThat(runReport(seller, "holdings warehouse=elevator")).isEqualTo(NO_ROWS);
    assertThat(runReport(seller, "holding_totals holder=seller"))
        .contains(formatFields("count=2", "bushels=5039.37"));
    assertThat(runReport(seller, "successors" + RECEIPT)).contains(formatFields("shipment=B1"));
    assertThat(runReport(port, "shipments status=live")).contains("B1");
    assertThat(runReport(buyer, "shipments")).isEqualTo(NO_ROWS);
    assertThat(runReport(elevator, "daily_position")).contains(formatFields("shipped=-280000.000"));
  }

  @Test
  void listsWhatConcernsAMemberAcrossBanks() {
    String terms = " account=main principal=1 maturity=2030-06-01T00:00:00Z receipts=elevator/1";
    invoke(otherBank, "open_account owner=seller account=main");
    invoke(seller, "request_loan bank=bank loan=L1" + terms);
    invoke(seller, "request_loan bank=other-bank loan=L2" + terms);
    invoke(bank, "open_loan borrower=seller loan=L1 bank_account=main");
    invoke(
        buyer,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=1 commodity=corn quantity=1 account=main expires=2030-06-01T00:00:00Z");
    forgeRecord("shipment/7/malformed", new byte[] {9});
    assertThat(runReport(seller, "shipments")).isEqualTo(NO_ROWS);
    assertThat(runReport(seller, "accounts"))
        .contains(formatFields("bank=bank", "bank=other-bank", "balance=1.00"))
        .doesNotContain("buyer");
    assertThat(runReport(bank, "accounts"))
        .contains("buyer", "seller")
        .doesNotContain("other-bank");
    assertThat(runReport(bank, "accounts owner=buyer"))
        .contains("30000.00")
        .doesNotContain("seller");
    assertThat(runReport(seller, "loans")).contains("L1", "L2");
    assertThat(runReport(seller, "loans status=requested")).contains("L2").doesNotContain("L1");
    assertThat(runReport(seller, "loans status=overdue")).isEqualTo(NO_ROWS);
    assertThat(runReport(buyer, "loans")).isEqualTo(NO_ROWS);
    harness.setTime(Instant.parse("2030-06-01T00:00:00Z"));
    assertThat(runReport(bank, "loans status=overdue")).contains("L1", "\"overdue\":true");
    assertThat(runReport(seller, "credits status=expired")).contains("C1", "\"expired\":true");
    assertThatThrownBy(() -> runReport(seller, "loans status=opne"))
        .hasMessageContaining("must be one of");
  }

  @Test
  void findsReceiptsBySerialTicketAndParent() {
    invoke(
        port,
        "issue_receipt site=gulf owner=seller grade=2 ticket=001 serial=5 commodity=corn gross=1000");
    assertThat(runReport(buyer, "search text=1")).contains(formatFields("ticket=T1", "serial=5"));
    assertThat(runReport(buyer, "search text=t-1")).contains("T1").doesNotContain("gulf");
    assertThat(runReport(buyer, "search text=4321")).isEqualTo(NO_ROWS);
    assertThat(runReport(buyer, "successors" + RECEIPT)).isEqualTo(NO_ROWS);
    invoke(seller, "split_receipt quantities=1 new_serials=100000000001,100000000002" + RECEIPT);
    invoke(
        seller,
        "merge_receipts warehouse=elevator serials=100000000001,100000000002 new_serial=100000000003");
    assertThat(runReport(buyer, "successors" + RECEIPT))
        .contains(formatFields("serial=100000000001", "serial=100000000002"));
    assertThat(runReport(buyer, "successors warehouse=elevator serial=100000000001"))
        .contains(formatFields("serial=100000000003"))
        .doesNotContain(formatFields("serial=100000000002"));
  }

  @Test
  void formatsDeltasAndBoundsViolationsInTheUnitsOfArguments() {
    RecordFormatter formatter = RecordFormatter.load(GrainContract.NAME);
    OrganizationNames names = id -> "member" + id;
    assertThat(formatter.formatDelta("account/3/1/USD/main", -1_200_050, names).orElseThrow())
        .contains(formatFields("delta=-12000.50", "owner=member1"));
    assertThat(formatter.describeBoundsViolation("account/3/1/USD/main", -100, names))
        .contains(
            "insufficient funds in account main (USD) of member1 at member3: it cannot change by -1.00 USD");
    assertThat(formatter.formatValue(RECEIPT_KEY, new byte[] {1}, names)).isEmpty();
    assertThat(formatter.formatDelta("account/3", 1, names)).isEmpty();
  }

  @Test
  void attestsOnlyATransactionThatChangedWhatItsArgumentsName() {
    String deposit = "deposit_cash owner=buyer account=main amount=1";
    checkEffects(bank, deposit, Set.of(3, 4), "account/4/3/USD/main");
    assertThatThrownBy(() -> checkEffects(bank, deposit, Set.of(1, 4, 7)))
        .hasMessage("it did not change account/4/3/USD/main");
    assertThatThrownBy(() -> checkEffects(bank, deposit, Set.of(1, 4, 7), "account/4/4/USD/main"))
        .hasMessageContaining("did not change");
    assertThatThrownBy(
            () ->
                checkEffects(
                    seller, "transfer_receipt to=buyer" + RECEIPT, Set.of(1, 2, 4), RECEIPT_KEY))
        .hasMessage("it lacks the endorsement of buyer");
  }

  @Test
  void argumentThatTheFunctionIgnoresDeniesNoProof() {
    checkEffects(
        seller,
        "present_documents bank=4 credit=c account=main shipper=1 shipment=s warehouse=nobody",
        Set.of(1, 2, 4),
        GrainKeys.buildShipmentKey(1, "s"),
        "credit/4/c");
  }

  private void checkEffects(
      Caller caller, String command, Set<Integer> endorserIds, String... changedKeys) {
    String[] words = command.split(" ", -1);
    harness.checkEffects(
        caller,
        new CommittedEffects(words[0], List.of(changedKeys), endorserIds),
        Arrays.copyOfRange(words, 1, words.length));
  }

  @Test
  void accountsAtARivalBankDoNotFailTheReport() {
    for (int index = 0; index <= 10_000; index++) {
      invoke(otherBank, "open_account owner=buyer account=a" + index);
    }

    assertThat(runReport(buyer, "accounts")).contains(formatFields("balance=30000.00"));
  }

  @Test
  void receiptsFromARivalDoNotFailTheTotals() {
    byte[] receipt = harness.findEntry(RECEIPT_KEY).orElseThrow().value();
    for (int serial = 2; serial <= 200_001; serial++) {
      forgeRecord(GrainKeys.buildReceiptKey(1, serial), receipt, seller.organization().id());
    }

    assertThatCode(() -> runReport(seller, "holding_totals holder=seller"))
        .doesNotThrowAnyException();
    assertThat(runReport(seller, "holding_totals holder=seller"))
        .contains(formatFields("count=200001"));
  }

  @Test
  void unknownSiteIsRejected() {
    for (String report : List.of("holdings", "holding_totals", "daily_position")) {
      assertThatThrownBy(() -> runReport(elevator, report + " site=Ames"))
          .hasMessageContaining("case-sensitive");
      assertThatThrownBy(() -> runReport(elevator, report + " warehouse=port site=ames"))
          .hasMessageContaining("site port/ames does not exist");
    }
    assertThat(runReport(elevator, "holdings site=gulf")).contains("\"rows\":[]");
  }
}
