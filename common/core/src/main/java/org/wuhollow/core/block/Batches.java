package org.wuhollow.core.block;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.transaction.Bundle;

/** The encoding of a list of bundles. Decoding throws {@link MalformedDataException}. */
public final class Batches {
  private Batches() {}

  public static ByteString encode(List<ByteString> bundles) {
    int capacity = 16;
    for (ByteString bundle : bundles) {
      capacity += bundle.size() + 10;
    }
    ByteWriter writer =
        new ByteWriter(capacity).writeList(bundles, (bundle, output) -> output.writeBytes(bundle));
    return writer.toByteString();
  }

  /** Returns views of the bundles. */
  public static List<ByteString> decode(ByteString batch) {
    ByteReader reader = new ByteReader(batch);
    List<ByteString> bundles =
        reader.readList("bundle count", Bundle.MAX_TRANSACTIONS, ByteReader::readBytes);
    reader.requireEnd();
    if (bundles.isEmpty()) {
      throw new MalformedDataException("a batch has no bundle");
    }
    return bundles;
  }

  /** Returns the declared count, and checks nothing after it. */
  public static int readBundleCount(ByteString batch) {
    return new ByteReader(batch).readInt("bundle count", 1, Bundle.MAX_TRANSACTIONS);
  }

  /** Checks the framing and returns the sum of the bundles' declared counts. */
  public static int countTransactions(ByteString batch) {
    int count = 0;
    for (ByteString bundle : decode(batch)) {
      count += Bundle.readTransactionCount(bundle);
      if (count > Bundle.MAX_TRANSACTIONS) {
        throw new MalformedDataException(
            "a batch declares more than " + Bundle.MAX_TRANSACTIONS + " transactions");
      }
    }
    return count;
  }
}
