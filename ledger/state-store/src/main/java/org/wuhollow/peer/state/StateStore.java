package org.wuhollow.peer.state;

import java.io.IOException;
import java.util.function.Consumer;

/**
 * Holds the world state. It has no log of its own: after a crash it is as it was after some earlier
 * {@link #apply}, and the savepoint of that call tells the caller where to resume. One thread calls
 * all methods; snapshots are read from any.
 */
public interface StateStore extends AutoCloseable {
  /** Returns the savepoint of the last change that the store holds. */
  byte[] getSavepoint() throws IOException;

  /**
   * Atomically applies one block's {@code changes} in order, and records its {@code savepoint}. The
   * store keeps no reference to {@code changes}, whose versions must have the savepoint's height.
   */
  void apply(ChangeBatch changes, byte[] savepoint) throws IOException;

  /**
   * Atomically and durably applies the {@code rowCount} rows of an incremental snapshot, deletions
   * included. No change may have been applied since the store was opened.
   */
  void applyRows(StateStoreFactory.RowSource rows, long rowCount, byte[] savepoint)
      throws IOException;

  /**
   * Waits until a small store has verified its files, and throws {@link StateDamagedException} for
   * damage. A large store returns at once.
   */
  default void awaitVerificationIfSmall() {}

  /** {@code listener} gets a failure of the verification after opening, on any thread. */
  default void addVerificationListener(Consumer<RuntimeException> listener) {}

  /** Returns a view of everything applied so far. */
  StateSnapshot createSnapshot();

  /** Starts to make everything applied so far durable, without waiting. */
  void startFlush() throws IOException;

  /** Makes everything durable. All snapshots must be closed first. */
  @Override
  void close() throws IOException;
}
