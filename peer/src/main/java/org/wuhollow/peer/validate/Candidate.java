package org.wuhollow.peer.validate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * A transaction that passed stage 1, with every key that stage 2 will look up. Key indexes are
 * those of the result's key table, followed by the identity key and, if any, the reference key.
 */
final class Candidate implements StatelessOutcome {
  static final int NO_MISSING_GUARD = Integer.MAX_VALUE;

  /** Bounds the values in memory at once; each can have up to {@code max_transaction_bytes}. */
  private static final int KEYS_PER_READ = 64;

  /** Four times the cost of a grain transaction. Stage 2 reads what the prefetch leaves out. */
  private static final long PREFETCH_UNITS_PER_TRANSACTION = 16;

  private static final @Nullable StateEntry[] NO_ENTRIES = new StateEntry[0];

  private final Hash id;
  private final Proposal proposal;
  private final @Nullable TransactionResult result;
  private final int missingGuardIndex;
  private final List<StateKey> keys;
  private @Nullable StateEntry[] prefetchedEntries = NO_ENTRIES;
  private int prefetchOffset;

  /**
   * Creates a candidate, which is a cancellation if {@code result} is null.
   *
   * @param missingGuardIndex the first changed key with a derived or new guard that is not among
   *     the required organizations, or {@link #NO_MISSING_GUARD}
   */
  Candidate(Hash id, Proposal proposal, @Nullable TransactionResult result, int missingGuardIndex) {
    this.id = id;
    this.proposal = proposal;
    this.result = result;
    this.missingGuardIndex = missingGuardIndex;
    this.keys = result == null ? List.of() : listKeys(proposal, result);
  }

  Hash getId() {
    return id;
  }

  Proposal getProposal() {
    return proposal;
  }

  @Nullable TransactionResult getResult() {
    return result;
  }

  int getMissingGuardIndex() {
    return missingGuardIndex;
  }

  StateKey getKey(int keyIndex) {
    return keys.get(keyIndex);
  }

  /** Reads the candidates' keys in groups, so that the store can overlap their cache misses. */
  static void prefetchEntries(List<StatelessOutcome> outcomes, StateSnapshot snapshot) {
    List<StateKey> allKeys = new ArrayList<>(4 * outcomes.size());
    for (StatelessOutcome outcome : outcomes) {
      if (outcome instanceof Candidate candidate) {
        candidate.prefetchOffset = allKeys.size();
        allKeys.addAll(candidate.keys);
      }
    }
    @Nullable StateEntry[] entries =
        readEntries(
            allKeys, snapshot, new ReadBudget(PREFETCH_UNITS_PER_TRANSACTION * outcomes.size()));
    for (StatelessOutcome outcome : outcomes) {
      if (outcome instanceof Candidate candidate) {
        candidate.prefetchedEntries = entries;
      }
    }
  }

  boolean isPrefetched(int keyIndex) {
    return prefetchOffset + keyIndex < prefetchedEntries.length;
  }

  @Nullable StateEntry getPrefetchedEntry(int keyIndex) {
    return prefetchedEntries[prefetchOffset + keyIndex];
  }

  /** Returns the entries of the first keys, as far as {@code budget} covers them. */
  private static @Nullable StateEntry[] readEntries(
      List<StateKey> keys, StateSnapshot snapshot, ReadBudget budget) {
    @Nullable StateEntry[] entries = new StateEntry[keys.size()];
    for (int start = 0; start < entries.length; start += KEYS_PER_READ) {
      int end = Math.min(start + KEYS_PER_READ, entries.length);
      int index = start;
      for (StateEntry entry : snapshot.getAll(keys.subList(start, end))) {
        entries[index++] = entry;
        budget.chargeKey(entry == null ? 0 : entry.value().size());
      }
      if (budget.isExceeded()) {
        return Arrays.copyOf(entries, start);
      }
    }
    return entries;
  }

  private static List<StateKey> listKeys(Proposal proposal, TransactionResult result) {
    int tableSize = result.keys().size();
    boolean hasReference =
        !proposal.reference().isEmpty() && proposal.checkedHeight() == Proposal.UNCHECKED;
    StateKey[] keys = new StateKey[tableSize + (hasReference ? 2 : 1)];
    for (int i = 0; i < tableSize; i++) {
      keys[i] = new StateKey(result.keys().get(i).stateKey());
    }
    keys[tableSize] = new StateKey(proposal.createIdentityKey());
    if (hasReference) {
      keys[tableSize + 1] = new StateKey(proposal.createReferenceKey());
    }
    return Arrays.asList(keys);
  }
}
