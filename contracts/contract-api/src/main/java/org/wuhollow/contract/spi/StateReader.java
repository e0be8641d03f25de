package org.wuhollow.contract.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An immutable snapshot of one contract's keys, without the contract ID's byte. */
public interface StateReader {
  /** A key that exists, with ascending stored guards. */
  @SuppressWarnings("ArrayRecordComponent")
  record Row(byte[] key, long version, List<Integer> guards, byte[] value) {}

  @Nullable Row get(byte[] key);

  /** Returns the first rows of [startKey, endKey), where an empty {@code endKey} is unbounded. */
  List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit);
}
