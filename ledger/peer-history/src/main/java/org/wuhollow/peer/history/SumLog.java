package org.wuhollow.peer.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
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

  static void addAmount(Map<String, BigInteger> sums, String name, BigInteger amount) {
    sums.merge(name, amount, BigInteger::add);
  }

  /** Returns the number of sums that the block changed. */
  int appendBlock(StoreBatch batch, long height, Map<String, BigInteger> changes) {
    changes.values().removeIf(amount -> amount.signum() == 0);
    if (!changes.isEmpty()) {
      var writer = new ByteWriter(64 * changes.size());
      changes.forEach(
          (name, amount) ->
              writer.writeBytes(name.getBytes(UTF_8)).writeBytes(amount.toByteArray()));
      batch.putValue(createKey(height, CHANGES), writer.toByteArray());
    }
    return changes.size();
  }

  /** The snapshot of {@code batch} must be at {@code height}. */
  void writeCheckpoint(StoreBatch batch, long height) {
    addToEntries(
        batch, readChanges(batch.getSnapshot(), height), TemporalReader.getLastVersion(height));
    batch.putValue(createKey(height, CHECKPOINT), new byte[0]);
  }

  void addToEntries(StoreBatch batch, Map<String, BigInteger> changes, long version) {
    changes.forEach(
        (name, amount) -> {
          if (amount.signum() == 0) {
            return;
          }
          byte[] key = StoreKeys.createKey(space, ByteString.copyFromUtf8(name));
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
  Map<String, BigInteger> readChanges(StoreSnapshot snapshot, long height) {
    Map<String, BigInteger> changes = new HashMap<>();
    try (StoreSnapshot.Cursor items =
        snapshot.openCursor(createKey(height, CHECKPOINT), createKey(0, CHANGES))) {
      for (var item = items.readNext();
          item != null && item.key()[item.key().length - 1] == CHANGES;
          item = items.readNext()) {
        var reader = new ByteReader(item.value());
        while (reader.getRemaining() > 0) {
          int length = reader.readCount();
          var name = new String(item.value(), reader.skipRaw(length), length, UTF_8);
          length = reader.readCount();
          addAmount(changes, name, new BigInteger(item.value(), reader.skipRaw(length), length));
        }
      }
    }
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
