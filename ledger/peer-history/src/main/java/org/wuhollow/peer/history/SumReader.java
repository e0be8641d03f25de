package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import org.wuhollow.core.transaction.Versions;

/** The sums of one {@link SumLog} after one block. */
public final class SumReader {
  private final SumLog log;
  private final TemporalReader entries;
  private final SumChanges changes;

  SumReader(SumLog log, TemporalReader entries) {
    this.log = log;
    this.entries = entries;
    changes = log.readChanges(entries.snapshot(), Versions.getHeight(entries.version()));
  }

  public BigInteger getSum(String name) {
    byte[] key = StoreKeys.createKey(log.space(), ByteString.copyFromUtf8(name));
    return SumLog.decodeSum(entries.findEntry(key)).add(changes.getChange(name));
  }

  /**
   * Visits the sums that are not 0 and have {@code prefix}, in UTF-8 order from {@code startName}
   * on, until {@code visitor} returns false.
   */
  public void visitSums(String prefix, String startName, BiPredicate<String, BigInteger> visitor) {
    byte[] startKey =
        createKey(ByteString.copyFromUtf8(startName.startsWith(prefix) ? startName : prefix));
    byte[] endKey = createKey(HistoryView.createPrefixEnd(prefix));
    NavigableMap<byte[], BigInteger> pending = new TreeMap<>(Arrays::compareUnsigned);
    changes.visitChanges(
        prefix, (name, amount) -> pending.put(createKey(ByteString.copyFromUtf8(name)), amount));
    pending.headMap(startKey).clear();
    try (TemporalCursor cursor = entries.openCursor(startKey, endKey)) {
      TemporalEntry entry = cursor.readNext();
      while (entry != null || !pending.isEmpty()) {
        byte[] key;
        BigInteger sum = BigInteger.ZERO;
        if (entry != null
            && (pending.isEmpty()
                || Arrays.compareUnsigned(entry.logicalKey(), pending.firstKey()) <= 0)) {
          key = entry.logicalKey();
          sum = SumLog.decodeSum(entry);
          entry = cursor.readNext();
        } else {
          key = pending.firstKey();
        }
        if (!pending.isEmpty() && Arrays.equals(key, pending.firstKey())) {
          sum = sum.add(pending.pollFirstEntry().getValue());
        }
        if (sum.signum() != 0
            && !visitor.test(StoreKeys.readPart(StoreKeys.openParts(key)).toStringUtf8(), sum)) {
          return;
        }
      }
    }
  }

  private byte[] createKey(ByteString name) {
    return StoreKeys.createKey(log.space(), name);
  }
}
