package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/**
 * The framing of one bundle at a time, as offsets into its bytes. This is the only decoder of a
 * {@link Bundle}. Not thread-safe.
 */
public final class BundleView {
  private static final int KIND = 0;
  private static final int PROPOSAL_START = 1;
  private static final int AUTHORIZATION_START = 2;
  private static final int AUTHORIZATION_END = 3;
  private static final int RESULT_START = 4;
  private static final int RESULT_END = 5;
  private static final int OFFSETS_PER_ENTRY = 6;

  private byte[] bytes = new byte[0];
  private int[] offsets = new int[0];
  private byte[] leafHashes = new byte[0];
  private int entryCount;
  private List<Endorsement> endorsements = List.of();
  private @Nullable SessionSignature session;
  private @Nullable Hash sessionDigest;

  /** Decodes no proposal or result. Throws {@link MalformedDataException}. */
  public void readBundle(ByteString encoded) {
    ByteReader reader = new ByteReader(encoded);
    bytes = reader.getArray();
    int declaredCount = Bundle.readTransactionCount(reader);
    entryCount = reader.readCount();
    int transactionCount = 0;
    int delegatedCount = 0;
    for (int i = 0; i < entryCount; i++) {
      readEntry(reader, i);
      transactionCount += isTransaction(i) ? 1 : 0;
      delegatedCount += isDelegated(i) ? 1 : 0;
    }
    endorsements = reader.readList(item -> Endorsement.decode(entryCount, item));
    session =
        delegatedCount == 0 && reader.getRemaining() == 0
            ? null
            : SessionSignature.decode(delegatedCount, reader.readRaw(reader.getRemaining()));
    for (int i = 1; i < endorsements.size(); i++) {
      if (endorsements.get(i - 1).peerId() >= endorsements.get(i).peerId()) {
        throw new MalformedDataException("endorsement " + i + " is out of order");
      }
    }
    if (transactionCount != declaredCount) {
      throw new MalformedDataException(
          "transaction_count is " + declaredCount + ", but the bundle holds " + transactionCount);
    }
  }

  public int getEntryCount() {
    return entryCount;
  }

  public List<Endorsement> getEndorsements() {
    return endorsements;
  }

  public boolean hasSession() {
    return session != null;
  }

  /** Returns false for a bare hash. */
  public boolean isTransaction(int index) {
    return getKind(index) != Bundle.BARE_HASH;
  }

  public ByteReader createProposalReader(int index) {
    return createReader(index, PROPOSAL_START);
  }

  public ByteReader createResultReader(int index) {
    return createReader(index, RESULT_START);
  }

  /** Computes all that {@link #computeRoot} needs, and returns the transactions' IDs in order. */
  public List<Hash> hashEntries(Hash networkId) {
    if (leafHashes.length < Hash.BYTES * entryCount) {
      leafHashes = new byte[Hash.BYTES * entryCount];
    }
    // One pass per kind of hash, so that the processor can overlap consecutive ones.
    for (int i = 0; i < entryCount; i++) {
      storeNonceOrBareHash(i);
    }
    List<Hash> ids = new ArrayList<>(entryCount);
    for (int i = 0; i < entryCount; i++) {
      if (isTransaction(i)) {
        ids.add(computeId(networkId, i));
      }
    }
    List<Hash> delegatedIds = new ArrayList<>(ids.size());
    for (int i = 0, idIndex = 0; i < entryCount; i++) {
      if (isDelegated(i)) {
        delegatedIds.add(ids.get(idIndex));
      }
      if (isTransaction(i)) {
        storeLeafHash(ids.get(idIndex++), i);
      }
    }
    sessionDigest =
        session == null
            ? null
            : session.computeSessionDigest(session.computeIdsDigest(delegatedIds));
    return ids;
  }

  /** Returns the root that one of the endorsements must sign. */
  public Hash computeRoot(Endorsement endorsement) {
    return endorsement.computeRoot(sessionDigest, leafHashes);
  }

  Bundle toBundle() {
    List<BundleEntry> entries = new ArrayList<>(entryCount);
    for (int i = 0; i < entryCount; i++) {
      var reader = new ByteReader(bytes, getOffset(i, KIND) + 1, bytes.length);
      entries.add(
          isTransaction(i)
              ? new BundleEntry.Transaction(
                  reader.readRaw(Proposal.SALT_BYTES),
                  reader.readBytes(),
                  Authorization.decodeFields(getKind(i), reader),
                  reader.readBytes())
              : new BundleEntry.BareHash(Hash.decode(reader)));
    }
    return new Bundle(entries, endorsements, session);
  }

  private void readEntry(ByteReader reader, int index) {
    int first = OFFSETS_PER_ENTRY * index;
    if (first == offsets.length) {
      offsets = Arrays.copyOf(offsets, 2 * first + 16 * OFFSETS_PER_ENTRY);
    }
    offsets[first + KIND] = reader.getArrayOffset();
    int kind = reader.readByte();
    if (kind == Bundle.BARE_HASH) {
      reader.skipRaw(Hash.BYTES);
      return;
    }
    reader.skipRaw(Proposal.SALT_BYTES);
    offsets[first + PROPOSAL_START] = reader.skipRaw(reader.readInt());
    offsets[first + AUTHORIZATION_START] = reader.getArrayOffset();
    Authorization.decodeFields(kind, reader);
    offsets[first + AUTHORIZATION_END] = reader.getArrayOffset();
    offsets[first + RESULT_START] = reader.skipRaw(reader.readInt());
    offsets[first + RESULT_END] = reader.getArrayOffset();
  }

  /** A nonce occupies the bytes of its entry's leaf hash until that is computed. */
  private void storeNonceOrBareHash(int index) {
    int offset = getOffset(index, KIND) + 1;
    if (isTransaction(index)) {
      new Hasher(HashDomain.NONCE)
          .update(bytes, offset, Proposal.SALT_BYTES)
          .finishInto(leafHashes, Hash.BYTES * index);
    } else {
      System.arraycopy(bytes, offset, leafHashes, Hash.BYTES * index, Hash.BYTES);
    }
  }

  private Hash computeId(Hash networkId, int index) {
    return new Hasher(HashDomain.TRANSACTION_ID)
        .update(networkId)
        .update(leafHashes, Hash.BYTES * index, Hash.BYTES)
        .update(bytes, getOffset(index, PROPOSAL_START), getLength(index, PROPOSAL_START))
        .finish();
  }

  private void storeLeafHash(Hash id, int index) {
    Hasher hasher =
        new Hasher(isDelegated(index) ? HashDomain.DELEGATED_LEAF : HashDomain.TRANSACTION_LEAF)
            .update(id);
    if (isDelegated(index)) {
      hasher.update(bytes, getOffset(index, KIND), 1);
    }
    hasher
        .update(bytes, getOffset(index, AUTHORIZATION_START), getLength(index, AUTHORIZATION_START))
        .update(bytes, getOffset(index, RESULT_START), getLength(index, RESULT_START))
        .finishInto(leafHashes, Hash.BYTES * index);
  }

  private boolean isDelegated(int index) {
    return isTransaction(index) && getKind(index) != Authorization.DIRECT;
  }

  private int getKind(int index) {
    return bytes[getOffset(index, KIND)];
  }

  private ByteReader createReader(int index, int field) {
    return new ByteReader(bytes, getOffset(index, field), getOffset(index, field + 1));
  }

  private int getLength(int index, int field) {
    return getOffset(index, field + 1) - getOffset(index, field);
  }

  private int getOffset(int index, int field) {
    return offsets[OFFSETS_PER_ENTRY * index + field];
  }
}
