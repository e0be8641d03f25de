package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;

/**
 * A scan and the digest of what it returned. The bounds are relative to the contract.
 *
 * @param endKey exclusive; empty for the end of the contract's keys
 */
public record RangeRead(ByteString startKey, ByteString endKey, int rowLimit, Hash digest) {
  public static ByteString createEndStateKey(int contractId, ByteString endKey) {
    return endKey.isEmpty()
        ? StateKeys.createUpperBound(contractId)
        : StateKeys.create(contractId, endKey);
  }

  /** Returns the sum that {@code max_range_rows} limits. */
  public static long sumRowLimits(List<RangeRead> ranges) {
    long sum = 0;
    for (int i = 0; i < ranges.size(); i++) {
      sum += ranges.get(i).rowLimit;
    }
    return sum;
  }

  static RangeRead decode(ByteReader reader) {
    return new RangeRead(
        StateKeys.readKey(reader, 0),
        StateKeys.readKey(reader, 0),
        reader.readInt("row_limit", 1, Integer.MAX_VALUE),
        Hash.decode(reader));
  }

  void encode(ByteWriter writer) {
    digest.encode(writer.writeBytes(startKey).writeBytes(endKey).writeUvarint(rowLimit));
  }
}
