package org.wuhollow.peer.validate;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ReadBounds;
import org.wuhollow.core.transaction.ReadBudget;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateSnapshot;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.ValidityFlag;

/** The checks of stage 2 of docs/reference/validity.md, for one block, in block order. */
final class StatefulValidator {
  private final StateOverlay overlay;
  private final StateSnapshot snapshot;
  private final BlockDecisions decisions;
  private final AuthorityVersions authority;
  private final NetworkConfiguration configuration;
  private final Limits limits;
  private final boolean isVersion1;
  private final boolean rechecksRejections;
  private final Map<Integer, ReadBudget> recheckBudgetByOrganizationId = new HashMap<>();
  private final Map<Integer, ReadBudget> budgetByOrganizationId = new HashMap<>();
  private int lastOrganizationId;
  private @Nullable ReadBudget lastBudget;

  /** {@code snapshot} must be at or above the overlay's floor. */
  StatefulValidator(
      StateOverlay overlay,
      StateSnapshot snapshot,
      VerifiedBlock block,
      BlockDecisions decisions,
      AuthorityVersions authority) {
    this.authority = authority;
    this.overlay = overlay;
    this.snapshot = snapshot;
    this.decisions = decisions;
    configuration = block.configuration();
    rechecksRejections = block.configuration().getRulesVersion() >= 3;
    limits = block.configuration().getLimits();
    isVersion1 = block.configuration().getRulesVersion() == 1;
  }

  /**
   * If the verdict is {@code VALID}, the slice's keys then hold their current guards, and those
   * with deltas their sums.
   */
  Verdict validateTransaction(Candidate candidate, Slice slice) {
    if (decisions.containsId(slice.getId(candidate), candidate.expiryHeight)) {
      return Verdict.of(ValidityFlag.DUPLICATE);
    }
    if (candidate.isCancellation()) {
      return Verdict.of(ValidityFlag.CANCELLED);
    }
    ReadBudget budget = selectBudget(candidate.organizationId);
    if (budget.isExhausted()) {
      return Verdict.of(ValidityFlag.READ_BUDGET_EXCEEDED);
    }
    ReadBudget allowance = isVersion1 ? budget.copyRemainder() : ReadBudget.forBlock(limits);
    int identityIndex = candidate.getIdentityKeyIndex();
    readKeys(slice, candidate.firstKeyIndex, identityIndex + (candidate.hasReferenceKey ? 2 : 1));
    ProbeBatch keys = slice.getKeys();
    for (int i = candidate.firstKeyIndex; i <= identityIndex; i++) {
      allowance.chargeKey(keys.getValueLength(i));
    }
    Verdict rangeFailure =
        candidate.rangeListIndex == Candidate.NO_RANGES
            ? null
            : checkRanges(candidate, slice, allowance);
    budget.chargeUsageOf(allowance);
    if (allowance.isExceeded()) {
      return Verdict.of(
          isVersion1 ? ValidityFlag.READ_BUDGET_EXCEEDED : ValidityFlag.READ_LIMIT_EXCEEDED);
    }
    Verdict failure = checkRequest(candidate, slice);
    failure = failure != null ? failure : checkReads(candidate, slice);
    failure = failure != null ? failure : rangeFailure;
    if (failure == null && candidate.isRejection()) {
      return decideRejection(candidate, slice);
    }
    failure = failure != null ? failure : checkGuards(candidate, slice);
    failure = failure != null ? failure : sumDeltas(candidate, slice);
    return failure != null ? failure : Verdict.VALID;
  }

  /** Returns whether {@code flag} stands only if {@link #recheckRejection} confirms it. */
  boolean isProvisional(ValidityFlag flag) {
    return rechecksRejections
        && (flag == ValidityFlag.REFERENCE_USED
            || flag == ValidityFlag.REJECTED
            || flag == ValidityFlag.DELTA_OUT_OF_BOUNDS
            || flag == ValidityFlag.DELTA_NOT_INTEGER);
  }

  /**
   * Returns {@code provisional} if its reason holds at the end of the block, or else a conflict.
   */
  Verdict recheckRejection(Candidate candidate, Slice slice, Verdict provisional) {
    if (provisional.flag() == ValidityFlag.REFERENCE_USED) {
      return decisions.isTakenAbove(candidate.createReferenceId(), candidate.checkedHeight)
          ? provisional
          : Verdict.of(ValidityFlag.REFERENCE_CONTENDED);
    }
    readKeys(slice, candidate.firstKeyIndex, candidate.getIdentityKeyIndex() + 1);
    boolean isFailedDelta = provisional.flag() != ValidityFlag.REJECTED;
    if (isFailedDelta
        && !provisional.equals(sumKeyDeltas(candidate, slice, provisional.subject(), false))) {
      return new Verdict(ValidityFlag.READ_CONFLICT, provisional.subject());
    }
    Verdict failure = checkReads(candidate, slice);
    if (failure == null && candidate.rangeListIndex != Candidate.NO_RANGES) {
      ReadBudget budget =
          recheckBudgetByOrganizationId.computeIfAbsent(
              candidate.organizationId, _ -> ReadBudget.forBlock(limits));
      failure = checkRanges(candidate, slice, budget);
      failure = budget.isExceeded() ? Verdict.of(ValidityFlag.READ_LIMIT_EXCEEDED) : failure;
    }
    if (failure != null) {
      return failure;
    }
    return isFailedDelta ? provisional : decideRejection(candidate, slice);
  }

