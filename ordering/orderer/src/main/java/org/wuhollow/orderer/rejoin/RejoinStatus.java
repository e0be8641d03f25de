package org.wuhollow.orderer.rejoin;

/** How far an orderer's answer to a rejoining orderer can be trusted. */
public enum RejoinStatus {
  /** It completed the rule since its start, and durably holds the highest position it learned. */
  ESTABLISHED,
  /** It has not completed the rule or not caught up, so its disk may be an old copy. */
  REJOINING,
  /** It started with an empty disk and has not caught up since. */
  DISK_LOST
}
