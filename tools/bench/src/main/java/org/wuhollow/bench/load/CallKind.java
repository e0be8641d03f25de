package org.wuhollow.bench.load;

import java.util.Locale;
import org.wuhollow.bench.preload.ReceiptState.Status;

/** The grain functions that the benchmark calls. */
enum CallKind {
  TRANSFER_RECEIPT,
  OFFER_TRADE,
  SETTLE_TRADE,
  SPLIT_RECEIPT,
  PLEDGE_RECEIPT,
  RELEASE_PLEDGE,
  ISSUE_RECEIPT,
  REDEEM_RECEIPT,
  ADJUST_STOCK,
  CROSS_BANK_SETTLEMENT("settle_trade"),
  REQUEST_LOAN,
  OPEN_LOAN,
  REPAY_LOAN,
  REQUEST_CREDIT,
  OPEN_CREDIT,
  PRESENT_DOCUMENTS,
  DECIDE_CREDIT,
  CLOSE_CREDIT,
  SHIP_LOT,
  ACCEPT_SHIPMENT,
  DELIVER_SHIPMENT,
  TRANSFER_CASH,
  REJECTED_PAYMENT("transfer_cash"),
  ATOMIC_PAYMENT("transfer_cash"),
  GET_ACCOUNT,
  GET_RECEIPT,
  GET_BALANCE,
  LIST_RECEIPTS;

  private final String label = name().toLowerCase(Locale.ROOT);
  private final String functionName;

  CallKind() {
    functionName = label;
  }

  CallKind(String functionName) {
    this.functionName = functionName;
  }

  /** Returns its name among the report's functions. */
  String getLabel() {
    return label;
  }

  String getFunctionName() {
    return functionName;
  }

  /** Returns the status of the receipts that an operation of the mix acts on. */
  Status getRequiredStatus() {
    return switch (this) {
      case SETTLE_TRADE -> Status.OFFERED;
      case RELEASE_PLEDGE -> Status.PLEDGED;
      default -> Status.FREE;
    };
  }

  boolean isRead() {
    return this == GET_ACCOUNT
        || this == GET_RECEIPT
        || this == GET_BALANCE
        || this == LIST_RECEIPTS;
  }

  /** Returns whether a chained operation or a race can replace its arrival. */
  boolean isReplaceable() {
    return isExclusive() || this == OFFER_TRADE;
  }

  /** Returns whether the contract rejects a second such operation once the first has committed. */
  boolean isExclusive() {
    return switch (this) {
      case TRANSFER_RECEIPT,
          SETTLE_TRADE,
          CROSS_BANK_SETTLEMENT,
          SPLIT_RECEIPT,
          PLEDGE_RECEIPT,
          RELEASE_PLEDGE ->
          true;
      default -> false;
    };
  }
}
