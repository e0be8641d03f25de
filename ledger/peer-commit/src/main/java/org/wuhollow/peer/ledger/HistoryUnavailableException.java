package org.wuhollow.peer.ledger;

/**
 * This peer lacks the old blocks or the initial state that an answer needs. Another can have them.
 */
public final class HistoryUnavailableException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public HistoryUnavailableException(String message) {
    super(message, null, false, false);
  }
}
