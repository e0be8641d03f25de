package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.List;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;

/**
 * What a peer's reference index holds for a span of blocks.
 *
 * @param lastUnhashedHeight the last block with a holder of {@link #UNKNOWN_REQUEST}, or {@code
 *     firstHeight - 1}. Up to it, {@code holderSum} takes every request hash as unknown.
 * @param holderSum the sum of {@link #hashHolder} over those blocks' holders, which needs no order
 * @param outsideHolders the holders that the sum does not cover: those in other audited blocks,
 *     which release 0.2.0 could add, and those with a request hash up to {@code lastUnhashedHeight}
 */
record ReferenceSpan(
    String peer,
    int organizationId,
    long firstHeight,
    long lastHeight,
    long lastUnhashedHeight,
    long holderSum,
    List<Holder> outsideHolders) {
  static final int KEY_BYTES = 16;

  /** The request hash of a holder that a peer took from a state key of rules version 1. */
  static final long UNKNOWN_REQUEST = 0;

  record Holder(long height, long hash) {}

  static long hashHolder(
      ByteString key, long position, int flag, long requestHash, ByteString transactionId) {
    ByteString outcome = new FieldWriter().writeUvarint(position).writeUvarint(flag).toByteString();
    ByteString request =
        ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, requestHash));
    return Digest.compute(Digest.AUDIT_SUMMARY, key, outcome, request, transactionId)
        .asReadOnlyByteBuffer()
        .getLong();
  }
}
