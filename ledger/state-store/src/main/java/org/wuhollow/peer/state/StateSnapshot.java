package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.StateKeys;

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

  /**
   * What one call of {@link #scanMetadata} has covered.
   *
   * @param endKey the scan has returned all rows from its start key up to but excluding this key
   * @param deletedCount the deleted keys that it passed over, which differs between peers
   */
  record ScanExtent(ByteString endKey, int deletedCount) {}

  /** Returns null for an absent key. */
  @Nullable StateEntry get(StateKey key);

  /** Returns what {@link #get} would for each key, in less time than separate calls. */
  default @Nullable StateEntry[] getAll(List<ByteString> stateKeys) {
    @Nullable StateEntry[] entries = new StateEntry[stateKeys.size()];
    for (int i = 0; i < entries.length; i++) {
      entries[i] = get(new StateKey(stateKeys.get(i)));
    }
    return entries;
  }

  /**
   * Returns the first {@code rowLimit} rows from {@code startKey}, which must not be empty, up to
   * but excluding {@code endKey}.
   */
  @Override
  List<StateRow> scan(ByteString startKey, ByteString endKey, int rowLimit);

  /** Sets the metadata of the batch's keys from {@code startIndex} up to {@code endIndex}. */
  default void probe(ProbeBatch batch, int startIndex, int endIndex) {
    for (int i = startIndex; i < endIndex; i++) {
      setEntry(batch, i, get(new StateKey(batch.copyKey(i))));
    }
  }

  /**
   * Like {@link #scan}, but reads no values, and appends the rows to {@code rows}. It can stop
   * early once it has passed over many deleted keys.
   */
  default ScanExtent scanMetadata(
      ByteString startKey, ByteString endKey, int rowLimit, ProbeBatch rows) {
    List<StateRow> scannedRows = scan(startKey, endKey, rowLimit);
    ByteString nextKey = startKey;
    for (StateRow row : scannedRows) {
      byte[] key = row.stateKey().toByteArray();
      setEntry(rows, rows.addStateKey(key, 0, key.length), row.entry());
      nextKey = StateKeys.createSuccessor(row.stateKey());
    }
    return new ScanExtent(scannedRows.size() < rowLimit ? endKey : nextKey, 0);
  }

  @Override
  void close();

  private static void setEntry(ProbeBatch batch, int index, @Nullable StateEntry entry) {
    if (entry == null) {
      batch.setAbsent(index);
    } else {
      ByteString value = entry.value();
      long integer = IntegerValues.isInteger(value) ? IntegerValues.decode(value) : 0;
      batch.setPresent(index, entry.version(), entry.storedGuards(), value.size(), integer);
    }
  }
}
