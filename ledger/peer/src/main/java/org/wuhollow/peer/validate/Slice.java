package org.wuhollow.peer.validate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * The outcomes of stage 1 for consecutive bundles, with every key that stage 2 will look up. One
 * thread fills it, and then another reads and clears it.
 */
final class Slice {
  /** Five times the keys of a grain transaction. Stage 2 probes the rest within a read budget. */
  private static final int PREFETCHED_KEYS_PER_TRANSACTION = 16;

  private static final int MAX_REUSED_KEY_BYTES = 64 << 10;

  private final List<StatelessOutcome> outcomes = new ArrayList<>();
  private final List<Integer> rootSignerIds = new ArrayList<>();
  private final ProbeBatch keys = new ProbeBatch();
  private int[] keyHashes = new int[0];
  private int prefetchedKeyCount;

  /** The state key of an identity of {@link #identityOrganizationId}, with room for any name. */
  private byte[] identityKey = new byte[0];

  private int identityOrganizationId;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchedSum;

  List<StatelessOutcome> getOutcomes() {
    return outcomes;
  }

  /** Returns the peer IDs of the verified endorsements that are the first leaf of their root. */
  List<Integer> getRootSignerIds() {
    return rootSignerIds;
  }

  ProbeBatch getKeys() {
    return keys;
  }

  /** Adds the candidate's keys. The caller adds the candidate to the outcomes. */
  Candidate createCandidate(
      Hash id, ProposalView proposal, @Nullable ResultView result, int missingGuardIndex) {
    var candidate =
        new Candidate(
            id, proposal, result, ReferenceId.of(proposal), missingGuardIndex, keys.size());
    if (result != null) {
      for (KeyView key : result.keys()) {
        keys.addKey(proposal.contractId(), result.bytes(), key.getKeyOffset(), key.getKeyLength());
      }
      addIdentityKey(proposal);
      if (candidate.hasReferenceKey()) {
        byte[] referenceKey = proposal.toProposal().createReferenceKey().toByteArray();
        keys.addStateKey(referenceKey, 0, referenceKey.length);
      }
    }
    return candidate;
  }

  /** Probes the keys as one batch, so that the store can overlap their cache misses. */
  void prefetchKeys(StateSnapshot snapshot) {
    prefetchedKeyCount = Math.min(keys.size(), PREFETCHED_KEYS_PER_TRANSACTION * outcomes.size());
    snapshot.probe(keys, 0, prefetchedKeyCount);
    if (keyHashes.length < keys.size()) {
      keyHashes = new int[2 * keys.size()];
    }
    for (int i = 0; i < keys.size(); i++) {
      keyHashes[i] = StateOverlay.hashKey(keys, i);
    }
  }

  /** Valid after {@link #prefetchKeys}. */
  int getKeyHash(int keyIndex) {
    return keyHashes[keyIndex];
  }

  /** Loads what stage 2 reads of the candidates, which another core has written. */
  void prefetchCandidates() {
    long sum = 0;
    for (StatelessOutcome outcome : outcomes) {
      if (outcome instanceof Candidate candidate && candidate.result() != null) {
        sum += candidate.proposal().expiryHeight();
        for (KeyView key : candidate.result().keys()) {
          if (key.getValueLength() > 0) {
            sum += key.getValueBytes()[key.getValueOffset()];
            sum += key.getValueBytes()[key.getValueOffset() + key.getValueLength() - 1];
          }
        }
      }
    }
    prefetchedSum = sum;
  }

  /** Probes those of the keys from {@code startIndex} up to {@code endIndex} that still need it. */
  void probeRemainingKeys(StateSnapshot snapshot, int startIndex, int endIndex) {
    if (endIndex > prefetchedKeyCount) {
      snapshot.probe(keys, Math.max(startIndex, prefetchedKeyCount), endIndex);
    }
  }

  /** Empties the slice, and returns whether its buffers are small enough to keep. */
  boolean clearForReuse() {
    outcomes.clear();
    rootSignerIds.clear();
    keys.clear();
    return keys.getKeyBuffer().length <= MAX_REUSED_KEY_BYTES;
  }

  private void addIdentityKey(ProposalView proposal) {
    if (proposal.organizationId() != identityOrganizationId) {
      identityOrganizationId = proposal.organizationId();
      byte[] prefix = StateKeys.createIdentityKey(identityOrganizationId, "").toByteArray();
      identityKey = Arrays.copyOf(prefix, prefix.length + Proposal.MAX_IDENTITY_LENGTH);
    }
    int prefixLength = identityKey.length - Proposal.MAX_IDENTITY_LENGTH;
    System.arraycopy(
        proposal.bytes(),
        proposal.identityOffset(),
        identityKey,
        prefixLength,
        proposal.identityLength());
    keys.addStateKey(identityKey, 0, prefixLength + proposal.identityLength());
  }
}
