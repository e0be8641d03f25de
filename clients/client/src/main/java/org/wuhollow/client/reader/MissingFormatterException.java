package org.wuhollow.client.reader;

import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;

/** No own peer can start a contract's JAR now. Its records are not undecodable for that. */
final class MissingFormatterException extends RuntimeException {
  private static final long serialVersionUID = 1;

  MissingFormatterException(String message) {
    super(message, null, false, false);
  }

  LedgerException toUnavailable() {
    return new LedgerException(ErrorCode.UNAVAILABLE, String.valueOf(getMessage()));
  }
}
