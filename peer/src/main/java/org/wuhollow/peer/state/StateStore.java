package org.wuhollow.peer.state;

import java.io.IOException;
import java.util.List;

/**
 * Holds the world state. It has no log of its own: after a crash it is as it was after some earlier
 * {@link #apply}, and the savepoint of that call tells the caller where to resume. One thread calls
 * all methods; snapshots are read from any.
 */
public interface StateStore extends AutoCloseable {
  /** Returns the savepoint of the last change that the store holds. */
  byte[] getSavepoint() throws IOException;

  /** Atomically applies {@code changes} in order, and records the opaque {@code savepoint}. */
  void apply(List<StateChange> changes, byte[] savepoint) throws IOException;

  /** Like {@link #apply(List, byte[])}. The store keeps no reference to {@code changes}. */
  default void apply(ChangeBatch changes, byte[] savepoint) throws IOException {
    apply(changes.toList(), savepoint);
  }

  /** Returns a view of everything applied so far. */
  StateSnapshot createSnapshot();

  /** Starts to make everything applied so far durable, without waiting. */
  void startFlush() throws IOException;

  /** Makes everything durable. All snapshots must be closed first. */
  @Override
  void close() throws IOException;
}
