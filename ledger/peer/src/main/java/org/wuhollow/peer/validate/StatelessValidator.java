package org.wuhollow.peer.validate;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.ValidityFlag;

/** Stage 1 of docs/validity.md for the bundles of one block. Thread-safe. */
final class StatelessValidator {
  private static final long MAX_TIMESTAMP_DISTANCE_MS = 360_000;

  private final NetworkConfiguration configuration;
  private final Limits limits;
  private final long height;
  private final long timeMs;
  private final long horizon;
  private final EndorsementVerifier endorsementVerifier;

  StatelessValidator(VerifiedBlock block, long horizon, EndorsementVerifier endorsementVerifier) {
    configuration = block.configuration();
    limits = configuration.getLimits();
    height = block.height();
    timeMs = block.timeMs();
    this.horizon = horizon;
    this.endorsementVerifier = endorsementVerifier;
  }

  /** Adds to {@code slice} one outcome for each transaction that the bundle declares. */
  void validateBundle(ByteString bytes, Slice slice) {
    Bundle bundle = decodeBundle(bytes);
    if (bundle == null) {
      rejectBundle(bytes, ValidityFlag.MALFORMED, slice);
      return;
    }
    List<BundleEntry> entries = bundle.entries();
    Hash[] ids = new Hash[entries.size()];
    if (!verifyEndorsements(bundle, ids)) {
      rejectBundle(bytes, ValidityFlag.BAD_ENDORSEMENT, slice);
      return;
    }
    for (Endorsement endorsement : bundle.endorsements()) {
      if (endorsement.proof().leafIndex() == 0) {
        slice.getRootSignerIds().add(endorsement.peerId());
      }
    }
    Endorsers endorsers = new Endorsers(bundle.endorsements());
    for (int i = 0; i < ids.length; i++) {
      if (entries.get(i) instanceof BundleEntry.Transaction entry) {
        slice
            .getOutcomes()
            .add(validateTransaction(ids[i], entry, endorsers.getOrganizations(i), slice));
      }
    }
  }

  /** Also stores the ID of each transaction in {@code ids}, at the index of its entry. */
  private boolean verifyEndorsements(Bundle bundle, Hash[] ids) {
    List<Hash> leafHashes = new ArrayList<>(ids.length);
    List<Hash> delegatedIds = new ArrayList<>(ids.length);
    for (int i = 0; i < ids.length; i++) {
      switch (bundle.entries().get(i)) {
        case BundleEntry.Transaction entry -> {
          ids[i] = entry.computeId(configuration.getNetworkId());
          leafHashes.add(
              BundleEntry.computeLeafHash(ids[i], entry.authorization(), entry.result()));
          if (entry.authorization().isDelegated()) {
            delegatedIds.add(ids[i]);
          }
        }
        case BundleEntry.BareHash(Hash leafHash) -> leafHashes.add(leafHash);
      }
    }
    SessionSignature session = bundle.session();
    Hash sessionDigest =
        session == null
            ? null
            : session.computeSessionDigest(session.computeIdsDigest(delegatedIds));
    for (Endorsement endorsement : bundle.endorsements()) {
      if (!endorsementVerifier.verify(configuration, endorsement, sessionDigest, leafHashes)) {
        return false;
      }
    }
    return true;
  }

