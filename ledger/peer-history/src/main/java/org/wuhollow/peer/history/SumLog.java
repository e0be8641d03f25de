package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;

/**
 * The named sums of one space. A temporal entry for each change would double the cost of a
 * transaction, so a block's changes are one value of a log, and only a checkpoint adds the log to
 * the temporal entries. A sum at a height is its entry plus the log since the last checkpoint.
 */
record SumLog(byte space) {
  static final SumLog INVARIANTS = new SumLog(StoreKeys.INVARIANT);
  static final SumLog TOTALS = new SumLog(StoreKeys.TOTAL);

  private static final byte CHECKPOINT = 0;
  private static final byte CHANGES = 1;

  void appendBlock(StoreBatch batch, long height, byte[] records) {
    if (records.length > 0) {
      batch.putValue(createKey(height, CHANGES), records);
    }
  }

  /** {@code changes} must be all since the last checkpoint, up to {@code height}. */
  void writeCheckpoint(StoreBatch batch, SumChanges changes, long height) {
    addToEntries(batch, changes, TemporalReader.getLastVersion(height));
    batch.putValue(createKey(height, CHECKPOINT), new byte[0]);
  }

  void addToEntries(StoreBatch batch, SumChanges changes, long version) {
    Map<byte[], BigInteger> amountsByKey = new TreeMap<>(Arrays::compareUnsigned);
    changes.visitChanges(
        "",
        (name, amount) ->
            amountsByKey.merge(
                StoreKeys.createKey(space, ByteString.copyFromUtf8(name)),
                amount,
                BigInteger::add));
    batch.prefetchOpenEntries(List.copyOf(amountsByKey.keySet()));
    amountsByKey.forEach(
        (key, amount) -> {
          TemporalEntry current = batch.findOpenEntry(key);
          BigInteger sum = decodeSum(current).add(amount);
          if (current != null) {
            batch.closeEntry(current, version);
          }
          if (sum.signum() != 0) {
            batch.openEntry(new TemporalEntry(key, version, sum.toByteArray()));
          }
        });
  }

  /** Sums the log from the last checkpoint up to {@code height}. */
  SumChanges readChanges(StoreSnapshot snapshot, long height) {
    List<byte[]> blocks = new ArrayList<>();
    try (StoreSnapshot.Cursor items =
        snapshot.openCursor(createKey(height, CHECKPOINT), createKey(0, CHANGES))) {
      for (var item = items.readNext();
          item != null && item.key()[item.key().length - 1] == CHANGES;
          item = items.readNext()) {
        blocks.add(item.value());
      }
    }
    var changes = new SumChanges();
    blocks.reversed().forEach(changes::decodeBlock);
    return changes;
  }

  static BigInteger decodeSum(@Nullable TemporalEntry entry) {
    return entry == null ? BigInteger.ZERO : new BigInteger(entry.payload());
  }

  /** Later heights sort first, and a checkpoint precedes the changes that it includes. */
  private byte[] createKey(long height, byte kind) {
    return new ByteWriter()
        .writeByte(StoreKeys.SUM_LOG)
        .writeByte(space)
        .writeLong(~height)
        .writeByte(kind)
        .toByteArray();
  }
}
