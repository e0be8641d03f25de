package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.testsupport.ExpectedFailure;

/** A receipt's guards rewrite it together, at the cost of a member that is not one of them. */
class CollusionTest extends GrainTestBase {
  @Test
  @ExpectedFailure("the issuer, the bank and a third member can take a pledged title")
  void pledgedTitleStaysWithItsHolder() {
    invoke(seller, "pledge_receipt bank=bank" + RECEIPT);

    forgeReceiptWithout(
        seller, receipt -> receipt.withHolding(Holding.ofHolder(bank.organization().id())));

    assertFields("get_receipt" + RECEIPT, "holder=seller");
  }

  @Test
  @ExpectedFailure("a buyer that does not state the goods pays for a rewritten receipt")
  void receiptThatWasReducedAfterItsOfferDoesNotSettle() {
    invoke(seller, "offer_trade buyer=buyer bank=bank account=main price=100" + RECEIPT);

    forgeReceiptWithout(
        buyer,
        receipt ->
            Receipt.ofLot(receipt.goods(), 1, seller.organization().id(), receipt.ticket())
                .withOffer(receipt.offer()));

    assertThat(catchThrowable(() -> invoke(buyer, "settle_trade price=100 account=main" + RECEIPT)))
        .as("rejection of the settlement")
        .isInstanceOf(ContractRejection.class);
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
