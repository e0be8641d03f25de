package org.wuhollow.replica;

/** A failure that no retry can remove. Its message holds no password. */
public final class ReplicaException extends RuntimeException {
  private static final long serialVersionUID = 1;

  ReplicaException(String message) {
    super(message);
  }
}
