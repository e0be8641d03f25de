package org.wuhollow.client;

/** The failure of a query, a status request or a configuration request. */
public final class LedgerException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final long height;

  public LedgerException(ErrorCode code, String message, long height) {
    // The stack would only show the event loop, and overload creates these at a high rate.
    super(message, null, true, false);
    this.code = code;
    this.height = height;
  }

  public LedgerException(ErrorCode code, String message) {
    this(code, message, 0);
  }

  public ErrorCode getCode() {
    return code;
  }

  /** Returns the height at which a peer refused the query, or 0 if no peer ran it. */
  public long getHeight() {
    return height;
  }
}
