package org.wuhollow.orderer;

import org.wuhollow.orderer.RejoinGuard.Vouch;

/** What the next epoch may assume about this orderer's earlier votes in it. */
enum RejoinBasis {
  /** Nothing: the disk may be older than those votes. */
  UNVERIFIED(Vouch.NONE),

  /** The operator's statements, which outlive the configuration blocks that a catch-up fetches. */
  VOUCHED_DISK(Vouch.FOR_DISK),
  VOUCHED_PEERS(Vouch.FOR_PEERS),

  /**
   * There are none, since an epoch has begun after this process started, as has every later one.
   */
  CONTINUATION(Vouch.NONE);

  private final Vouch vouch;

  RejoinBasis(Vouch vouch) {
    this.vouch = vouch;
  }

  static RejoinBasis of(Vouch vouch) {
    return switch (vouch) {
      case NONE -> UNVERIFIED;
      case FOR_DISK -> VOUCHED_DISK;
      case FOR_PEERS -> VOUCHED_PEERS;
    };
  }

  Vouch getVouch() {
    return vouch;
  }
}
