package org.wuhollow.orderer.marker;

/** Whether an orderer could vouch for its disk after a power loss at this moment. */
public enum MarkerState {
  ACTIVE,
  /** Its votes bypass its usual holders, or too few holders have a marker that its disk covers. */
  SUSPENDED,
  /** It cannot vote: too few marker holders answer. */
  BLOCKED
}
