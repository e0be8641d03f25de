package org.wuhollow.grain.model;

import java.util.EnumSet;
import java.util.List;

/** The status of a receipt or a bill of lading. */
public enum TitleStatus {
  LIVE,
  PLEDGED,
  PRESENTED,
  REDEEMED,
  SPLIT,
  MERGED,
  SHIPPED,
  DELIVERED,
  VOIDED,
  /** A shipment that its shipper has not accepted, which is no title yet. */
  REQUESTED,
  CANCELLED,
  /** Never stored: the record lacks the guard of the holder or bank that it names. */
  UNGUARDED;

  static final List<TitleStatus> VALUES = List.copyOf(EnumSet.range(LIVE, CANCELLED));

  public boolean isControlledByBank() {
    return this == PLEDGED || this == PRESENTED;
  }

  /** Returns whether the title is a claim to grain. */
  public boolean isInForce() {
    return this == LIVE || isControlledByBank();
  }
}
