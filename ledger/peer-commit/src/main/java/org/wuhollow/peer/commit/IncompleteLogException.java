package org.wuhollow.peer.commit;

import java.io.IOException;

/** The state must be rebuilt, but the block log lacks the first blocks. */
public final class IncompleteLogException extends IOException {
  private static final long serialVersionUID = 1L;

  IncompleteLogException(String message) {
    super(message);
  }
}
