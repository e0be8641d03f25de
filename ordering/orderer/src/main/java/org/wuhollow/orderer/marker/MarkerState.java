package org.wuhollow.orderer.marker;

/** Whether an orderer could vouch for its disk after a power loss at this moment. */
public enum MarkerState {
  ACTIVE,
  /** It has no peers, has not voted yet, or votes without a part of its markers. */
  SUSPENDED,
  /** It cannot vote: too few marker holders answer, and too few orderers have recorded that. */
  BLOCKED
}
