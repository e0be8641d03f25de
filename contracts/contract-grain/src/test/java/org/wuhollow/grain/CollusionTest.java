package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.testsupport.ExpectedFailure;

/** A receipt's guards rewrite it together, at the cost of a member that is not one of them. */
class CollusionTest extends GrainTestBase {
  @Test
  void pledgedTitleStaysWithItsHolder() {
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);

    forgeReceiptWithout(seller, this::giveToBank);

    assertFields("get_receipt" + RECEIPT, "holder=seller");
  }

  @Test
  void presentedTitleStaysWithItsHolder() {
    invoke(
        buyer,
        "request_credit bank=bank credit=C1 beneficiary=seller amount=200 commodity=corn quantity=5000bu account=main expires=2030-06-01T00:00:00Z");
    invoke(bank, "open_credit applicant=buyer beneficiary=seller credit=C1");
    invoke(seller, "present_documents bank=bank credit=C1 account=main" + RECEIPT);

    forgeReceiptWithout(seller, this::giveToBank);

    assertFields("get_receipt" + RECEIPT, "holder=seller");
  }

  @Test
  void pledgeOfAnEarlierVersionCanBeReleased() {
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);
    forgeRecord(
        RECEIPT_KEY,
        harness.findEntry(RECEIPT_KEY).orElseThrow().value(),
        bank.organization().id());

    invoke(bank, "release_pledge" + RECEIPT);

    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
  }

  @Test
  void collateralStaysWithItsBorrowerUntilTheMaturity() {
    invoke(
        seller,
        "request_loan bank=bank loan=L1 receipts=elevator/1 principal=100 account=main maturity=2030-06-01T00:00:00Z");
    invoke(bank, "open_loan borrower=seller loan=L1 bank_account=main");

    forgeReceiptWithout(seller, this::giveToBank);

    assertFields("get_receipt" + RECEIPT, "holder=seller");
  }

  @Test
  void malformedTitlesOfAnotherIssuerFailNoReport() {
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=100" + RECEIPT);
    List<String> commands = List.of("offers", "holdings", "search text=1");
    List<String> expected = commands.stream().map(command -> runReport(buyer, command)).toList();
    int portId = port.organization().id();
    Receipt offered = Receipt.decode(harness.findEntry(RECEIPT_KEY).orElseThrow().value());
    byte[] forged =
        offered.withHolding(Holding.ofHolder(portId)).withOffer(offered.offer()).encode();

    forgeRecord(GrainKeys.buildReceiptKey(portId, 1), new byte[] {9}, portId);
    for (String serial : List.of("x", "-1", "7", "x/000000000007")) {
      forgeRecord(GrainKeys.buildReceiptPrefix(portId) + serial, forged, portId);
    }

    assertThat(commands.stream().map(command -> runReport(buyer, command))).isEqualTo(expected);
  }

  @Test
  void receiptThatWasReducedAfterItsOfferDoesNotSettle() {
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=100" + RECEIPT);

    forgeReceiptWithout(
        buyer,
        receipt ->
            Receipt.ofLot(receipt.goods(), 1, seller.organization().id(), receipt.ticket())
                .withOffer(receipt.offer()));

    String settlement = "settle_trade price=100 account=main" + RECEIPT;
    assertRejected(buyer, settlement, "missing arguments");
    assertRejected(buyer, settlement + GOODS, "receipt elevator/1 is for");
  }

  @ParameterizedTest
  @ValueSource(strings = {"quantity", "site", "commodity", "grade", "unit"})
  void rewrittenGoodsSettleWithNoSubsetOfTheOfferedOnes(String field) {
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=100" + RECEIPT);
    forgeReceiptWithout(buyer, receipt -> rewriteField(receipt, field));

    String settlement = "settle_trade price=100 account=main" + RECEIPT;
    assertRejected(buyer, settlement + GOODS, "receipt elevator/1 is for");
    assertRejected(buyer, settlement + GOODS.replaceAll(" " + field + "=\\w+", ""), field);
  }

  @ParameterizedTest
  @ValueSource(strings = {"site", "commodity", "grade", "unit"})
  void goodsThatWereRewrittenAfterARequestAreNotAccepted(String field) {
    String loan = " bank=bank principal=100 account=main maturity=2030-06-01T00:00:00Z";
    issueReceipt(2, "corn", "9");
    invoke(seller, "request_loan loan=L1 receipts=elevator/1" + loan);
    invoke(seller, "request_loan loan=L2 receipts=elevator/2" + loan);
    invoke(bank, "open_loan borrower=seller loan=L2 bank_account=main");
    invoke(seller, "request_collateral_change bank=bank loan=L2 receipts=elevator/1,elevator/2");
    invoke(
        seller,
        "ship_lot shipper=barge destination=port destination_site=gulf shipment=B1" + RECEIPT);

    forgeReceiptWithout(bank, receipt -> rewriteField(receipt, field));

    String message = "has other goods than at the request";
    assertRejected(bank, "open_loan borrower=seller loan=L1 bank_account=main", message);
    assertRejected(bank, "approve_collateral_change borrower=seller loan=L2 amendment=1", message);
    assertRejected(barge, "accept_shipment shipment=B1", message);
    assertFields(
        "get_loan bank=bank borrower=seller loan=L1",
        "site=ames",
        "commodity=corn",
        "grade=2",
        "unit=lb");
  }

  @Test
  void loanOfAnEarlierVersionKeepsItsReceiptInAnAmendment() {
    issueReceipt(2, "corn", "9");
    invoke(
        seller,
        "request_loan bank=bank loan=L1 receipts=elevator/1 principal=100 account=main maturity=2030-06-01T00:00:00Z");
    invoke(bank, "open_loan borrower=seller loan=L1 bank_account=main");
    convertTermsToVersionTwo("L1");

    invoke(seller, "request_collateral_change bank=bank loan=L1 receipts=elevator/2,elevator/1");
    invoke(bank, "approve_collateral_change borrower=seller loan=L1 amendment=1");
    assertFields("get_receipt" + RECEIPT, "status=pledged");
    invoke(seller, "repay_loan bank=bank loan=L1");

    assertFields("get_receipt" + RECEIPT, "holder=seller", "status=live");
  }

  @Test
  void requestOfVersionTwoPledgesNoRewrittenGoods() {
    String loan =
        " bank=bank receipts=elevator/1 principal=100 account=main maturity=2030-06-01T00:00:00Z";
    invoke(seller, "request_loan loan=L1" + loan);
    convertTermsToVersionTwo("L1");

    forgeReceiptWithout(bank, receipt -> rewriteField(receipt, "grade"));

    assertRejected(bank, "open_loan borrower=seller loan=L1 bank_account=main", "records no goods");
    assertRejected(seller, "request_loan loan=L1" + loan, "already exists");
    invoke(seller, "request_loan loan=L2" + loan);
    invoke(bank, "open_loan borrower=seller loan=L2 bank_account=main");
  }

  @Test
  void amendmentOfVersionTwoCanOnlyReleaseReceipts() {
    String change = "request_collateral_change bank=bank loan=L1 receipts=";
    String approval = "approve_collateral_change borrower=seller loan=L1 amendment=";
    issueReceipt(2, "corn", "9");
    invoke(
        seller,
        "request_loan bank=bank loan=L1 receipts=elevator/1,elevator/2 principal=100 account=main maturity=2030-06-01T00:00:00Z");
    invoke(bank, "open_loan borrower=seller loan=L1 bank_account=main");
    invoke(seller, change + "elevator/2");
    convertTermsToVersionTwo("L1");
    invoke(bank, approval + 1);
    invoke(seller, change + "elevator/1");
    convertTermsToVersionTwo("L1");

    forgeReceiptWithout(bank, receipt -> rewriteField(receipt, "grade"));

    assertRejected(bank, approval + 2, "records no goods");
    invoke(seller, change + "elevator/1");
    invoke(bank, approval + 3);
  }

  /** The warehouse alone can also state a weight that it never received. */
  @Test
  @ExpectedFailure("a warehouse and any two members can write a receipt without grain")
  void receiptWithoutALotOrStockDoesNotSettle() {
    forgeRecord(
        GrainKeys.buildReceiptKey(1, 2),
        harness.findEntry(RECEIPT_KEY).orElseThrow().value(),
        seller.organization().id());
    String forged = " warehouse=elevator serial=2";
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=100" + forged);

    assertThatThrownBy(() -> invoke(buyer, "settle_trade price=100 account=main" + forged + GOODS))
        .isInstanceOf(ContractRejection.class);
  }

  /** A repayment that the bank did not endorse leaves nothing on the ledger. */
  @Test
  @ExpectedFailure("a bank that blocks a repayment can enforce, unless a dispute bars that")
  void loanOfAFundedBorrowerThatHasDisputedIsNotEnforced() {
    invoke(seller, LoanTestBase.REQUEST);
    invoke(bank, LoanTestBase.OPEN);
    invoke(bank, "deposit_cash owner=seller account=main amount=100");
    invoke(seller, LoanTestBase.DISPUTE + " reason=blocked");
    harness.setTime(LoanTestBase.DISPUTE_END);

    assertThatThrownBy(() -> invoke(bank, LoanTestBase.ENFORCE))
        .isInstanceOf(ContractRejection.class);
  }

  private void convertTermsToVersionTwo(String loanName) {
    String key =
        new LoanId(bank.organization().id(), seller.organization().id(), loanName).buildTermsKey();
    LoanTerms terms = LoanTerms.decode(harness.findEntry(key).orElseThrow().value());
    var amendment =
        new LoanTerms.Amendment(
            terms.amendment().number(),
            terms.amendment().collateral().stream()
                .map(LoanTerms.Collateral::withoutGoods)
                .toList());
    forgeRecord(
        key,
        new LoanTerms(
                terms.status(),
                terms.principal(),
                terms.interest(),
                terms.maturityMs(),
                terms.account(),
                terms.collateral().stream().map(LoanTerms.Collateral::withoutGoods).toList(),
                terms.servicing(),
                amendment,
                0,
                null,
                "")
            .encode());
  }

  private static Receipt rewriteField(Receipt receipt, String field) {
    Goods goods = receipt.goods();
    return Receipt.ofLot(
            new Goods(
                field.equals("site") ? "boone" : goods.site(),
                field.equals("commodity") ? Commodity.WHEAT : goods.commodity(),
                field.equals("grade") ? "5" : goods.grade(),
                field.equals("unit") ? WeightUnit.KG : goods.unit()),
            field.equals("quantity") ? 1 : receipt.quantity(),
            receipt.holding().holderId(),
            receipt.ticket())
        .withOffer(receipt.offer());
  }

  private Receipt giveToBank(Receipt receipt) {
    return receipt.withHolding(Holding.ofHolder(bank.organization().id()));
  }

  /** Writes nothing if {@code victim} guards the receipt, since it would not endorse that. */
  private void forgeReceiptWithout(Caller victim, UnaryOperator<Receipt> change) {
    if (!harness.getGuards(RECEIPT_KEY).contains(victim.organization().name())) {
      Receipt forged =
          change.apply(Receipt.decode(harness.findEntry(RECEIPT_KEY).orElseThrow().value()));
      forgeRecord(
          RECEIPT_KEY, forged.encode(), forged.holding().getGuards().toArray(Integer[]::new));
    }
  }
}
