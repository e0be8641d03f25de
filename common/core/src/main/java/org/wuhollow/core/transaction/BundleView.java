package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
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
  private static final byte[] KIND_BYTES = {0, 1, 2, 3};

  private byte[] bytes = new byte[0];
  private int[] offsets = new int[0];
  private byte[] leafHashes = new byte[0];
  private int entryCount;
  private List<Endorsement> endorsements = List.of();
  private @Nullable SessionSignature session;
  private @Nullable Hash sessionDigest;
  // One for each entry that starts a SessionRun, in order.
  private final List<SessionSignature> runSessions = new ArrayList<>();
  private List<SessionRun> runs = List.of();

  /** Decodes no proposal or result. Throws {@link MalformedDataException}. */
  public void readBundle(ByteString encoded) {
    ByteReader reader = new ByteReader(encoded);
    bytes = reader.getArray();
    int declaredCount = Bundle.readTransactionCount(reader);
    entryCount = reader.readCount();
    int transactionCount = 0;
    int delegatedCount = 0;
    boolean hasRuns = false;
    for (int i = 0; i < entryCount; i++) {
      readEntry(reader, i);
      transactionCount += isTransaction(i) ? 1 : 0;
      hasRuns |= startsSession(i);
      delegatedCount += isDelegated(i) && !hasRuns ? 1 : 0;
    }
    readRuns(hasRuns);
    endorsements = reader.readList(item -> Endorsement.decode(entryCount, item));
    session =
        delegatedCount == 0 && reader.getRemaining() == 0
            ? null
            : SessionSignature.decode(delegatedCount, reader.readRaw(reader.getRemaining()));
    if (hasRuns && session != null) {
      throw new MalformedDataException("the bundle has a session, and so do its entries");
    }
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

  public boolean hasSessionRuns() {
    return !runs.isEmpty();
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

  public Authorization.@Nullable InlineDelegation findInlineDelegation(int index) {
    return getKind(index) == Authorization.INLINE_DELEGATION
        ? (Authorization.InlineDelegation)
            Authorization.decodeFields(getKind(index), createReader(index, AUTHORIZATION_START))
        : null;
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
    Hash runDigest = null;
    for (int i = 0, idIndex = 0, runIndex = 0; i < entryCount; i++) {
      if (startsSession(i)) {
        runDigest = computeRunDigest(runIndex++, ids.listIterator(idIndex));
      }
      if (isDelegated(i)) {
        delegatedIds.add(ids.get(idIndex));
      }
      if (isTransaction(i)) {
        storeLeafHash(ids.get(idIndex++), i, runDigest);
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
                  reader.readBytes(),
                  getEntrySession(i))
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
    boolean startsSession = startsSession(index);
    Authorization.decodeFields(startsSession ? kind - Bundle.STARTS_SESSION : kind, reader);
    offsets[first + AUTHORIZATION_END] = reader.getArrayOffset();
    offsets[first + RESULT_START] = reader.skipRaw(reader.readInt());
    offsets[first + RESULT_END] = reader.getArrayOffset();
    if (startsSession && reader.readBytes().isEmpty()) {
      throw new MalformedDataException("the session of entry " + index + " is empty");
    }
  }

  private void readRuns(boolean hasRuns) {
    runs = hasRuns ? SessionRun.listRuns(entryCount, this::getEntrySession) : List.of();
    runSessions.clear();
    for (SessionRun run : runs) {
      int delegatedCount = 0;
      for (int i = run.startIndex(); i < run.endIndex(); i++) {
        delegatedCount += isDelegated(i) ? 1 : 0;
      }
      runSessions.add(SessionSignature.decode(delegatedCount, run.session()));
    }
  }

  /** {@code ids} starts at the run's first transaction. */
  private Hash computeRunDigest(int runIndex, Iterator<Hash> ids) {
    List<Hash> delegatedIds =
        runs.get(runIndex)
            .listDelegatedIds(
                index -> {
                  Hash id = isTransaction(index) ? ids.next() : null;
                  return isDelegated(index) ? id : null;
                });
    SessionSignature runSession = runSessions.get(runIndex);
    return runSession.computeSessionDigest(runSession.computeIdsDigest(delegatedIds));
  }

  private ByteString getEntrySession(int index) {
    return startsSession(index)
        ? new ByteReader(bytes, getOffset(index, RESULT_END), bytes.length).readBytes()
        : ByteString.EMPTY;
  }

  private boolean startsSession(int index) {
    int kind = bytes[getOffset(index, KIND)] - Bundle.STARTS_SESSION;
    return kind == Authorization.INLINE_DELEGATION || kind == Authorization.RECORDED_DELEGATION;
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

  private void storeLeafHash(Hash id, int index, @Nullable Hash runDigest) {
    Hasher hasher;
    if (isDelegated(index)) {
      hasher =
          runDigest == null
              ? new Hasher(HashDomain.DELEGATED_LEAF)
              : new Hasher(HashDomain.SHARED_LEAF).update(runDigest);
      hasher.update(id).update(KIND_BYTES, getKind(index), 1);
    } else {
      hasher = new Hasher(HashDomain.TRANSACTION_LEAF).update(id);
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
    return bytes[getOffset(index, KIND)] & ~Bundle.STARTS_SESSION;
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