  private @Nullable Bundle decodeBundle(ByteString bytes) {
    if (bytes.size() > limits.getMaxBundleBytes()) {
      return null;
    }
    try {
      Bundle bundle = Bundle.decode(bytes);
      return bundle.entries().size() > limits.getMaxBundleTransactions()
              || (bundle.session() != null && configuration.getRulesVersion() == 1)
          ? null
          : bundle;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  private static void rejectBundle(ByteString bytes, ValidityFlag flag, Slice slice) {
    slice
        .getOutcomes()
        .addAll(Collections.nCopies(Bundle.readTransactionCount(bytes), Verdict.of(flag)));
  }

  private StatelessOutcome validateTransaction(
      Hash id, BundleEntry.Transaction entry, OrganizationSet endorsers, Slice slice) {
    if (entry.proposal().size() + entry.result().size() > limits.getMaxTransactionBytes()) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    ProposalView proposal;
    ResultView result;
    try {
      proposal = ProposalView.parse(entry.proposal(), configuration.getRulesVersion());
      result =
          entry.isCancellation()
              ? null
              : ResultView.parse(proposal, entry.result(), configuration.getRulesVersion());
    } catch (MalformedDataException e) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    if (result != null && RangeRead.sumRowLimits(result.ranges()) > limits.getMaxRangeRows()) {
      return Verdict.of(ValidityFlag.MALFORMED);
    }
    Verdict failure = checkAge(proposal, /* isCancellation= */ result == null);
    if (failure != null) {
      return failure;
    }
    if (result != null && result.kind() == ResultKind.EXECUTION) {
      return validateExecution(id, proposal, result, endorsers, slice);
    }
    return endorsers.contains(proposal.organizationId())
        ? slice.createCandidate(id, proposal, result, Candidate.NO_MISSING_GUARD)
        : new Verdict(ValidityFlag.ENDORSEMENT_MISSING, proposal.organizationId());
  }

  private @Nullable Verdict checkAge(ProposalView proposal, boolean isCancellation) {
    long remainingBlocks = proposal.expiryHeight() - height;
    if (remainingBlocks < 0 || remainingBlocks > limits.getExpiryWindowBlocks()) {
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

  private StatelessOutcome validateExecution(
      Hash id, ProposalView proposal, ResultView result, OrganizationSet endorsers, Slice slice) {
    ContractDefinition contract = configuration.findContract(proposal.contractId());
    if (contract == null || contract.getVersion() != result.contractVersion()) {
      return Verdict.of(ValidityFlag.CONTRACT_MISMATCH);
    }
    OrganizationSet required = result.requiredOrganizations();
    if (!required.contains(proposal.organizationId())) {
      return new Verdict(ValidityFlag.ENDORSEMENT_MISSING, proposal.organizationId());
    }
    if (!endorsers.containsAll(required)) {
      return new Verdict(ValidityFlag.ENDORSEMENT_MISSING, endorsers.findMissing(required));
    }
    if (!configuration.isSatisfied(contract.getPolicy(), endorsers)
        || !configuration.mayTransact(proposal.organizationId(), contract.getId())) {
      return Verdict.of(ValidityFlag.POLICY_UNSATISFIED);
    }
    return validateChangedKeys(id, proposal, result, slice);
  }

  /** Also does the part of the guard check that needs no state, to shorten the sequential stage. */
  private StatelessOutcome validateChangedKeys(
      Hash id, ProposalView proposal, ResultView result, Slice slice) {
    GuardRules rules = configuration.getGuardRules(proposal.contractId());
    OrganizationSet required = result.requiredOrganizations();
    int missingGuardIndex = Candidate.NO_MISSING_GUARD;
    for (int i = 0; i < result.keys().length; i++) {
      KeyView key = result.keys()[i];
      if (!key.isChanged()) {
        continue;
      }
      OrganizationSet derivedGuards =
          rules.deriveGuards(
              result.bytes(), key.getKeyOffset(), key.getKeyOffset() + key.getKeyLength());
      if (derivedGuards == null) {
        return new Verdict(ValidityFlag.KEY_UNWRITABLE, i);
      }
      OrganizationSet newGuards = key.getNewGuards();
      if (!required.containsAll(derivedGuards)
          || (newGuards != null && !required.containsAll(newGuards))) {
        missingGuardIndex = Math.min(missingGuardIndex, i);
      }
    }
    return slice.createCandidate(id, proposal, result, missingGuardIndex);
  }

  /** The organizations behind a bundle's verified endorsements. */
  private final class Endorsers {
    private final BitSet[] subsets;
    private final int[] organizationIds;
    private final int[] scratchIds;

    Endorsers(List<Endorsement> endorsements) {
      subsets = new BitSet[endorsements.size()];
      organizationIds = new int[subsets.length];
      scratchIds = new int[subsets.length];
      for (int i = 0; i < subsets.length; i++) {
        Endorsement endorsement = endorsements.get(i);
        subsets[i] = endorsement.subset();
        organizationIds[i] =
            requireNonNull(configuration.findPeer(endorsement.peerId())).getOrganizationId();
      }
    }

    OrganizationSet getOrganizations(int entryIndex) {
      int count = 0;
      for (int i = 0; i < subsets.length; i++) {
        if (subsets[i].get(entryIndex)) {
          scratchIds[count++] = organizationIds[i];
        }
      }
      return OrganizationSet.of(Arrays.copyOf(scratchIds, count));
    }
  }
}
