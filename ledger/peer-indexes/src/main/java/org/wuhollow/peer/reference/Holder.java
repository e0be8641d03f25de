package org.wuhollow.peer.reference;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Objects;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The transaction that took a reference.
 *
 * @param position its height and index, packed by {@link Versions}
 * @param requestHash the first 64 bits of its request hash, or {@link #UNKNOWN_REQUEST}
 */
record Holder(
    ReferenceKey key, long position, ValidityFlag flag, long requestHash, Hash transactionId) {
  static final int BYTES = 64;

  /** The state keys of rules version 1 do not hold the request. */
  static final long UNKNOWN_REQUEST = 0;

  static final Comparator<Holder> BY_KEY_THEN_POSITION =
      Comparator.comparing(Holder::key).thenComparingLong(Holder::position);

  /** The transaction must {@linkplain ProposalView#takesReference take a reference}. */
  static Holder fromTransaction(ProposalView proposal, Hash id, ValidityFlag flag, long position) {
    return new Holder(
        ReferenceKey.of(proposal.decodeReference()),
        position,
        flag,
        proposal.computeRequestHash().word0(),
        id);
  }

  static ReferenceKey readKey(ByteBuffer records, int index) {
    return new ReferenceKey(records.getLong(index * BYTES), records.getLong(index * BYTES + 8));
  }

  static Holder read(ByteBuffer records, int index) {
    int offset = index * BYTES;
    long outcome = records.getLong(offset + 16);
    return new Holder(
        readKey(records, index),
        outcome >>> Byte.SIZE,
        Objects.requireNonNullElse(
            ValidityFlag.forNumber((int) (outcome & 0xff)), ValidityFlag.VALIDITY_FLAG_UNSPECIFIED),
        records.getLong(offset + 24),
        new Hash(
            records.getLong(offset + 32),
            records.getLong(offset + 40),
            records.getLong(offset + 48),
            records.getLong(offset + 56)));
  }

  void write(ByteBuffer records) {
    records
        .putLong(key.high())
        .putLong(key.low())
        .putLong((position << Byte.SIZE) | flag.getNumber())
        .putLong(requestHash)
        .putLong(transactionId.word0())
        .putLong(transactionId.word1())
        .putLong(transactionId.word2())
        .putLong(transactionId.word3());
  }

  long getHeight() {
    return Versions.getHeight(position);
  }
}
