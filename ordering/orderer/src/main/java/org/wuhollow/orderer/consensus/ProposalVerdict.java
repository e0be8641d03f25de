package org.wuhollow.orderer.consensus;

/** Whether an orderer may vote for a proposed value. */
public enum ProposalVerdict {
  ACCEPTED,
  /** Not yet. {@link Consensus#onWorkPending} announces when the verdict may have changed. */
  DEFERRED,
  /** Other orderers can still decide the value, since the verdict depends on the local clock. */
  REFUSED
}
