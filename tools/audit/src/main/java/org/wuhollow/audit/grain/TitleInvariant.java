package org.wuhollow.audit.grain;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.grain.GrainRecords.Title;
import org.wuhollow.audit.grain.GrainRecords.TitleStatus;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.validate.StatefulValidator;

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
        TradeInvariant.checkOffer(effects, change.after());
        if (change.before() == null) {
          checkCreation(effects, change);
        } else {
          checkTransition(effects, change.before(), change.after());
          checkEntitlement(effects, change, change.before());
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
    require(
        hasExpectedGuards(title, value.guards()),
        "its stored guard is not its holder or its controlling bank");
    require(title.quantity() > 0, "its quantity is 0");
  }

  static boolean hasExpectedGuards(Title title, List<Integer> guards) {
    if (guards.contains(StatefulValidator.MAJORITY_ID)) {
      // From contract version 5 on, a receipt that a majority has released stays overridable.
      boolean isLive = title.status() == TitleStatus.LIVE;
      return (isLive || title.status() == TitleStatus.PLEDGED)
          && guards.equals(
              Stream.of(
                      title.holderId(),
                      isLive ? title.holderId() : title.bankId(),
                      StatefulValidator.MAJORITY_ID)
                  .distinct()
                  .sorted()
                  .toList());
    }
    int controllerId = title.status().isControlledByBank() ? title.bankId() : title.holderId();
    // From contract version 3 on, the holder stays a guard unless the title secures a loan.
    boolean securesLoan = title.status() == TitleStatus.PLEDGED && !title.agreement().isEmpty();
    return guards.contains(controllerId)
        && guards.stream()
            .allMatch(id -> id == controllerId || (id == title.holderId() && !securesLoan));
  }

  private static void checkCreation(Effects effects, Effects.TitleChange change) {
    boolean isRequest = !change.isReceipt() && !effects.isVersionOne();
    require(
        change.after().status() == (isRequest ? TitleStatus.REQUESTED : TitleStatus.LIVE),
        "it is not created as a live title or a requested shipment");
    if (effects.isFunction("approve_correction")) {
      // CorrectionInvariant checks it against the warehouse's request.
      return;
    }
    if (change.isReceipt() && effects.isFunction("issue_receipt", "deliver_shipment")) {
      require(
          change
              .change()
              .segments()
              .get(1)
              .equals(Integer.toString(effects.proposal.organizationId())),
          "it is not issued by its warehouse");
      require(
          !effects.isFunction("issue_receipt")
              || change.after().customer().equals(effects.findArgument("customer").orElse("")),
          "it is issued for another customer than the call names");
    } else {
      require(
          change.isReceipt()
              ? effects.isFunction("split_receipt", "merge_receipts")
              : effects.isFunction("ship_lot"),
          "this function must not create it");
      require(
          effects.actsFor(change.after().getHolder()),
          "it is created for another holder than the caller");
      require(
          effects.titleChanges.stream()
              .allMatch(other -> other.after().customer().equals(change.after().customer())),
          "it mixes the titles of several customers");
    }
  }

  private static void checkTransition(Effects effects, Title before, Title after) {
    boolean wasRequested = before.status() == TitleStatus.REQUESTED;
    require(before.status().isInForce() || wasRequested, "it is final, but changes");
    require(
        after.status() != TitleStatus.REQUESTED
            && (wasRequested || after.status() != TitleStatus.CANCELLED),
        "a title in force becomes a request");
    require(
        after.status() != TitleStatus.VOIDED || effects.isFunction("approve_correction"),
        "it is voided without a correction");
    require(after.goods().equals(before.goods()), "its goods change");
    require(
        after.quantity() == before.quantity()
            || (after.quantity() < before.quantity() && effects.isFunction("redeem_receipt")),
        "its quantity changes");
    if (before.status().isControlledByBank()) {
      boolean entersOrLeavesLoan =
          effects.isFunction(
                  "open_loan",
                  "repay_loan",
                  "collect_repayment",
                  "approve_collateral_change",
                  "decide_dispute")
              && before.agreement().isEmpty() != after.agreement().isEmpty()
              && after.bankId() == before.bankId();
      require(
          after.status() == TitleStatus.LIVE
              || entersOrLeavesLoan
              || effects.isFunction("protect_loan"),
          "it is pledged again or ended while a bank controls it");
      require(after.quantity() == before.quantity(), "it is redeemed while a bank controls it");
    }
    require(
        after.getHolder().equals(before.getHolder())
            || effects.isFunction(
                "transfer_receipt", "settle_trade", "enforce_loan", "decide_credit"),
        "its holder changes");
    require(
        !effects.isFunction("transfer_receipt")
            || after.customer().equals(effects.findArgument("to_customer").orElse("")),
        "it goes to another customer than the call names");
  }

  private static void checkEntitlement(Effects effects, Effects.TitleChange change, Title before) {
    Title after = change.after();
    int callerId = effects.proposal.organizationId();
    boolean isEntitled =
        switch (effects.function.getName()) {
          case "settle_trade" -> isSettled(effects, before, after);
          // LoanInvariant checks these against the borrower's terms.
          case "decide_dispute", "protect_loan" -> true;
          case "open_loan" -> callerId == after.bankId();
          case "repay_loan", "reclaim_documents" -> effects.actsFor(before.getHolder());
          case "approve_collateral_change" ->
              callerId == before.bankId() || callerId == after.bankId();
          // ShippingInvariant checks the shipper, and the receipt against the request.
          case "accept_shipment" ->
              before.status() == (change.isReceipt() ? TitleStatus.LIVE : TitleStatus.REQUESTED);
          case "cancel_shipment" ->
              after.status() == TitleStatus.CANCELLED
                  && (callerId == before.holderId()
                      || callerId == change.change().getOrganizationId(1));
          // CorrectionInvariant checks the mark, which is all that these change.
          case "request_correction", "cancel_correction" ->
              callerId == change.change().getOrganizationId(1)
                  && after.status() == before.status()
                  && (after.offer() == null || after.equals(before));
          // The validator has required a majority in place of a bank that has left.
          case "release_pledge" ->
              callerId == (effects.isMember(before.bankId()) ? before.bankId() : before.holderId())
                  && before.status() == TitleStatus.PLEDGED
                  && before.agreement().isEmpty();
          case "enforce_loan", "collect_repayment", "decide_credit" -> callerId == before.bankId();
          // The caller is the warehouse that issues the new receipt, and the holder stays.
          case "deliver_shipment" -> after.status() == TitleStatus.DELIVERED;
          default -> effects.actsFor(before.getHolder()) && before.status() == TitleStatus.LIVE;
        };
    require(isEntitled, "the caller is not entitled to change it");
  }

  private static boolean isSettled(Effects effects, Title before, Title after) {
    GrainRecords.Offer offer = before.offer();
    if (offer == null
        || !effects.actsFor(offer.getBuyer())
        || !after.getHolder().equals(offer.getBuyer())) {
      return false;
    }
    require(effects.proposal.timestampMs() < offer.expiryMs(), "its offer has expired");
    TradeInvariant.checkPayment(effects, offer, before.getHolder());
    return true;
  }
}
