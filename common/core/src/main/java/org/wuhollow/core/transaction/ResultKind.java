package org.wuhollow.core.transaction;

/** What a result records. Only an execution has effects. */
public enum ResultKind {
  EXECUTION,
  /**
   * The contract rejected the proposal. The return value is its message. From rules version 3, its
   * reads, deltas, ranges and time bounds are the conditions under which that holds, and its
   * contract version is the number of the configuration.
   */
  REJECTION,
  /** The caller cancelled the proposal's reference. */
  REFERENCE_CANCELLATION
}
