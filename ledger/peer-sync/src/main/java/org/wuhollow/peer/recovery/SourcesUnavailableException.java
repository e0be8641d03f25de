package org.wuhollow.peer.recovery;

import java.io.IOException;

/**
 * The other peers did not supply what was asked. Nothing is wrong locally, and a retry may work.
 */
public final class SourcesUnavailableException extends IOException {
  private static final long serialVersionUID = 1L;

  SourcesUnavailableException(String message) {
    super(message);
  }
}
