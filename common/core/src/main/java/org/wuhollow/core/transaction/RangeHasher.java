package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/** Computes a range digest from the rows in key order. */
public final class RangeHasher {
  private final ByteWriter rows = new ByteWriter();

  public void addRow(ByteString stateKey, long version) {
    rows.writeBytes(StateKeys.getContractKey(stateKey)).writeUvarint(version);
  }

  public Hash finish() {
    return new Hasher(HashDomain.RANGE).update(rows).finish();
  }
}
