package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/**
 * What an index file holds for the positions above {@code startPosition} and up to {@code
 * endPosition}.
 *
 * @param entrySum the sum of its entries' hashes, which needs no order
 */
record IndexSpan(
    String peer, Path file, Kind kind, long startPosition, long endPosition, long entrySum) {
  static final int STATUS_PREFIX_BITS = 42;

  enum Kind {
    STATUS,
    DUPLICATE
  }

  static long hashStatusEntry(long idPrefix, long position) {
    return hashFields(ByteString.EMPTY, idPrefix, position);
  }

  static long hashDecision(ByteString transactionId, int flag, long position) {
    return hashFields(transactionId, flag, position);
  }

  private static long hashFields(ByteString bytes, long number, long position) {
    ByteString numbers =
        new FieldWriter().writeUvarint(number).writeUvarint(position).toByteString();
    return Digest.compute(Digest.AUDIT_SUMMARY, bytes, numbers).asReadOnlyByteBuffer().getLong();
  }
}
