package org.wuhollow.peer.ledger;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.state.RowScanner;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateRow;

/** The state after one whole block. Thread-safe until it is closed. */
public interface LedgerSnapshot extends RowScanner, AutoCloseable {
  long getHeight();

  /** Returns the configuration in force after {@link #getHeight}. */
  NetworkConfiguration getConfiguration();

  /** Returns null for an absent key. */
  @Nullable StateEntry get(ByteString stateKey);

  /** Reads non-empty keys as one batch. The result has null for an absent key. */
  default @Nullable StateEntry[] getAll(List<ByteString> stateKeys) {
    return stateKeys.stream().map(this::get).toArray(StateEntry[]::new);
  }

  /**
   * Returns the first {@code rowLimit} rows from {@code startKey} up to but excluding {@code
   * endKey}, in ascending unsigned order. Both bounds are state keys.
   */
  @Override
  List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit);

  @Override
  void close();
}
