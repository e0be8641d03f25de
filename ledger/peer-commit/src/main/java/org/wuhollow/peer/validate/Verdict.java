package org.wuhollow.peer.validate;

import org.wuhollow.protocol.ValidityFlag;

/** A flag and its subject, which is 0 if the flag has none. */
record Verdict(ValidityFlag flag, int subject) {
  static final Verdict VALID = new Verdict(ValidityFlag.VALID, 0);

  static Verdict of(ValidityFlag flag) {
    return new Verdict(flag, 0);
  }
}
