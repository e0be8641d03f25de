package org.wuhollow.peer.contract;

import java.util.List;
import org.wuhollow.contract.spi.StateReader;

/** A state in which every key exists, with itself as its value. */
final class EchoStateReader implements StateReader {
  @Override
  public Row get(byte[] key) {
    return new Row(key, 1, List.of(), key);
  }

  @Override
  public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    return List.of(get(startKey));
  }
}
