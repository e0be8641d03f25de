package org.wuhollow.grain.model;

import java.util.List;

/** The status of a receipt or a bill of lading. Only the first three can change. */
public enum TitleStatus {
  LIVE,
  PLEDGED,
  PRESENTED,
  REDEEMED,
  SPLIT,
  MERGED,
  SHIPPED,
  DELIVERED;

  static final List<TitleStatus> VALUES = List.of(values());

  public boolean isControlledByBank() {
    return this == PLEDGED || this == PRESENTED;
  }

  public boolean isFinal() {
    return this != LIVE && !isControlledByBank();
  }
}
