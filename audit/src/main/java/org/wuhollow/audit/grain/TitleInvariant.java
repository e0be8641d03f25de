package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Title;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.state.StateValue;

/**
 * A receipt or bill of lading has one holder and at most one pledge, is guarded by whoever controls
 * it, changes only for a caller that is entitled to it, and never changes once it is final.
 */
final class TitleInvariant {
  private TitleInvariant() {}

  static void check(Effects effects) {
    for (Effects.TitleChange change : effects.titleChanges) {
      try {
        checkRecord(change.after(), change.change().after());
        if (change.before() == null) {
          checkCreation(effects, change);
        } else {
          checkTransition(effects, change.before(), change.after());
          checkEntitlement(effects, change.before(), change.after());
        }
      } catch (BadDataException e) {
        throw new BadDataException(change.change().key() + ": " + e.getMessage());
      }
    }
    require(
        !effects.isFunction("settle_trade") || effects.titleChanges.size() == 1,
        "it does not move exactly one receipt");
  }

  static void checkRecord(Title title, StateValue value) {
    int controllerId = title.status().isControlledByBank() ? title.bankId() : title.holderId();
    require(
        value.guards().size() == 1 && value.guards().getFirst() == controllerId,
        "its stored guard is not its holder or its controlling bank");
    require(title.quantity() > 0, "its quantity is 0");
  }

  private static void checkCreation(Effects effects, Effects.TitleChange change) {
    require(change.after().status() == TitleStatus.LIVE, "it is not created live");
    if (change.isReceipt() && effects.isFunction("issue_receipt", "deliver_shipment")) {
      require(
          change
              .change()
              .segments()
              .get(1)
              .equals(Integer.toString(effects.proposal.organizationId())),
          "it is not issued by its warehouse");
    } else {
      require(
          change.isReceipt()
              ? effects.isFunction("split_receipt", "merge_receipts")
              : effects.isFunction("ship_lot"),
          "this function must not create it");
      require(
          change.after().holderId() == effects.proposal.organizationId(),
          "it is created for another holder than the caller");
    }
  }

  private static void checkTransition(Effects effects, Title before, Title after) {
    require(!before.status().isFinal(), "it is final, but changes");
    require(after.goods().equals(before.goods()), "its goods change");
    require(
        after.quantity() == before.quantity()
            || (after.quantity() < before.quantity() && effects.isFunction("redeem_receipt")),
        "its quantity changes");
    if (before.status().isControlledByBank()) {
      boolean securesNewLoan =
          effects.isFunction("open_loan")
              && before.agreement().isEmpty()
              && after.bankId() == before.bankId();
      require(
          after.status() == TitleStatus.LIVE || securesNewLoan,
          "it is pledged again or ended while a bank controls it");
      require(after.quantity() == before.quantity(), "it is redeemed while a bank controls it");
    }
    require(
        after.holderId() == before.holderId()
            || effects.isFunction(
                "transfer_receipt", "settle_trade", "enforce_loan", "decide_credit"),
        "its holder changes");
  }

  private static void checkEntitlement(Effects effects, Title before, Title after) {
    int callerId = effects.proposal.organizationId();
    boolean isEntitled =
        switch (effects.function.getName()) {
          case "settle_trade" -> isSettled(effects, before, after);
          // FinanceInvariant checks these against the borrower's terms.
          case "open_loan" -> callerId == after.bankId();
          case "repay_loan" -> callerId == before.holderId();
          case "release_pledge" -> callerId == before.bankId() && before.agreement().isEmpty();
          case "enforce_loan", "decide_credit" -> callerId == before.bankId();
          // The caller is the warehouse that issues the new receipt, and the holder stays.
          case "deliver_shipment" -> after.status() == TitleStatus.DELIVERED;
          default -> callerId == before.holderId() && before.status() == TitleStatus.LIVE;
        };
    require(isEntitled, "the caller is not entitled to change it");
  }

  private static boolean isSettled(Effects effects, Title before, Title after) {
    GrainRecords.Offer offer = before.offer();
    if (offer == null
        || offer.buyerId() != effects.proposal.organizationId()
        || after.holderId() != offer.buyerId()) {
      return false;
    }
    require(effects.proposal.timestampMs() < offer.expiryMs(), "its offer has expired");
    effects.requirePayment(
        offer.bankId(),
        offer.buyerId(),
        before.holderId(),
        offer.price(),
        "the buyer does not pay the seller the offer's price");
    return true;
  }
}
