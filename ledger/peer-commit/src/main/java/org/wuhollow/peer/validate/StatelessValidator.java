package org.wuhollow.peer.validate;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.OrganizationSetArray;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleCompression;
import org.wuhollow.core.transaction.BundleView;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultShapes;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.ValidityFlag;

/** Stage 1 of docs/reference/validity.md for the bundles of one block. Thread-safe. */
final class StatelessValidator {
  private static final long MAX_TIMESTAMP_DISTANCE_MS = 360_000;

  private static final ThreadLocal<BundleView> BUNDLE_VIEWS =
      ThreadLocal.withInitial(BundleView::new);

  private final NetworkConfiguration configuration;
  private final Limits limits;
  private final long height;
  private final long timeMs;
  private final long horizon;
  private final long maxExpiryHeight;
  private final boolean hasValidEndorsements;
  private final EndorsementVerifier endorsementVerifier;

  StatelessValidator(
      VerifiedBlock block,
      long horizon,
      long maxExpiryHeight,
      EndorsementVerifier endorsementVerifier) {
    configuration = block.configuration();
    limits = configuration.getLimits();
    height = block.height();
    timeMs = block.timeMs();
    hasValidEndorsements = block.hasValidEndorsements();
    this.horizon = horizon;
    this.maxExpiryHeight = maxExpiryHeight;
    this.endorsementVerifier = endorsementVerifier;
  }

  /** Adds to {@code slice} one outcome for each transaction that the bundle declares. */
  void validateBundle(ByteString bytes, Slice slice) {
    BundleView bundle = BUNDLE_VIEWS.get();
    if (!readBundle(bytes, bundle)) {
      rejectBundle(bytes, ValidityFlag.MALFORMED, slice);
      return;
    }
    List<Hash> ids = bundle.hashEntries(configuration.getNetworkId());
    if (!verifyEndorsements(bundle, !ids.isEmpty())) {
      rejectBundle(bytes, ValidityFlag.BAD_ENDORSEMENT, slice);
      return;
    }
    for (Endorsement endorsement : bundle.getEndorsements()) {
      if (endorsement.proof().leafIndex() == 0) {
        slice.getRootSignerIds().add(endorsement.peerId());
      }
    }
    OrganizationSetArray endorsers = collectEndorsers(bundle);
    var result = new ResultView();
    for (int i = 0, idIndex = 0; i < bundle.getEntryCount(); i++) {
      if (bundle.isTransaction(i)) {
        Verdict failure =
            validateTransaction(ids.get(idIndex++), bundle, i, endorsers.get(i), result, slice);
        if (failure != null) {
          slice.addFailure(failure);
        }
      }
    }
  }

  /** Returns whether the bundle is well formed. */
  private boolean readBundle(ByteString encoded, BundleView bundle) {
    if (encoded.size() > configuration.getMaxBundleBytes(1)) {
      return false;
    }
    ByteString bytes;
    try {
      bytes =
          configuration.hasFeature(RulesFeature.COMPRESSED_BUNDLES)
              ? BundleCompression.expandBundle(encoded)
              : encoded;
      bundle.readBundle(bytes);
    } catch (MalformedDataException e) {
      return false;
    }
    int byteCount = Math.max(encoded.size(), bytes.size());
    return bundle.getEntryCount() <= limits.getMaxBundleTransactions()
        && byteCount <= configuration.getMaxBundleBytes(1)
        && (byteCount <= limits.getMaxBundleBytes() || isSingleCancellation(bundle))
        && (!bundle.hasSession() || configuration.getRulesVersion() > 1)
        && (!bundle.hasSessionRuns() || configuration.hasFeature(RulesFeature.SHARED_BUNDLES))
        && (configuration.hasFeature(RulesFeature.SECRETS)
            || bundle.getEndorsements().stream()
                .allMatch(endorsement -> endorsement.reservation() == null));
  }

  private static boolean isSingleCancellation(BundleView bundle) {
    return bundle.getEntryCount() == 1
        && bundle.isTransaction(0)
        && bundle.createResultReader(0).getRemaining() == 0;
  }

  private boolean verifyEndorsements(BundleView bundle, boolean hasTransactions) {
    // A bundle without transactions leaves no flag, so its endorsements can be invalid regardless.
    if (hasValidEndorsements && hasTransactions) {
      return true;
    }
    for (Endorsement endorsement : bundle.getEndorsements()) {
      if (!endorsementVerifier.verifyRoot(
          configuration,
          endorsement.peerId(),
          bundle.computeRoot(endorsement),
          endorsement.signature())) {
        return false;
      }
    }
    return true;
  }

