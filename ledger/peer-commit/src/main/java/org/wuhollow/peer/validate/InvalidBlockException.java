package org.wuhollow.peer.validate;

/** A block is not the next final block of the chain. */
public final class InvalidBlockException extends Exception {
  private static final long serialVersionUID = 1L;

  InvalidBlockException(RuntimeException cause) {
    super(cause.getMessage(), cause);
  }
}
