package org.wuhollow.peer.validate;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.StateChange;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.ValidityFlag;

/** The checks of stage 2 of docs/validity.md that read the state, for one block, in block order. */
final class StatefulValidator {
  private final StateOverlay overlay;
  private final StateSnapshot snapshot;
  private final Limits limits;
  private final VerifiedBlock block;
  private final DuplicateIndex duplicateIndex;
  private final Map<Integer, ReadBudget> budgetByOrganizationId = new HashMap<>();

  /** The current entries of the transaction's key table, followed by its identity record. */
  private final List<@Nullable StateEntry> entries = new ArrayList<>();

  private final List<StateChange> changes = new ArrayList<>();

  /** {@code snapshot} serves range reads, and must be at or above the overlay's floor. */
  StatefulValidator(
      StateOverlay overlay,
      StateSnapshot snapshot,
      VerifiedBlock block,
      DuplicateIndex duplicateIndex) {
    this.block = block;
    this.duplicateIndex = duplicateIndex;
    limits = block.configuration().getLimits();
    this.overlay = overlay;
    this.snapshot = snapshot;
  }

  /** Returns the changes of the last transaction if it was valid, until the next call. */
  List<StateChange> getChanges() {
    return changes;
  }

  /** Applies the transaction's changes to the overlay, at {@code version}, if it is valid. */
  Verdict validateTransaction(Candidate candidate, long version) {
    TransactionResult result = candidate.getResult();
    if (result == null) {
      return Verdict.of(ValidityFlag.CANCELLED);
    }
    int identityIndex = result.keys().size();
    int referenceIndex = identityIndex + 1;
    ReadBudget budget =
        budgetByOrganizationId.computeIfAbsent(
            candidate.getProposal().organizationId(), _ -> ReadBudget.forBlock(limits));
    if (budget.isExhausted()) {
      return Verdict.of(ValidityFlag.READ_BUDGET_EXCEEDED);
    }
    boolean isVersion1 = block.configuration().getRulesVersion() == 1;
    ReadBudget allowance = isVersion1 ? budget.copyRemainder() : ReadBudget.forBlock(limits);
    readEntries(candidate, identityIndex + 1, allowance);
    Verdict rangeFailure = checkRanges(candidate, result, allowance);
    budget.chargeUsageOf(allowance);
    if (allowance.isExceeded()) {
      return Verdict.of(
          isVersion1 ? ValidityFlag.READ_BUDGET_EXCEEDED : ValidityFlag.READ_LIMIT_EXCEEDED);
    }
    if (getVersion(entries.get(identityIndex)) != result.identityVersion()) {
      return Verdict.of(ValidityFlag.IDENTITY_CHANGED);
    }
    ReferenceId reference = ReferenceId.of(candidate.getProposal());
    if (reference != null
        && duplicateIndex.isTakenAbove(reference, candidate.getProposal().checkedHeight())) {
      return Verdict.of(ValidityFlag.REFERENCE_USED);
    }
    boolean hasReference = reference == null && !candidate.getProposal().reference().isEmpty();
    if (hasReference && readEntry(candidate, referenceIndex) != null) {
      return Verdict.of(ValidityFlag.REFERENCE_USED);
    }
    if (result.kind() != ResultKind.EXECUTION) {
      return Verdict.of(
          result.kind() == ResultKind.REJECTION
              ? ValidityFlag.REJECTED
              : ValidityFlag.REFERENCE_CANCELLED);
    }
    if (!result.timeBounds().contains(block.timeMs())) {
      return Verdict.of(ValidityFlag.OUTSIDE_TIME_BOUNDS);
    }
    Verdict failure = checkReads(result);
    failure = failure != null ? failure : rangeFailure;
    failure = failure != null ? failure : checkGuards(candidate, result);
    failure = failure != null ? failure : computeChanges(candidate, result, version);
    if (failure != null) {
      return failure;
    }
    if (hasReference) {
      var holder = new StateEntry(version, OrganizationSet.EMPTY, candidate.getId().toByteString());
      changes.add(new StateChange(candidate.getKey(referenceIndex), holder));
    }
    changes.forEach(overlay::put);
    return Verdict.VALID;
  }

