package org.wuhollow.peer.validate;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;

/** Consecutive decisions, indexed by ID and by reference, with the heights that they span. */
final class DecisionGeneration {
  private final DecisionFile decisions;
  private final DecisionTable<Hash> byId;
  private final DecisionTable<ReferenceId> byReference;
  private int size;
  private long lastHeight;
  private long minExpiryHeight = Long.MAX_VALUE;

  /** Covers the earlier generations too, so that a search can stop here. */
  private long maxExpiryHeight;

  DecisionGeneration(SlotPool slotPool, DecisionFile decisions, long earlierMaxExpiryHeight) {
    maxExpiryHeight = earlierMaxExpiryHeight;
    this.decisions = decisions;
    byId = new DecisionTable<>(slotPool, decisions, Decision::transactionId);
    byReference = new DecisionTable<>(slotPool, decisions, Decision::takenReference);
  }

  static int computeTableHash(Hash transactionId) {
    return KeyedHash.hashWords(transactionId.word0(), transactionId.word1());
  }

  int getSize() {
    return size;
  }

  long getLastHeight() {
    return lastHeight;
  }

  long getMaxExpiryHeight() {
    return maxExpiryHeight;
  }

  boolean spansExpiryHeight(long expiryHeight) {
    return expiryHeight >= minExpiryHeight && expiryHeight <= maxExpiryHeight;
  }

  void add(Decision decision, long expiryHeight) throws IOException {
    decisions.append(decision);
    byId.put(decision.transactionId(), computeTableHash(decision.transactionId()), size);
    ReferenceId reference = decision.takenReference();
    if (reference != null) {
      byReference.put(reference, reference.computeTableHash(), size);
    }
    size++;
    lastHeight = decision.height();
    minExpiryHeight = Math.min(minExpiryHeight, expiryHeight);
    maxExpiryHeight = Math.max(maxExpiryHeight, expiryHeight);
  }

  @Nullable Decision findById(Hash transactionId, int hash) throws IOException {
    return byId.find(transactionId, hash);
  }

  /** Returns the last decision of this generation that took {@code reference}. */
  @Nullable Decision findByReference(ReferenceId reference, int hash) throws IOException {
    return byReference.find(reference, hash);
  }

  void delete() throws IOException {
    byId.releaseSlots();
    byReference.releaseSlots();
    decisions.delete();
  }
}
