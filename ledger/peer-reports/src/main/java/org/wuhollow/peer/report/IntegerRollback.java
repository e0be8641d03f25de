package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.spi.StateReader.Row;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.index.KeyChange;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * Finds the values of integers at an earlier height by undoing every later block, since a delta
 * names no previous version. A row keeps its current version, because the earlier one is unknown.
 */
final class IntegerRollback extends BlockRollback {
  private static final int ROW_OVERHEAD_BYTES = 200;

  private final ContractDefinition contract;
  private final Function<KeyChange, OptionalLong> replacedIntegers;
  private final byte[] keyPrefix;
  private final int sizeBytes;

  /** Has null for a key that was absent. */
  private final Map<ByteString, @Nullable Row> rows = new HashMap<>();

  private final Set<ByteString> unknownKeys = new HashSet<>();

  /** {@code currentRows} are all rows of a range. One has changed above {@code targetHeight}. */
  IntegerRollback(
      ContractDefinition contract,
      Function<KeyChange, OptionalLong> replacedIntegers,
      List<Row> currentRows,
      long targetHeight) {
    super(
        Versions.getHeight(currentRows.stream().mapToLong(Row::version).max().orElseThrow()),
        targetHeight);
    this.contract = contract;
    this.replacedIntegers = replacedIntegers;
    byte[] firstKey = currentRows.getFirst().key();
    int prefixLength = Arrays.mismatch(firstKey, currentRows.getLast().key());
    keyPrefix = prefixLength < 0 ? firstKey : Arrays.copyOf(firstKey, prefixLength);
    for (Row row : currentRows) {
      if (isInteger(row)) {
        rows.put(ByteString.copyFrom(row.key()), row);
      } else {
        unknownKeys.add(ByteString.copyFrom(row.key()));
      }
    }
    sizeBytes =
        currentRows.stream().mapToInt(row -> ROW_OVERHEAD_BYTES + 2 * row.key().length).sum();
  }

  static boolean isInteger(Row row) {
    return row.value().length == Long.BYTES;
  }

  /** Returns false for a key of the range that is no integer, or whose changes cannot be undone. */
  boolean hasResult(byte[] key) {
    return !unknownKeys.contains(ByteString.copyFrom(key));
  }

  @Nullable Row findRow(byte[] key) {
    return rows.get(ByteString.copyFrom(key));
  }

  @Override
  int estimateBytes() {
    return sizeBytes;
  }

  @Override
  void undoBlock(StoredBlock block) {
    List<KeyChange> changes =
        KeyChange.listChanges(block, contract, keyPrefix).stream()
            .filter(change -> rows.containsKey(StateKeys.getContractKey(change.entry().stateKey())))
            .toList();
    // This can end the request, so it precedes every change of the rows.
    List<OptionalLong> replaced = changes.stream().map(replacedIntegers).toList();
    for (int index = changes.size() - 1; index >= 0; index--) {
      undoChange(changes.get(index), replaced.get(index));
    }
  }

  private void undoChange(KeyChange change, OptionalLong replaced) {
    ByteString key = StateKeys.getContractKey(change.entry().stateKey());
    if (change.entry().readVersion() == Versions.ABSENT) {
      rows.put(key, null);
      unknownKeys.remove(key);
      return;
    }
    Row row = rows.get(key);
    OptionalLong previous =
        row == null ? OptionalLong.empty() : findPreviousValue(row, change, replaced);
    if (row == null || previous.isEmpty()) {
      unknownKeys.add(key);
    } else {
      rows.put(
          key,
          new Row(
              row.key(), row.version(), row.guards(), IntegerValues.encode(previous.getAsLong())));
    }
  }

  private static OptionalLong findPreviousValue(Row row, KeyChange change, OptionalLong replaced) {
    return change.entry().change() instanceof Change.Add
        ? OptionalLong.of(IntegerValues.decode(row.value()) - change.sumDeltas())
        : replaced;
  }
}
