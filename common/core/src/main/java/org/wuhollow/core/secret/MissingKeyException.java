package org.wuhollow.core.secret;

/** The configuration lists an encryption key of this member whose private key is not loaded. */
public final class MissingKeyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final int keyNumber;

  MissingKeyException(String organizationName, int keyNumber) {
    super(
        "the private encryption key "
            + keyNumber
            + " of "
            + organizationName
            + " is missing; restore it from the member's key backup");
    this.keyNumber = keyNumber;
  }

  public int getKeyNumber() {
    return keyNumber;
  }
}
