package org.wuhollow.peer.validate;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;

/**
 * All decisions of the ledger above one position and up to another, indexed by ID and by reference.
 * Positions have the form of a version.
 */
final class DecisionGeneration {
  /** What a saved generation holds besides its decisions and its tables. */
  record Summary(
      KeyedHash keyedHash,
      long floorPosition,
      long lastPosition,
      long minExpiryHeight,
      long maxExpiryHeight,
      int size) {
    static final int BYTES = 6 * Long.BYTES + Integer.BYTES;

    static Summary createEmpty(long floorPosition) {
      return new Summary(
          KeyedHash.createRandom(), floorPosition, floorPosition, Long.MAX_VALUE, 0, 0);
    }

    static Summary decode(ByteBuffer input) {
      return new Summary(
          new KeyedHash(input.getLong(), input.getLong()),
          input.getLong(),
          input.getLong(),
          input.getLong(),
          input.getLong(),
          input.getInt());
    }
  }

  private final DecisionFile decisions;
  private final DecisionTable<Hash> byId;
  private final DecisionTable<ReferenceId> byReference;
  private final KeyedHash keyedHash;
  private final long floorPosition;
  private long lastPosition;
  private long minExpiryHeight;

  /** Covers the earlier generations too, so that a search can stop here. */
  private long maxExpiryHeight;

  private int size;

  /** The tables are empty until {@link #decodeTables}. */
  DecisionGeneration(Summary summary, SlotPool slotPool, DecisionFile decisions) {
    this.decisions = decisions;
    byId = new DecisionTable<>(slotPool, decisions, Decision::transactionId);
    byReference = new DecisionTable<>(slotPool, decisions, Decision::takenReference);
    keyedHash = summary.keyedHash;
    floorPosition = summary.floorPosition;
    lastPosition = summary.lastPosition;
    minExpiryHeight = summary.minExpiryHeight;
    maxExpiryHeight = summary.maxExpiryHeight;
    size = summary.size;
  }

  DecisionFile getDecisions() {
    return decisions;
  }

  int getSize() {
    return size;
  }

  long getFloorPosition() {
    return floorPosition;
  }

  long getLastPosition() {
    return lastPosition;
  }

  long getLastHeight() {
    return Versions.getHeight(lastPosition);
  }

  long getMaxExpiryHeight() {
    return maxExpiryHeight;
  }

  void raiseMaxExpiryHeight(long expiryHeight) {
    maxExpiryHeight = Math.max(maxExpiryHeight, expiryHeight);
  }

  long getMinExpiryHeight() {
    return minExpiryHeight;
  }

  void add(Decision decision, long expiryHeight) throws IOException {
    decisions.append(decision);
    byId.put(decision.transactionId(), hashId(decision.transactionId()), size);
    ReferenceId reference = decision.takenReference();
    if (reference != null) {
      byReference.put(reference, hashReference(reference), size);
    }
    size++;
    lastPosition = decision.position();
    minExpiryHeight = Math.min(minExpiryHeight, expiryHeight);
    raiseMaxExpiryHeight(expiryHeight);
  }

  @Nullable Decision findById(Hash transactionId) throws IOException {
    return byId.find(transactionId, hashId(transactionId));
  }

  /** Returns the last decision of this generation that took {@code reference}. */
  @Nullable Decision findByReference(ReferenceId reference) throws IOException {
    return byReference.find(reference, hashReference(reference));
  }

  /**
   * Returns the sum of the first slots that the candidates will probe. Overwrites {@code hashes}.
   */
  int prefetchSlots(Slice slice, int[] hashes) {
    int count = 0;
    for (int i = 0; i < slice.size(); i++) {
      Candidate candidate = slice.getCandidate(i);
      if (candidate.failure == null
          && (!decisions.isSealed() || candidate.expiryHeight <= maxExpiryHeight)) {
        hashes[count++] = hashId(slice.getId(candidate));
      }
    }
    int sum = byId.prefetchSlots(hashes, count);
    count = 0;
    for (int i = 0; i < slice.size(); i++) {
      Candidate candidate = slice.getCandidate(i);
      if (candidate.failure == null
          && candidate.hasReferenceId()
          && candidate.checkedHeight < getLastHeight()) {
        hashes[count++] = hashReference(candidate.createReferenceId());
      }
    }
    return sum + byReference.prefetchSlots(hashes, count);
  }

  /** Writes the {@link Summary}, and then the tables. */
  void encode(ByteBuffer output) {
    output.putLong(keyedHash.firstSecret()).putLong(keyedHash.secondSecret());
    output.putLong(floorPosition).putLong(lastPosition);
    output.putLong(minExpiryHeight).putLong(maxExpiryHeight).putInt(size);
    output.put(byId.asByteBuffer()).put(byReference.asByteBuffer());
  }

  /** Returns whether the tables are well formed. */
  boolean decodeTables(ByteBuffer input) {
    int tableBytes = input.remaining() / 2;
    byId.asByteBuffer().put(input.slice(input.position(), tableBytes));
    byReference.asByteBuffer().put(input.slice(input.position() + tableBytes, tableBytes));
    return byId.isWellFormed(size) && byReference.isWellFormed(size);
  }

  void releaseTables() {
    byId.releaseSlots();
    byReference.releaseSlots();
  }

  private int hashId(Hash transactionId) {
    return keyedHash.hashWords(transactionId.word0(), transactionId.word1());
  }

  private int hashReference(ReferenceId reference) {
    return keyedHash.hashWords(
        keyedHash.hashWords(reference.high(), reference.low()), reference.scope());
  }
}
