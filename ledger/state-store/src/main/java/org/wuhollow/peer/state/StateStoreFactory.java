package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Optional;

/** Opens, creates and discards the one state store of a peer. */
public interface StateStoreFactory {
  /** Receives rows in strictly ascending key order. */
  @FunctionalInterface
  interface RowSink {
    void addRow(ByteString stateKey, StateEntry entry);

    /** Like {@link #addRow}. Only the sink of {@link StateStore#applyRows} takes deletions. */
    default void addEncodedRow(EncodedRow row) {
      addRow(row.copyKey(), row.copyEntry());
    }
  }

  /** Produces a whole state, and throws if that state turns out to be wrong. */
  @FunctionalInterface
  interface RowSource {
    void writeRows(RowSink sink) throws IOException;
  }

  /** Rows that are written, but are no store yet. */
  @FunctionalInterface
  interface PendingStore {
    StateStore completeStore(byte[] savepoint) throws IOException;
  }

  /** Returns the store, or empty if it is missing, incomplete, damaged or discarded. */
  Optional<StateStore> open() throws IOException;

  /** Replaces any existing store. A crash or failure leaves one that {@link #open} ignores. */
  StateStore create(RowSource rows, byte[] savepoint) throws IOException;

  /** Begins {@link #create} for a savepoint of which only the {@code height} is known yet. */
  PendingStore prepareStore(RowSource rows, long height) throws IOException;

  /** Makes the next {@link #open} return empty. The store may still be open. */
  void discard() throws IOException;
}
