package org.wuhollow.peer.validate;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.ValidityFlag;

/** The checks of stage 2 of docs/validity.md, for one block, in block order. */
final class StatefulValidator {
  private final StateOverlay overlay;
  private final StateSnapshot snapshot;
  private final DuplicateIndex duplicateIndex;
  private final Limits limits;
  private final boolean isVersion1;
  private final long timeMs;
  private final Map<Integer, ReadBudget> budgetByOrganizationId = new HashMap<>();
  private int lastOrganizationId;
  private @Nullable ReadBudget lastBudget;

  /** {@code snapshot} must be at or above the overlay's floor. */
  StatefulValidator(
      StateOverlay overlay,
      StateSnapshot snapshot,
      VerifiedBlock block,
      DuplicateIndex duplicateIndex) {
    this.overlay = overlay;
    this.snapshot = snapshot;
    this.duplicateIndex = duplicateIndex;
    limits = block.configuration().getLimits();
    isVersion1 = block.configuration().getRulesVersion() == 1;
    timeMs = block.timeMs();
  }

  /**
   * If the verdict is {@code VALID}, the slice's keys then hold their current guards, and those
   * with deltas their sums.
   */
  Verdict validateTransaction(Candidate candidate, Slice slice) {
    if (duplicateIndex.find(candidate.id(), candidate.proposal().expiryHeight()) != null) {
      return Verdict.of(ValidityFlag.DUPLICATE);
    }
    ResultView result = candidate.result();
    if (result == null) {
      return Verdict.of(ValidityFlag.CANCELLED);
    }
    ReadBudget budget = selectBudget(candidate.proposal().organizationId());
    if (budget.isExhausted()) {
      return Verdict.of(ValidityFlag.READ_BUDGET_EXCEEDED);
    }
    ReadBudget allowance = isVersion1 ? budget.copyRemainder() : ReadBudget.forBlock(limits);
    int identityIndex = candidate.firstKeyIndex() + result.keys().length;
    readKeys(
        slice, candidate.firstKeyIndex(), identityIndex + (candidate.hasReferenceKey() ? 2 : 1));
    ProbeBatch keys = slice.getKeys();
    for (int i = candidate.firstKeyIndex(); i <= identityIndex; i++) {
      allowance.chargeKey(keys.getValueLength(i));
    }
    Verdict rangeFailure = checkRanges(candidate, result, allowance);
    budget.chargeUsageOf(allowance);
    if (allowance.isExceeded()) {
      return Verdict.of(
          isVersion1 ? ValidityFlag.READ_BUDGET_EXCEEDED : ValidityFlag.READ_LIMIT_EXCEEDED);
    }
    Verdict failure = checkRequest(candidate, result, keys, identityIndex);
    failure = failure != null ? failure : checkReads(candidate, result, keys);
    failure = failure != null ? failure : rangeFailure;
    failure = failure != null ? failure : checkGuards(candidate, result, keys);
    failure = failure != null ? failure : sumDeltas(candidate, result, keys);
    return failure != null ? failure : Verdict.VALID;
  }

  private ReadBudget selectBudget(int organizationId) {
    if (lastBudget == null || organizationId != lastOrganizationId) {
      lastOrganizationId = organizationId;
      lastBudget =
          budgetByOrganizationId.computeIfAbsent(organizationId, _ -> ReadBudget.forBlock(limits));
    }
    return lastBudget;
  }

  private void readKeys(Slice slice, int startIndex, int endIndex) {
    slice.probeRemainingKeys(snapshot, startIndex, endIndex);
    for (int i = startIndex; i < endIndex; i++) {
      overlay.refreshKey(slice.getKeys(), i, slice.getKeyHash(i));
    }
  }

  private @Nullable Verdict checkRequest(
      Candidate candidate, ResultView result, ProbeBatch keys, int identityIndex) {
    if (keys.getVersion(identityIndex) != result.identityVersion()) {
      return Verdict.of(ValidityFlag.IDENTITY_CHANGED);
    }
    ReferenceId reference = candidate.reference();
    if (reference != null
        ? duplicateIndex.isTakenAbove(reference, candidate.proposal().checkedHeight())
        : candidate.hasReferenceKey() && keys.getVersion(identityIndex + 1) != Versions.ABSENT) {
      return Verdict.of(ValidityFlag.REFERENCE_USED);
    }
    return switch (result.kind()) {
      case REJECTION -> Verdict.of(ValidityFlag.REJECTED);
      case REFERENCE_CANCELLATION -> Verdict.of(ValidityFlag.REFERENCE_CANCELLED);
      case EXECUTION ->
          result.timeBounds().contains(timeMs)
              ? null
              : Verdict.of(ValidityFlag.OUTSIDE_TIME_BOUNDS);
    };
  }

  private static @Nullable Verdict checkReads(
      Candidate candidate, ResultView result, ProbeBatch keys) {
    for (int i = 0; i < result.keys().length; i++) {
      if (result.keys()[i].conflictsWith(keys.getVersion(candidate.firstKeyIndex() + i))) {
        return new Verdict(ValidityFlag.READ_CONFLICT, i);
      }
    }
    return null;
  }

  /** Continues after a conflict, because every range is charged. */
  private @Nullable Verdict checkRanges(Candidate candidate, ResultView result, ReadBudget budget) {
    int contractId = candidate.proposal().contractId();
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

  private static @Nullable Verdict checkGuards(
      Candidate candidate, ResultView result, ProbeBatch keys) {
    for (int i = 0; i < result.keys().length; i++) {
      OrganizationSet storedGuards = keys.getGuards(candidate.firstKeyIndex() + i);
      if (i == candidate.missingGuardIndex()
          || (result.keys()[i].isChanged()
              && !result.requiredOrganizations().containsAll(storedGuards))) {
        return new Verdict(ValidityFlag.GUARD_MISSING, i);
      }
    }
    return null;
  }

  /** Replaces the integer of each key with deltas by its sum. No other transaction reads it. */
  private static @Nullable Verdict sumDeltas(
      Candidate candidate, ResultView result, ProbeBatch keys) {
    for (int i = 0; i < result.keys().length; i++) {
      if (!result.keys()[i].hasDeltas()) {
        continue;
      }
      int keyIndex = candidate.firstKeyIndex() + i;
      if (!keys.isInteger(keyIndex)) {
        return new Verdict(ValidityFlag.DELTA_NOT_INTEGER, i);
      }
      long sum = keys.getInteger(keyIndex);
      for (Delta delta : result.keys()[i].getDeltas()) {
        if (!delta.isWithinBounds(sum)) {
          return new Verdict(ValidityFlag.DELTA_OUT_OF_BOUNDS, i);
        }
        sum += delta.amount();
      }
      keys.setPresent(
          keyIndex, keys.getVersion(keyIndex), keys.getGuards(keyIndex), Long.BYTES, sum);
    }
    return null;
  }
}
