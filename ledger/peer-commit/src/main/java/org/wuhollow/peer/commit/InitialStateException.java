package org.wuhollow.peer.commit;

import java.io.IOException;

/** The initial state file that the genesis names is missing or damaged. */
public final class InitialStateException extends IOException {
  private static final long serialVersionUID = 1L;

  InitialStateException(String message) {
    super(message);
  }
}
