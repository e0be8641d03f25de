package org.wuhollow.consensus.bft.message;

/** A message that no correct replica would send. */
public final class InvalidMessageException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public InvalidMessageException(String reason) {
    super(reason, null, false, false);
  }
}
