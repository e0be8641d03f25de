package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.List;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.Weights;

/** Pledges and releases the receipts of one loan. */
record LoanCollateral(GrainState state, LoanId id) {
  /** Reads the argument receipts. Each must be pledgeable, or be among {@code current}. */
  List<LoanTerms.Collateral> parseReceipts(
      GrainArguments arguments, List<LoanTerms.Collateral> current) {
    List<LoanTerms.Collateral> items = new ArrayList<>();
    for (Title.OfReceipt title :
        arguments.getDistinctList("receipts", item -> item.getReceiptTitle("receipts"))) {
      Receipt receipt = state.getReceipt(title);
      var item = new LoanTerms.Collateral(title, receipt.quantity(), receipt.goods());
      if (current.contains(item.withoutGoods())) {
        item = item.withoutGoods();
      } else if (!current.contains(item)) {
        var _ = getPledgeableReceipt(item);
      }
      items.add(item);
    }
    return items;
  }

  /**
   * Releases what only {@code oldItems} has, pledges what only {@code newItems} has, and returns
   * the new terms.
   */
  LoanTerms replaceReceipts(
      LoanTerms terms, List<LoanTerms.Collateral> oldItems, List<LoanTerms.Collateral> newItems) {
    List<Title.OfReceipt> priorPledges = new ArrayList<>(terms.servicing().priorPledges());
    for (LoanTerms.Collateral item : oldItems) {
      if (!newItems.contains(item)) {
        releaseReceipt(terms, item);
        priorPledges.remove(item.title());
      }
    }
    for (LoanTerms.Collateral item : newItems) {
      if (!oldItems.contains(item)) {
        Receipt receipt = getPledgeableReceipt(item);
        if (receipt.holding().status() == TitleStatus.PLEDGED) {
          priorPledges.add(item.title());
        }
        state.putReceipt(item.title(), receipt.withHolding(id.toPledge()));
      }
    }
    return terms.withCollateral(newItems, priorPledges);
  }

  /** Restores the holding that the receipt had before it secured the loan. */
  void releaseReceipt(LoanTerms terms, LoanTerms.Collateral item) {
    moveReceipt(
        item,
        terms.servicing().priorPledges().contains(item.title())
            ? Holding.ofPledge(id.borrowerId(), id.bankId())
            : Holding.ofHolder(id.borrowerId()));
  }

  /** Skips the frozen receipt of a warehouse that has left, which must not freeze the others. */
  void moveReceipt(LoanTerms.Collateral item, Holding newHolding) {
    if (state.isMember(item.title().warehouseId())) {
      state.putReceipt(item.title(), getPledgedReceipt(item).withHolding(newHolding));
    }
  }

  /** The end of a loan moves all receipts that are not frozen, so any one of them tells. */
  boolean isSecured(LoanTerms terms) {
    return terms.collateral().stream()
        .filter(item -> state.isMember(item.title().warehouseId()))
        .findFirst()
        .flatMap(item -> state.findRecord(item.title().buildKey(), Receipt::decode))
        .filter(receipt -> receipt.holding().equals(id.toPledge()))
        .isPresent();
  }

  /** Returns whether the receipt secures the loan with the quantity that the terms record. */
  boolean isPledged(LoanTerms.Collateral item) {
    Receipt receipt = state.getReceipt(item.title());
    return receipt.holding().equals(id.toPledge()) && receipt.quantity() == item.quantity();
  }

  Receipt getPledgedReceipt(LoanTerms.Collateral item) {
    if (!isPledged(item)) {
      throw new ContractRejection(
          state.describeTitle(item.title())
              + " is not pledged for loan "
              + id.name()
              + " with the quantity "
              + Weights.formatWeight(item.quantity()));
    }
    return state.getReceipt(item.title());
  }

  /** Returns a receipt of the borrower that is live, or pledged to the bank without a loan. */
  private Receipt getPledgeableReceipt(LoanTerms.Collateral item) {
    Receipt receipt = state.getReceipt(item.title());
    if (!receipt.holding().equals(Holding.ofPledge(id.borrowerId(), id.bankId()))) {
      state.requireLiveHolder(item.title(), receipt.holding(), id.borrowerId());
    }
    state.requireIssuerRole(item.title());
    state.requireQuantity(item.title(), receipt, item.quantity());
    if (item.goods() == null) {
      throw new ContractRejection(
          "the request predates contract version 3 and records no goods for "
              + state.describeTitle(item.title())
              + ", so "
              + state.getName(id.borrowerId())
              + " must request the amendment again, or the loan under a new name");
    }
    state.requireGoods(item.title(), receipt, item.goods());
    return receipt;
  }
}
