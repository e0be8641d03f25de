package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.transaction.TransactionResult;

/** The part of an index that is not in a run yet. */
interface IndexBuffer extends PostingSource {
  /** Returns false only if the encoded result has no key that this index covers. */
  default boolean mayCover(ByteString encodedResult) {
    return true;
  }

  /** Adds the changes of a valid transaction of the index's contract. */
  void addTransaction(String function, TransactionResult result, long blockTimeMs);

  int getPostingCount();

  static boolean hasAnyPrefix(ByteString stateKey, List<ByteString> prefixes) {
    for (ByteString prefix : prefixes) {
      if (stateKey.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
