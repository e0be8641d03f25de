package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.util.List;

/** The part of an index that is not in a run yet. */
interface IndexBuffer extends PostingSource {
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
