package org.wuhollow.peer.commit;

import java.io.IOException;

/** There is no complete state store, and the caller did not ask for a new one. */
final class MissingStateException extends IOException {
  private static final long serialVersionUID = 1L;

  MissingStateException() {
    super("there is no complete state store");
  }
}
