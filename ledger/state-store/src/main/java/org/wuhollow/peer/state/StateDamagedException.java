package org.wuhollow.peer.state;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/** The state store's content is wrong. Rebuilding it from the block log repairs it. */
public final class StateDamagedException extends UncheckedIOException {
  private static final long serialVersionUID = 1L;

  public StateDamagedException(String message, @Nullable Throwable cause) {
    super(message, new IOException(message, cause));
  }
}
