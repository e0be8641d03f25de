package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/**
 * What a peer's reference index holds for a span of blocks.
 *
 * @param holderSum the sum of {@link #hashHolder} over those blocks' holders, which needs no order
 * @param outsideHolders the run's holders in other audited blocks, which release 0.2.0 could add
 */
record ReferenceSpan(
    String peer,
    int organizationId,
    long firstHeight,
    long lastHeight,
    long holderSum,
    List<Holder> outsideHolders) {
  static final int KEY_BYTES = 16;

  record Holder(long height, long hash) {}

  static long hashHolder(ByteString key, long position, int flag, ByteString transactionId) {
    ByteString outcome = new FieldWriter().writeUvarint(position).writeUvarint(flag).toByteString();
    return Digest.compute(Digest.AUDIT_SUMMARY, key, outcome, transactionId)
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