  /** Returns the organizations behind the verified endorsements of each entry. */
  private OrganizationSetArray collectEndorsers(BundleView bundle) {
    var endorsers = new OrganizationSetArray(bundle.getEntryCount());
    for (Endorsement endorsement : bundle.getEndorsements()) {
      int organizationId =
          requireNonNull(configuration.findPeer(endorsement.peerId())).getOrganizationId();
      BitSet subset = endorsement.subset();
      for (int i = subset.nextSetBit(0); i >= 0; i = subset.nextSetBit(i + 1)) {
        endorsers.addId(i, organizationId);
      }
    }
    return endorsers;
  }

  private static void rejectBundle(ByteString bytes, ValidityFlag flag, Slice slice) {
    Verdict failure = Verdict.of(flag);
    for (int i = Bundle.readTransactionCount(bytes); i > 0; i--) {
      slice.addFailure(failure);
    }
  }

  /** Returns the failure, or adds a candidate and returns null. Overwrites {@code result}. */
  private @Nullable Verdict validateTransaction(
      Hash id,
      BundleView bundle,
      int entryIndex,
      OrganizationSet endorsers,
      ResultView result,
      Slice slice) {
    ByteReader proposalReader = bundle.createProposalReader(entryIndex);
    ByteReader resultReader = bundle.createResultReader(entryIndex);
    int resultOffset = resultReader.getArrayOffset();
    int resultLength = resultReader.getRemaining();
    // A lowered limit must not keep a transaction in flight from getting a verdict.
    boolean hasSizeLimit = resultLength > 0 || configuration.getRulesVersion() < 3;
    if (hasSizeLimit
        && proposalReader.getRemaining() + resultLength > limits.getMaxTransactionBytes()) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    ProposalView proposal;
    try {
      proposal = ProposalView.parse(proposalReader, configuration.getRulesVersion());
      if (resultLength == 0) {
        return validateCancellation(id, proposal, endorsers, slice);
      }
      result.readResult(proposal, resultReader, configuration.getRulesVersion());
    } catch (MalformedDataException e) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    Verdict failure = checkResult(proposal, result, endorsers);
    if (failure != null && failure.flag() != ValidityFlag.GUARD_MISSING) {
      return failure;
    }
    Candidate candidate = slice.addCandidate(id, proposal);
    slice.setResult(candidate, result, resultOffset, resultLength);
    candidate.inlineDelegation = bundle.findInlineDelegation(entryIndex);
    if (candidate.hasPayments) {
      new BundleReservations(configuration, bundle.getEndorsements())
          .markDebits(entryIndex, result, candidate, slice);
    }
    // These two need no state, but rank among the checks of stage 2.
    candidate.missingGuardIndex = failure == null ? Candidate.NO_MISSING_GUARD : failure.subject();
    candidate.resultFlagNumber = selectResultFlag(result).getNumber();
    return null;
  }

  private @Nullable Verdict validateCancellation(
      Hash id, ProposalView proposal, OrganizationSet endorsers, Slice slice) {
    Verdict failure = checkAge(proposal, /* isCancellation= */ true);
    failure = failure != null ? failure : checkCreator(proposal, endorsers);
    if (failure == null) {
      slice.addCandidate(id, proposal);
    }
    return failure;
  }

  private @Nullable Verdict checkResult(
      ProposalView proposal, ResultView result, OrganizationSet endorsers) {
    if (!result.ranges().isEmpty()
        && RangeRead.sumRowLimits(result.ranges()) > limits.getMaxRangeRows()) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    if (configuration.hasFeature(RulesFeature.RESULT_SHAPES)
        && !ResultShapes.isAllowed(proposal, result)) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    Verdict failure = checkAge(proposal, /* isCancellation= */ false);
    if (failure != null) {
      return failure;
    }
    return result.kind() == ResultKind.EXECUTION
        ? checkExecution(proposal, result, endorsers)
        : checkCreator(proposal, endorsers);
  }

  private static @Nullable Verdict checkCreator(ProposalView proposal, OrganizationSet endorsers) {
    return endorsers.contains(proposal.organizationId())
        ? null
        : new Verdict(ValidityFlag.ENDORSEMENT_MISSING, proposal.organizationId());
  }

