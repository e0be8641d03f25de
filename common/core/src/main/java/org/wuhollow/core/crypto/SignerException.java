package org.wuhollow.core.crypto;

/** A {@link Signer}'s device has failed. A later attempt can succeed. */
public final class SignerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SignerException(String message) {
    super(message);
  }

  SignerException(RuntimeException cause) {
    super(cause.getMessage() == null ? cause.toString() : cause.getMessage(), cause);
  }
}
