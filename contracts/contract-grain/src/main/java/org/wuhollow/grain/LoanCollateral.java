package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.LoanTerms;
import org.wuhollow.grain.model.Party;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/**
 * Pledges and releases the receipts of one loan, all of which the borrower holds for {@code
 * customer}.
 */
record LoanCollateral(GrainState state, LoanId id, String customer) {
  /**
   * Reads the arguments receipts and shares. Each receipt must be pledgeable, or be among {@code
   * current}.
   */
  List<LoanTerms.Collateral> parseReceipts(
      GrainArguments arguments, List<LoanTerms.Collateral> current) {
    List<LoanTerms.Collateral> items = new ArrayList<>();
    Set<WeightUnit> units = EnumSet.noneOf(WeightUnit.class);
    for (Title.OfReceipt title :
        arguments.getDistinctList("receipts", item -> item.getReceiptTitle("receipts"))) {
      Receipt receipt = state.getReceipt(title);
      long weightKg =
          Weights.convertUnit(receipt.quantity(), receipt.goods().unit(), WeightUnit.KG);
      var item =
          new LoanTerms.Collateral(
              title, receipt.quantity(), receipt.goods(), Math.max(1, weightKg));
      units.add(receipt.goods().unit());
      if (item.withoutGoods().isAmong(current)) {
        item = item.withoutGoods();
      } else if (!item.isAmong(current)) {
        var unused = getPledgeableReceipt(item);
      }
      items.add(item);
    }
    if (arguments.isPresent("shares")) {
      replaceShares(items, arguments.getList("shares", ",", item -> item.getShare("shares")));
    } else if (units.size() == 1) {
      // A conversion to kilograms would round the shares.
      items.replaceAll(item -> item.withShare(item.quantity()));
    }
    // An overflow must reject the request, not a repayment.
    var unused = LoanTerms.sumShares(items);
    return items;
  }

  private static void replaceShares(List<LoanTerms.Collateral> items, List<Long> shares) {
    if (shares.size() != items.size()) {
      throw new ContractRejection(
          "argument shares has " + shares.size() + " items, but receipts has " + items.size());
    }
    for (int i = 0; i < items.size(); i++) {
      items.set(i, items.get(i).withShare(shares.get(i)));
    }
  }

  /**
   * Releases what only {@code oldItems} has, pledges what only {@code newItems} has, and returns
   * the new terms.
   */
  LoanTerms replaceReceipts(
      LoanTerms terms, List<LoanTerms.Collateral> oldItems, List<LoanTerms.Collateral> newItems) {
    List<Title.OfReceipt> priorPledges = new ArrayList<>(terms.servicing().priorPledges());
    for (LoanTerms.Collateral item : oldItems) {
      if (!item.isAmong(newItems)) {
        releaseReceipt(terms, item);
        priorPledges.remove(item.title());
      }
    }
    for (LoanTerms.Collateral item : newItems) {
      if (!item.isAmong(oldItems)) {
        Receipt receipt = getPledgeableReceipt(item);
        if (receipt.holding().status() == TitleStatus.PLEDGED) {
          priorPledges.add(item.title());
        }
        state.putReceipt(item.title(), receipt.withHolding(id.toPledge(customer)));
      }
    }
    return terms.withCollateral(newItems, priorPledges);
  }

  /** Rejects unless {@link #replaceReceipts} can pledge what only {@code newItems} has. */
  void requirePledgeable(List<LoanTerms.Collateral> oldItems, List<LoanTerms.Collateral> newItems) {
    for (LoanTerms.Collateral item : newItems) {
      if (!item.isAmong(oldItems)) {
        state.requireMarkAllows(item.title(), getPledgeableReceipt(item), TitleStatus.PLEDGED);
      }
    }
  }

  /** Restores the holding that the receipt had before it secured the loan. */
  void releaseReceipt(LoanTerms terms, LoanTerms.Collateral item) {
    moveReceipt(item, getReleasedHolding(terms, item));
  }

  /** Only the bank can release a plain pledge, so one to a former member would be permanent. */
  private Holding getReleasedHolding(LoanTerms terms, LoanTerms.Collateral item) {
    return terms.servicing().priorPledges().contains(item.title()) && state.isMember(id.bankId())
        ? Holding.ofPledge(getBorrower(), id.bankId())
        : Holding.ofHolder(getBorrower());
  }

  /** Skips the frozen receipt of a warehouse that has left, which must not freeze the others. */
  void moveReceipt(LoanTerms.Collateral item, Holding newHolding) {
    if (!isFrozen(item)) {
      state.putReceipt(item.title(), getPledgedReceipt(item).withHolding(newHolding));
    }
  }

  /**
   * The guards stay overridable until the receipt's next change. Any others would have to endorse,
   * so a silent bank or borrower could block the majority's vote.
   */
  void releaseByMajority(LoanTerms terms) {
    for (LoanTerms.Collateral item : terms.collateral()) {
      if (!isFrozen(item)) {
        state.putReceiptWithOverridableGuards(
            item.title(), getPledgedReceipt(item).withHolding(getReleasedHolding(terms, item)));
      }
    }
  }

  /** Returns whether each receipt that can still move has the guards of collateral. */
  boolean hasOverridableGuards(LoanTerms terms) {
    return terms.collateral().stream()
        .allMatch(item -> isFrozen(item) || state.hasOverridableGuards(item.title()));
  }

  boolean isFrozen(LoanTerms.Collateral item) {
    return !state.isMember(item.title().warehouseId());
  }

  /** Returns whether the receipt secures the loan with the quantity that the terms record. */
  boolean isPledged(LoanTerms.Collateral item) {
    Receipt receipt = state.getReceipt(item.title());
    return receipt.holding().equals(id.toPledge(customer)) && receipt.quantity() == item.quantity();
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

  private Party getBorrower() {
    return new Party(id.borrowerId(), customer);
  }

  /** Returns a receipt of the borrower that is live, or pledged to the bank without a loan. */
  private Receipt getPledgeableReceipt(LoanTerms.Collateral item) {
    Receipt receipt = state.getReceipt(item.title());
    if (!receipt.holding().equals(Holding.ofPledge(getBorrower(), id.bankId()))) {
      state.requireLiveHolder(item.title(), receipt.holding(), getBorrower());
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