  private ValidityFlag selectResultFlag(ResultView result) {
    if (result.kind() == ResultKind.REJECTION
        && configuration.getRulesVersion() >= 3
        && result.contractVersion() != configuration.getNumber()) {
      return ValidityFlag.CONFIGURATION_CHANGED;
    }
    if (result.kind() != ResultKind.REJECTION
        && result.membersVersion() != configuration.getMembersVersion()) {
      return ValidityFlag.CONFIGURATION_CHANGED;
    }
    if (!result.timeBounds().contains(timeMs)) {
      return ValidityFlag.OUTSIDE_TIME_BOUNDS;
    }
    return switch (result.kind()) {
      case REJECTION -> ValidityFlag.REJECTED;
      case REFERENCE_CANCELLATION -> ValidityFlag.REFERENCE_CANCELLED;
      case EXECUTION -> ValidityFlag.VALID;
    };
  }

  private @Nullable Verdict checkAge(ProposalView proposal, boolean isCancellation) {
    long remainingBlocks = proposal.expiryHeight() - height;
    boolean isInWindow =
        remainingBlocks <= limits.getExpiryWindowBlocks()
            || (isCancellation && proposal.expiryHeight() <= maxExpiryHeight);
    if (remainingBlocks < 0 || !isInWindow) {
      return Verdict.of(ValidityFlag.OUTSIDE_WINDOW);
    }
    if (isCancellation || configuration.getRulesVersion() == 1) {
      return null;
    }
    if (proposal.hasReference() && proposal.checkedHeight() < horizon) {
      return Verdict.of(ValidityFlag.OUTSIDE_WINDOW);
    }
    return Math.abs(proposal.timestampMs() - timeMs) > MAX_TIMESTAMP_DISTANCE_MS
        ? Verdict.of(ValidityFlag.TIMESTAMP_OUT_OF_RANGE)
        : null;
  }

  private @Nullable Verdict checkExecution(
      ProposalView proposal, ResultView result, OrganizationSet endorsers) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    Composition composition = result.composition();
    if (contract == null
        || contract.getVersion() != result.contractVersion()
        || !composition.hasVersionsOf(configuration)
        || (composition.isEmpty()
            && proposal.isAtomic()
            && configuration.hasFeature(RulesFeature.COMPOSITION))) {
      return Verdict.of(ValidityFlag.CONTRACT_MISMATCH);
    }
    OrganizationSet required = result.requiredOrganizations();
    if (!required.contains(proposal.organizationId())) {
      return new Verdict(ValidityFlag.ENDORSEMENT_MISSING, proposal.organizationId());
    }
    int missingId =
        configuration.findMissingEndorser(required, result.overridableOrganizations(), endorsers);
    if (missingId != 0) {
      return new Verdict(ValidityFlag.ENDORSEMENT_MISSING, missingId);
    }
    boolean isAllowed =
        composition.isEmpty()
            ? configuration.isSatisfied(contract.getPolicy(), endorsers)
                && configuration.mayTransact(
                    proposal.organizationId(), contract.getId(), proposal.functionId())
            : composition.satisfiesPolicies(configuration, proposal.organizationId(), endorsers);
    return isAllowed ? checkChangedKeys(result) : Verdict.of(ValidityFlag.POLICY_UNSATISFIED);
  }

  private @Nullable Verdict checkChangedKeys(ResultView result) {
    OrganizationSet required = result.requiredOrganizations();
    Verdict failure = null;
    for (int i = 0; i < result.keyCount(); i++) {
      KeyView key = result.getKey(i);
      if (!key.isChanged()) {
        continue;
      }
      GuardRules.Coverage coverage =
          configuration
              .getGuardRules(key.getContractId())
              .checkGuards(
                  result.bytes(),
                  key.getKeyOffset(),
                  key.getKeyOffset() + key.getKeyLength(),
                  required);
      if (coverage == GuardRules.Coverage.UNWRITABLE || (key.isDeleted() && !mayDelete(key))) {
        return new Verdict(ValidityFlag.KEY_UNWRITABLE, i);
      }
      OrganizationSet newGuards = key.getNewGuards();
      if (failure == null
          && (coverage == GuardRules.Coverage.GUARD_MISSING
              || (newGuards != null && !required.containsAll(newGuards)))) {
        failure = new Verdict(ValidityFlag.GUARD_MISSING, i);
      }
    }
    return failure;
  }

  /**
   * Deleted keys slow a range outside the read budget, and one member alone can change identities.
   */
  private boolean mayDelete(KeyView key) {
    return key.getContractId() != StateKeys.IDENTITY_CONTRACT_ID
        || configuration.getRulesVersion() < 3;
  }
}
