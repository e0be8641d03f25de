package org.wuhollow.orderer;

/** An orderer's answer to its operator's vouch. */
public enum VouchOutcome {
  ACCEPTED,
  NOT_AN_ORDERER,
  /** A marker shows a vote that the disk has forgotten. */
  OLD_DISK
}
