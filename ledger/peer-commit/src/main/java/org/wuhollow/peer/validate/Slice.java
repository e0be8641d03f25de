package org.wuhollow.peer.validate;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.OrganizationSetArray;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.KeyView;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.RangeRead;
import org.wuhollow.core.transaction.ResultView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.state.ProbeBatch;
import org.wuhollow.peer.state.StateSnapshot;

/**
 * The outcomes of stage 1 for consecutive bundles, with every key that stage 2 will look up. One
 * thread fills it, and then another reads and clears it.
 */
final class Slice {
  /** The ranges of a result, and what names their contracts. */
  record Ranges(List<RangeRead> reads, Composition composition) {}

  /** Five times the keys of a grain transaction. Stage 2 probes the rest within a read budget. */
  private static final int PREFETCHED_KEYS_PER_TRANSACTION = 16;

  private static final int MAX_REUSED_KEY_BYTES = 64 << 10;

  private static final int MAX_REUSED_VALUE_BYTES = 256 << 10;
  private static final int MAX_REUSED_CANDIDATES = 1024;

  /** The first {@code size} are in use. */
  private Candidate[] candidates = new Candidate[0];

  private int size;
  private OrganizationSetArray requiredOrganizations = new OrganizationSetArray(0);

  /** Allocated for each use, since storing a reference in a young array needs no barrier. */
  private Hash[] ids = new Hash[0];

  private ProposalView[] proposals = new ProposalView[0];
  private final List<Ranges> rangeLists = new ArrayList<>();
  private final List<Integer> rootSignerIds = new ArrayList<>();
  private final ProbeBatch keys = new ProbeBatch();
  private final KeyOperations operations = new KeyOperations();
  private int[] keyHashes = new int[0];
  private int prefetchedKeyCount;

  /** The state key of an identity of {@link #identityOrganizationId}, with room for any name. */
  private byte[] identityKey = new byte[0];

  private int identityOrganizationId;

  @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing the loads.
  private long prefetchedSum;

  int size() {
    return size;
  }

  Candidate getCandidate(int index) {
    return candidates[index];
  }

  Hash getId(Candidate candidate) {
    return ids[candidate.index];
  }

  ProposalView getProposal(Candidate candidate) {
    return proposals[candidate.index];
  }

  OrganizationSet getRequiredOrganizations(Candidate candidate) {
    return requiredOrganizations.get(candidate.index);
  }

  /** Does not apply to a candidate with {@link Candidate#NO_RANGES}. */
  Ranges getRanges(Candidate candidate) {
    return rangeLists.get(candidate.rangeListIndex);
  }

  KeyOperations getOperations() {
    return operations;
  }

  /** Returns the peer IDs of the verified endorsements that are the first leaf of their root. */
  List<Integer> getRootSignerIds() {
    return rootSignerIds;
  }

  ProbeBatch getKeys() {
    return keys;
  }

  /** Adds a transaction that failed stage 1. */
  void addFailure(Verdict failure) {
    appendCandidate().failure = failure;
  }

  /** Adds a transaction that passed stage 1, as a cancellation until {@link #setResult}. */
  Candidate addCandidate(Hash id, ProposalView proposal) {
    Candidate candidate = appendCandidate();
    if (size > ids.length) {
      ids = Arrays.copyOf(ids, candidates.length);
      proposals = Arrays.copyOf(proposals, candidates.length);
    }
    ids[candidate.index] = id;
    proposals[candidate.index] = proposal;
    candidate.failure = null;
    candidate.organizationId = proposal.organizationId();
    candidate.expiryHeight = proposal.expiryHeight();
    candidate.checkedHeight = proposal.checkedHeight();
    candidate.hasReferenceKey = proposal.hasReference() && !proposal.hasCheckedHeight();
    candidate.resultLength = 0;
    candidate.hasPayments = false;
    candidate.referenceScope = 0;
    ReferenceId reference = ReferenceId.of(proposal);
    if (reference != null) {
      candidate.referenceScope = reference.scope();
      candidate.referenceHigh = reference.high();
      candidate.referenceLow = reference.low();
    }
    return candidate;
  }

  /** Copies the result of the last candidate, which has this range of its proposal's array. */
  void setResult(Candidate candidate, ResultView result, int offset, int length) {
    ProposalView proposal = getProposal(candidate);
    candidate.resultOffset = offset;
    candidate.resultLength = length;
    candidate.hasPayments = !result.payments().isEmpty();
    candidate.identityVersion = result.identityVersion();
    candidate.firstKeyIndex = keys.size();
    candidate.keyCount = result.keyCount();
    candidate.rangeListIndex = Candidate.NO_RANGES;
    if (!result.ranges().isEmpty()) {
      candidate.rangeListIndex = rangeLists.size();
      rangeLists.add(new Ranges(result.ranges(), result.composition()));
    }
    requiredOrganizations.set(candidate.index, result.requiredOrganizations());
    for (int i = 0; i < result.keyCount(); i++) {
      KeyView key = result.getKey(i);
      operations.setOperation(
          keys.addKey(key.getContractId(), result.bytes(), key.getKeyOffset(), key.getKeyLength()),
          key);
    }
    addIdentityKey(proposal);
    if (candidate.hasReferenceKey) {
      byte[] referenceKey = proposal.toProposal().createReferenceKey().toByteArray();
      keys.addStateKey(referenceKey, 0, referenceKey.length);
    }
  }

  /** Probes the keys as one batch, so that the store can overlap their cache misses. */
  void prefetchKeys(StateSnapshot snapshot) {
    prefetchedKeyCount = Math.min(keys.size(), PREFETCHED_KEYS_PER_TRANSACTION * size);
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
    for (int i = 0; i < size; i++) {
      Candidate candidate = candidates[i];
      if (candidate.failure == null) {
        sum += candidate.index + ids[i].word0() + ids[i].word3() + proposals[i].bytes().length;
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
    size = 0;
    ids = new Hash[0];
    proposals = new ProposalView[0];
    rangeLists.clear();
    operations.clear();
    rootSignerIds.clear();
    keys.clear();
    return keys.getKeyBuffer().length <= MAX_REUSED_KEY_BYTES
        && operations.getValueBuffer().length <= MAX_REUSED_VALUE_BYTES
        && candidates.length <= MAX_REUSED_CANDIDATES;
  }

  private Candidate appendCandidate() {
    if (size == candidates.length) {
      candidates = Arrays.copyOf(candidates, size + size / 2 + 16);
      for (int i = size; i < candidates.length; i++) {
        candidates[i] = new Candidate(i);
      }
      requiredOrganizations = requiredOrganizations.copyWithLength(candidates.length);
    }
    return candidates[size++];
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
