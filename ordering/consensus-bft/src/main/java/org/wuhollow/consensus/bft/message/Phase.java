package org.wuhollow.consensus.bft.message;

/** What a vote states. */
public enum Phase {
  /** The signer durably holds the entry and its ancestors, and accepted them in the view. */
  PREPARE(1),
  /** The signer durably holds a lock of at least this rank. */
  COMMIT(2),
  /** The signer is in the previous view and asks to enter this one. It promises nothing. */
  WISH(3);

  final int code;

  Phase(int code) {
    this.code = code;
  }
}
