package org.wuhollow.peer.validate;

import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.wuhollow.core.crypto.Hash;

/**
 * One block's view of the duplicate index. The index takes decisions only in order and for good, so
 * those from the block's first provisional one on wait here until the block ends.
 */
final class BlockDecisions {
  private record Entry(Decision decision, long expiryHeight) {}

  private final DuplicateIndex index;
  private final List<Entry> entries = new ArrayList<>();
  private final Map<Hash, Integer> entryIndexesById = new HashMap<>();
  // Callers choose references, and so their hash codes.
  private final Multiset<ReferenceId> takenReferences =
      TreeMultiset.create(
          Comparator.comparingLong(ReferenceId::high)
              .thenComparingLong(ReferenceId::low)
              .thenComparingInt(ReferenceId::scope));

  BlockDecisions(DuplicateIndex index) {
    this.index = index;
  }

  boolean containsId(Hash id, long expiryHeight) {
    return (!entries.isEmpty() && entryIndexesById.containsKey(id))
        || index.find(id, expiryHeight) != null;
  }

  boolean isTakenAbove(ReferenceId reference, long checkedHeight) {
    return (!entries.isEmpty() && takenReferences.contains(reference))
        ? entries.getFirst().decision().height() > checkedHeight
        : index.isTakenAbove(reference, checkedHeight);
  }

  void addDecision(Decision decision, long expiryHeight, boolean isProvisional) {
    if (entries.isEmpty() && !isProvisional) {
      index.add(decision, expiryHeight);
      return;
    }
    entryIndexesById.put(decision.transactionId(), entries.size());
    entries.add(new Entry(decision, expiryHeight));
    if (decision.takenReference() != null) {
      takenReferences.add(decision.takenReference());
    }
  }

  /** Replaces a provisional decision by {@code conflict}, which takes no reference. */
  void reviseDecision(Hash id, Verdict conflict) {
    int entryIndex = Objects.requireNonNull(entryIndexesById.get(id));
    Entry entry = entries.get(entryIndex);
    if (entry.decision().takenReference() != null) {
      takenReferences.remove(entry.decision().takenReference());
    }
    var revised =
        new Decision(
            id,
            entry.decision().height(),
            entry.decision().index(),
            conflict.flag(),
            conflict.subject(),
            null);
    entries.set(entryIndex, new Entry(revised, entry.expiryHeight()));
  }

  void finishBlock() {
    entries.forEach(entry -> index.add(entry.decision(), entry.expiryHeight()));
  }
}
