package org.wuhollow.chaos;

import java.io.IOException;

/** The cluster did not recover from a round, so the run cannot go on. */
final class RecoveryException extends IOException {
  private static final long serialVersionUID = 1;

  RecoveryException(String message) {
    super(message);
  }
}
