package org.wuhollow.audit.format;

/** Data breaks its format or a rule of the ledger. */
public final class BadDataException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public BadDataException(String message) {
    super(message, null, false, false);
  }

  /** Throws with {@code message} unless {@code condition} holds. */
  public static void require(boolean condition, String message) {
    if (!condition) {
      throw new BadDataException(message);
    }
  }
}