  /** The deltas of a rejection are conditions, and are never applied. */
  private static Verdict decideRejection(Candidate candidate, Slice slice) {
    for (int i = 0; i < candidate.keyCount; i++) {
      if (sumKeyDeltas(candidate, slice, i, false) != null) {
        return new Verdict(ValidityFlag.READ_CONFLICT, i);
      }
    }
    return Verdict.of(ValidityFlag.REJECTED);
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

  private @Nullable Verdict checkRequest(Candidate candidate, Slice slice) {
    ProbeBatch keys = slice.getKeys();
    int identityIndex = candidate.getIdentityKeyIndex();
    if (keys.getVersion(identityIndex) != candidate.identityVersion
        || authority.isOutdated(candidate, slice, snapshot)) {
      return Verdict.of(ValidityFlag.IDENTITY_CHANGED);
    }
    if (candidate.hasReferenceId()
        ? decisions.isTakenAbove(candidate.createReferenceId(), candidate.checkedHeight)
        : candidate.hasReferenceKey && keys.getVersion(identityIndex + 1) != Versions.ABSENT) {
      return Verdict.of(ValidityFlag.REFERENCE_USED);
    }
    return candidate.resultFlagNumber == ValidityFlag.VALID_VALUE || candidate.isRejection()
        ? null
        : Verdict.of(ValidityFlag.forNumber(candidate.resultFlagNumber));
  }

  private static @Nullable Verdict checkReads(Candidate candidate, Slice slice) {
    ProbeBatch keys = slice.getKeys();
    for (int i = 0; i < candidate.keyCount; i++) {
      int keyIndex = candidate.firstKeyIndex + i;
      ReadBounds bounds = slice.getOperations().findReadBounds(keyIndex);
      boolean isWithinBounds =
          bounds == null
              || (keys.isInteger(keyIndex) && bounds.contains(keys.getInteger(keyIndex)));
      if (!isWithinBounds || slice.getOperations().conflictsWith(keyIndex, keys)) {
        return new Verdict(ValidityFlag.READ_CONFLICT, i);
      }
    }
    return null;
  }

  /** Continues after a conflict, because every range is charged. */
  private @Nullable Verdict checkRanges(Candidate candidate, Slice slice, ReadBudget budget) {
    Slice.Ranges ranges = slice.getRanges(candidate);
    Verdict failure = null;
    for (int i = 0; i < ranges.reads().size() && !budget.isExceeded(); i++) {
      RangeRead range = ranges.reads().get(i);
      int contractId =
          ranges.composition().getRangeContractId(i, slice.getProposal(candidate).contractId());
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

  private @Nullable Verdict checkGuards(Candidate candidate, Slice slice) {
    OrganizationSet required = slice.getRequiredOrganizations(candidate);
    for (int i = 0; i < candidate.keyCount; i++) {
      int keyIndex = candidate.firstKeyIndex + i;
      if (i == candidate.missingGuardIndex
          || (slice.getOperations().isChanged(keyIndex)
              && !required.containsAll(slice.getKeys().getGuards(keyIndex)))) {
        return configuration.hasFeature(RulesFeature.OVERRIDABLE_GUARDS)
            ? OverridableGuards.checkGuards(candidate, slice, configuration)
            : new Verdict(ValidityFlag.GUARD_MISSING, i);
      }
    }
    return null;
  }

  /** Replaces the integer of each key with deltas by its sum. No other transaction reads it. */
  private @Nullable Verdict sumDeltas(Candidate candidate, Slice slice) {
    for (int i = 0; i < candidate.keyCount; i++) {
      Verdict failure = sumKeyDeltas(candidate, slice, i, true);
      if (failure != null) {
        restoreIntegers(candidate, slice, i);
        // Only a new execution shows whether the function rejects, or catches the failure.
        return configuration.hasFeature(RulesFeature.DELTA_CONFLICTS)
            ? new Verdict(ValidityFlag.READ_CONFLICT, i)
            : failure;
      }
    }
    return null;
  }

  /** Undoes the sums below {@code endIndex}, since the recheck compares their read bounds. */
  private static void restoreIntegers(Candidate candidate, Slice slice, int endIndex) {
    ProbeBatch keys = slice.getKeys();
    KeyOperations operations = slice.getOperations();
    for (int i = 0; i < endIndex; i++) {
      int keyIndex = candidate.firstKeyIndex + i;
      if (operations.hasDeltas(keyIndex)) {
        long integer = keys.getInteger(keyIndex);
        for (int deltaIndex = 0; deltaIndex < operations.getDeltaCount(keyIndex); deltaIndex++) {
          integer -= operations.getDelta(keyIndex, deltaIndex).amount();
        }
        keys.setPresent(
            keyIndex, keys.getVersion(keyIndex), keys.getGuards(keyIndex), Long.BYTES, integer);
      }
    }
  }

  private static @Nullable Verdict sumKeyDeltas(
      Candidate candidate, Slice slice, int tableIndex, boolean storesSum) {
    ProbeBatch keys = slice.getKeys();
    KeyOperations operations = slice.getOperations();
    int keyIndex = candidate.firstKeyIndex + tableIndex;
    if (!operations.hasDeltas(keyIndex)) {
      return null;
    }
    if (!keys.isInteger(keyIndex)) {
      return new Verdict(ValidityFlag.DELTA_NOT_INTEGER, tableIndex);
    }
    long sum = keys.getInteger(keyIndex);
    for (int deltaIndex = 0; deltaIndex < operations.getDeltaCount(keyIndex); deltaIndex++) {
      Delta delta = operations.getDelta(keyIndex, deltaIndex);
      if (!delta.isWithinBounds(sum)) {
        return new Verdict(ValidityFlag.DELTA_OUT_OF_BOUNDS, tableIndex);
      }
      sum += delta.amount();
    }
    if (storesSum) {
      keys.setPresent(
          keyIndex, keys.getVersion(keyIndex), keys.getGuards(keyIndex), Long.BYTES, sum);
    }
    return null;
  }
}