  private void readEntries(Candidate candidate, int keyCount, ReadBudget budget) {
    entries.clear();
    for (int i = 0; i < keyCount && !budget.isExceeded(); i++) {
      StateEntry entry = readEntry(candidate, i);
      budget.chargeKey(entry == null ? 0 : entry.value().size());
      entries.add(entry);
    }
  }

  private @Nullable Verdict checkReads(TransactionResult result) {
    for (int i = 0; i < result.keys().size(); i++) {
      KeyEntry key = result.keys().get(i);
      if (key.isRead() && getVersion(entries.get(i)) != key.readVersion()) {
        return new Verdict(ValidityFlag.READ_CONFLICT, i);
      }
    }
    return null;
  }

  /** Continues after a conflict, because every range is charged. */
  private @Nullable Verdict checkRanges(
      Candidate candidate, TransactionResult result, ReadBudget budget) {
    int contractId = candidate.getProposal().contractId();
    Verdict failure = null;
    for (int i = 0; i < result.ranges().size() && !budget.isExceeded(); i++) {
      RangeRead range = result.ranges().get(i);
      Hash digest =
          overlay.hashRange(
              snapshot,
              StateKeys.create(contractId, range.startKey()),
              RangeRead.createEndStateKey(contractId, range.endKey()),
              range.rowLimit(),
              budget);
      if (failure == null && !digest.equals(range.digest())) {
        failure = new Verdict(ValidityFlag.RANGE_CONFLICT, i);
      }
    }
    return failure;
  }

  private @Nullable Verdict checkGuards(Candidate candidate, TransactionResult result) {
    for (int i = 0; i < result.keys().size(); i++) {
      if (result.keys().get(i).change() != null
          && (i == candidate.getMissingGuardIndex()
              || !result.requiredOrganizations().containsAll(getStoredGuards(entries.get(i))))) {
        return new Verdict(ValidityFlag.GUARD_MISSING, i);
      }
    }
    return null;
  }

  private @Nullable Verdict computeChanges(
      Candidate candidate, TransactionResult result, long version) {
    changes.clear();
    for (int i = 0; i < result.keys().size(); i++) {
      Change change = result.keys().get(i).change();
      StateEntry current = entries.get(i);
      StateEntry next = null;
      if (change instanceof Change.Write write) {
        OrganizationSet guards = write.guards() != null ? write.guards() : getStoredGuards(current);
        next = new StateEntry(version, guards, write.value());
      } else if (change instanceof Change.Add add) {
        if (current == null || !IntegerValues.isInteger(current.value())) {
          return new Verdict(ValidityFlag.DELTA_NOT_INTEGER, i);
        }
        next = applyDeltas(current, add.deltas(), version);
        if (next == null) {
          return new Verdict(ValidityFlag.DELTA_OUT_OF_BOUNDS, i);
        }
      }
      if (change != null) {
        changes.add(new StateChange(candidate.getKey(i), next));
      }
    }
    return null;
  }

  /** Returns null if a sum is out of bounds. */
  private static @Nullable StateEntry applyDeltas(
      StateEntry current, List<Delta> deltas, long version) {
    long value = IntegerValues.decode(current.value());
    for (Delta delta : deltas) {
      if (!delta.isWithinBounds(value)) {
        return null;
      }
      value += delta.amount();
    }
    return new StateEntry(version, current.storedGuards(), IntegerValues.encode(value));
  }

  private @Nullable StateEntry readEntry(Candidate candidate, int keyIndex) {
    StateKey key = candidate.getKey(keyIndex);
    return candidate.isPrefetched(keyIndex)
        ? overlay.get(key, candidate.getPrefetchedEntry(keyIndex))
        : overlay.readEntry(key, snapshot);
  }

  private static long getVersion(@Nullable StateEntry entry) {
    return entry == null ? Versions.ABSENT : entry.version();
  }

  private static OrganizationSet getStoredGuards(@Nullable StateEntry entry) {
    return entry == null ? OrganizationSet.EMPTY : entry.storedGuards();
  }
}
