package org.wuhollow.audit.validate;

import org.wuhollow.protocol.ValidityFlag;

/** A validity flag with its subject, or {@link #NO_SUBJECT}. */
public record Verdict(ValidityFlag flag, int subject) {
  public static final int NO_SUBJECT = -1;

  static final Verdict VALID = of(ValidityFlag.VALID);

  static Verdict of(ValidityFlag flag) {
    return new Verdict(flag, NO_SUBJECT);
  }

  /**
   * Returns whether this is the outcome of the request, which takes its reference if it has one.
   */
  public boolean isOutcome() {
    return switch (flag) {
      case VALID, REJECTED, REFERENCE_CANCELLED, DELTA_NOT_INTEGER, DELTA_OUT_OF_BOUNDS -> true;
      default -> false;
    };
  }

  public boolean isValid() {
    return flag == ValidityFlag.VALID;
  }
}
