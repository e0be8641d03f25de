package org.wuhollow.bench.report;

/** How an operation or a read ended. */
public enum Outcome {
  /** The operation committed, or the read was answered. */
  COMMITTED,
  /** The contract refused it under a business rule. */
  REJECTED,
  /** The system did not take or finish it, and it will never be applied. */
  REFUSED,
  /** It has no final status and may still be applied. */
  UNRESOLVED,
  /** Rejected because the competing operation committed. */
  RACE_LOST
}
