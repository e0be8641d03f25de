package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.run.HeightSpan;
import org.wuhollow.peer.run.RunEntry;
import org.wuhollow.peer.run.RunIndex;
import org.wuhollow.peer.run.RunKey;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The transaction that took a reference.
 *
 * @param position its height and index, packed by {@link Versions}
 * @param requestHash its request tag if it has one, otherwise the first 64 bits of its request
 *     hash, or {@link #UNKNOWN_REQUEST}
 */
public record Holder(
    RunKey key, long position, ValidityFlag flag, long requestHash, Hash transactionId)
    implements RunEntry<Holder> {

  /** The state keys of rules version 1 do not hold the request. */
  static final long UNKNOWN_REQUEST = 0;

  public static RunKey computeKey(ByteString reference) {
    Hash hash = Hash.compute(HashDomain.REFERENCE, reference);
    return new RunKey(hash.word0(), hash.word1());
  }

  /** Returns the key of a reference of the identities that are confined to {@code customer}. */
  static RunKey computeKey(String customer, ByteString reference) {
    Hash hash =
        new Hasher(HashDomain.CUSTOMER_REFERENCE)
            .update(
                new ByteWriter().writeBytes(ByteString.copyFromUtf8(customer)).writeRaw(reference))
            .finish();
    return new RunKey(hash.word0(), hash.word1());
  }

  /** Returns the holder at or below {@code height}. Throws {@link RunIndex.IncompleteException}. */
  public static Optional<Holder> findHolder(RunIndex<Holder> index, RunKey key, long height)
      throws InterruptedException {
    return Optional.ofNullable(index.findEntry(key, height).entry())
        .filter(holder -> holder.getHeight() <= height);
  }

  /** The transaction must {@linkplain ProposalView#takesReference take a reference}. */
  static Holder fromTransaction(
      RunKey key,
      ProposalView proposal,
      @Nullable ByteString result,
      Hash id,
      ValidityFlag flag,
      long position) {
    return new Holder(key, position, flag, readRequestHash(proposal, result), id);
  }

  /** Returns the value for {@link #requestHash}. */
  static long readRequestHash(ProposalView proposal, @Nullable ByteString result) {
    ByteString tag =
        result == null || result.isEmpty()
            ? ByteString.EMPTY
            : ResultView.parse(proposal, result, NetworkConfiguration.RULES_VERSION).requestTag();
    return tag.isEmpty() ? proposal.computeRequestHash().word0() : convertTag(tag);
  }

  static long convertTag(ByteString requestTag) {
    return requestTag.asReadOnlyByteBuffer().getLong();
  }

  public static Holder read(ByteBuffer records, int offset) {
    long outcome = records.getLong(offset + 16);
    return new Holder(
        RunKey.read(records, offset),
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

  /** The first holder of a reference keeps it. */
  @Override
  public Holder combineWith(Holder other) {
    return position <= other.position ? this : other;
  }

  @Override
  public boolean belongsTo(HeightSpan span) {
    return span.contains(getHeight());
  }

  @Override
  public void write(ByteBuffer records) {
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
