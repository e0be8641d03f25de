package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable view of a {@link StateStore}. Thread-safe until it is closed. Damaged data is a
 * {@link StateDamagedException}, and any other failure an {@link java.io.UncheckedIOException}.
 */
public interface StateSnapshot extends RowScanner, AutoCloseable {
  /**
   * The {@code rowLimit} for callers that scan in pages to bound their memory. A scan returns whole
   * values, and each can have up to {@code max_transaction_bytes}.
   */
  int PAGE_ROWS = 64;

  /** Returns null for an absent key. */
  @Nullable StateEntry get(StateKey key);

  /** Returns one element per key, null where the key is absent. */
  @Nullable StateEntry[] getAll(List<StateKey> keys);

  /**
   * Returns the first {@code rowLimit} rows from {@code startKey}, which must not be empty, up to
   * but excluding {@code endKey}.
   */
  @Override
  List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit);

  @Override
  void close();
}
