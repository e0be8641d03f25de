package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.UUID;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.Proposal;

/**
 * What an index file holds for the positions above {@code startPosition} and up to {@code
 * endPosition}.
 *
 * @param entrySum the sum of its entries' hashes, which needs no order
 * @param minExpiryHeight a lookup skips the file for an expiry height outside the two bounds
 */
record IndexSpan(
    String peer,
    Path file,
    Kind kind,
    long startPosition,
    long endPosition,
    long entrySum,
    long minExpiryHeight,
    long maxExpiryHeight) {
  private static final int REFERENCE_BYTES = 20;
  static final ByteString NO_REFERENCE = ByteString.copyFrom(new byte[REFERENCE_BYTES]);
  static final int STATUS_PREFIX_BITS = 42;

  enum Kind {
    STATUS,
    DUPLICATE
  }

  static long hashStatusEntry(long idPrefix, long position) {
    return hashFields(ByteString.EMPTY, idPrefix, position);
  }

  static long hashDecision(DecisionTables.Keys keys, int flag, int subject, long position) {
    return hashFields(
        keys.transactionId().concat(keys.reference()),
        ((long) subject << Byte.SIZE) + flag,
        position);
  }

  /** Returns the reference of a proposal of rules version 2 or later, as a decision stores it. */
  static ByteString encodeReference(Proposal proposal) {
    ByteBuffer encoded = ByteBuffer.allocate(REFERENCE_BYTES);
    if (proposal.isReferenceAUuid()) {
      UUID uuid = UUID.fromString(proposal.reference().toStringUtf8());
      encoded
          .putInt(proposal.organizationId())
          .putLong(uuid.getMostSignificantBits())
          .putLong(uuid.getLeastSignificantBits());
    } else {
      byte[] organization =
          ByteBuffer.allocate(Digest.BYTES).putLong(proposal.organizationId()).array();
      ByteBuffer hash =
          Digest.compute(
                  Digest.REFERENCE_KEY, ByteString.copyFrom(organization), proposal.reference())
              .asReadOnlyByteBuffer();
      encoded
          .putInt((int) hash.getLong() | Integer.MIN_VALUE)
          .putLong(hash.getLong())
          .putLong(hash.getLong());
    }
    return ByteString.copyFrom(encoded.array());
  }

  private static long hashFields(ByteString bytes, long number, long position) {
    ByteString numbers =
        new FieldWriter().writeUvarint(number).writeUvarint(position).toByteString();
    return Digest.compute(Digest.AUDIT_SUMMARY, bytes, numbers).asReadOnlyByteBuffer().getLong();
  }
}
