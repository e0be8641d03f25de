package org.wuhollow.governance;

import java.io.IOException;

/** The nodes are not ready for a higher rules version. No orderer has received the update. */
final class ActivationRefusedException extends IOException {
  private static final long serialVersionUID = 1;

  ActivationRefusedException(String message) {
    super(message);
  }
}
