package org.wuhollow.core.transaction;

import org.wuhollow.protocol.ValidityFlag;

/** Classifies validity flags. */
public final class ValidityFlags {
  private ValidityFlags() {}

  /** Returns whether the flag is a stage 2 verdict, which consumes the transaction ID. */
  public static boolean isFinal(ValidityFlag flag) {
    return flag.getNumber() >= ValidityFlag.VALID_VALUE
        && flag.getNumber() < ValidityFlag.DUPLICATE_VALUE;
  }

  /** Returns whether a transaction with this flag becomes the holder of its reference. */
  public static boolean takesReference(ValidityFlag flag, int rulesVersion) {
    return switch (flag) {
      case VALID -> true;
      case REJECTED, REFERENCE_CANCELLED, DELTA_NOT_INTEGER, DELTA_OUT_OF_BOUNDS ->
          rulesVersion > 1;
      default -> false;
    };
  }

  public static boolean hasSubject(ValidityFlag flag) {
    return switch (flag) {
      case ENDORSEMENT_MISSING,
          KEY_UNWRITABLE,
          READ_CONFLICT,
          RANGE_CONFLICT,
          GUARD_MISSING,
          DELTA_NOT_INTEGER,
          DELTA_OUT_OF_BOUNDS ->
          true;
      default -> false;
    };
  }
}
