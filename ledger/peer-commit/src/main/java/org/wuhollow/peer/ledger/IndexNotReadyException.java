package org.wuhollow.peer.ledger;

/** The index is being built. The message reports the progress. */
public final class IndexNotReadyException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public IndexNotReadyException(String message) {
    super(message, null, false, false);
  }
}
