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
  GET_RECEIPT,
  GET_BALANCE,
  LIST_RECEIPTS;

  private final String functionName = name().toLowerCase(Locale.ROOT);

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
    return this == GET_RECEIPT || this == GET_BALANCE || this == LIST_RECEIPTS;
  }

  /** Returns whether it touches a warehouse balance. */
  boolean isHot() {
    return this == ISSUE_RECEIPT || this == REDEEM_RECEIPT || this == ADJUST_STOCK;
  }

  /** Returns whether the contract rejects a second such operation once the first has committed. */
  boolean isExclusive() {
    return switch (this) {
      case TRANSFER_RECEIPT, SETTLE_TRADE, SPLIT_RECEIPT, PLEDGE_RECEIPT, RELEASE_PLEDGE -> true;
      default -> false;
    };
  }
}
