package org.wuhollow.core.transaction;

/** What a result records. Only an execution has keys, ranges, events or time bounds. */
public enum ResultKind {
  EXECUTION,
  /** The contract rejected the proposal. The return value is its message. */
  REJECTION,
  /** The caller cancelled the proposal's reference. */
  REFERENCE_CANCELLATION
}
