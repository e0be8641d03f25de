package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleCompression;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.RootSignature;
import org.wuhollow.protocol.SignedProposal;

/**
 * The attempts of one round and the endorsements collected for them. Any subset can become a
 * bundle, in which the other attempts appear as bare hashes.
 */
final class EndorsedSet {
  // Shared, because clients in one JVM receive the same roots.
  private static final EndorsementVerifier VERIFIER = new EndorsementVerifier();
  // Upper bounds, with the longest length prefixes and Merkle path.
  private static final int HASH_ENTRY_BYTES = 3 + Hash.BYTES;
  private static final int TRANSACTION_OVERHEAD_BYTES = 104;
  private static final int ENDORSEMENT_BYTES = 632;
  private static final int GENERATION_BYTES = 11;
  private static final int FRAMING_BYTES = 128;

  private final NetworkConfiguration configuration;
  private final List<Attempt> attempts;
  private final @Nullable RoundSession session;
  private final List<Hash> leafHashes;
  private final List<Endorsement> endorsements = new ArrayList<>();

  EndorsedSet(
      NetworkConfiguration configuration, List<Attempt> attempts, @Nullable RoundSession session) {
    this.configuration = configuration;
    this.attempts = attempts;
    this.session = session;
    this.leafHashes = attempts.stream().map(attempt -> attempt.leafHash).toList();
  }

  int getSize() {
    return attempts.size();
  }

  BitSet getAllIndexes() {
    BitSet indexes = new BitSet(attempts.size());
    indexes.set(0, attempts.size());
    return indexes;
  }

  Attempt getAttempt(int index) {
    return attempts.get(index);
  }

  List<Attempt> getAttempts(BitSet indexes) {
    return indexes.stream().mapToObj(attempts::get).toList();
  }

  /** Asks another organization to endorse the results at {@code indexes}. */
  EndorseRequest createRequest(BitSet indexes) {
    List<Attempt> subset = getAttempts(indexes);
    EndorseRequest.Builder request = EndorseRequest.newBuilder();
    Map<Attempt, ByteString> runSessions = encodeRunSessions(subset);
    for (Attempt attempt : subset) {
      SignedProposal message = attempt.getEndorsementMessage();
      ByteString runSession = runSessions.get(attempt);
      request.addProposals(
          runSession == null ? message : message.toBuilder().setSession(runSession).build());
    }
    if (session != null) {
      request.setSession(session.retainAttempts(subset).encode());
    }
    return request.build();
  }

  /**
   * Returns false, and adds nothing, unless {@code peer} signed the attempts in {@code subset}. One
   * bad signature would void the whole bundle.
   */
  boolean addEndorsement(Peer peer, RootSignature rootSignature, BitSet subset) {
    Hash sessionDigest = session == null ? null : session.digest();
    try {
      Endorsement endorsement = Endorsement.fromRootSignature(rootSignature, subset);
      return endorsement.peerId() == peer.getDefinition().getId()
          && hasPossibleReservation(endorsement, peer.getDefinition().getOrganizationId())
          && VERIFIER.verify(configuration, endorsement, sessionDigest, leafHashes)
          && endorsements.add(endorsement);
    } catch (MalformedDataException e) {
      return false;
    }
  }

  /**
   * Returns false if the reservation names anything but debits that the endorser arbitrates. With
   * such a one, a mere witness could make the bundle exceed {@code max_bundle_bytes}.
   */
  private boolean hasPossibleReservation(Endorsement endorsement, int organizationId) {
    Reservation reservation = endorsement.reservation();
    if (reservation == null || reservation.generations().isEmpty()) {
      return true;
    }
    List<Attempt> subset = getAttempts(endorsement.subset());
    return reservation.generations().stream()
        .allMatch(
            generation ->
                generation.position() < subset.size()
                    && isArbitratedDebit(
                        subset.get(generation.position()).result.keys(),
                        generation.keyIndex(),
                        organizationId));
  }

  private boolean isArbitratedDebit(List<KeyEntry> keys, int keyIndex, int organizationId) {
    if (keyIndex >= keys.size()) {
      return false;
    }
    ByteString stateKey = keys.get(keyIndex).stateKey();
    int contractId = StateKeys.getContractId(stateKey);
    return AccountKeys.isDebitKey(stateKey)
        && configuration.findContract(contractId) != null
        && configuration.getGuardRules(contractId).findArbiter(stateKey) == organizationId;
  }

  /** Returns the leading {@code indexes} that fit in a bundle: at least one. */
  BitSet selectFittingPrefix(BitSet indexes) {
    long hashCount = attempts.size() + (session == null ? 0L : session.signedIds().size());
    long byteCount =
        FRAMING_BYTES
            + HASH_ENTRY_BYTES * hashCount
            + (long) endorsements.size() * (ENDORSEMENT_BYTES + attempts.size() / 8);
    for (Endorsement endorsement : endorsements) {
      Reservation reservation = endorsement.reservation();
      if (reservation != null && endorsement.subset().intersects(indexes)) {
        byteCount += (long) GENERATION_BYTES * reservation.generations().size();
      }
    }
    BitSet prefix = new BitSet(attempts.size());
    Hash runDigest = null;
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      Attempt attempt = attempts.get(index);
      RoundSession run = attempt.proposal.run();
      if (run != null && !run.digest().equals(runDigest)) {
        runDigest = run.digest();
        byteCount += FRAMING_BYTES + (long) HASH_ENTRY_BYTES * run.signedIds().size();
      }
      byteCount +=
          TRANSACTION_OVERHEAD_BYTES
              + (long) attempt.proposal.bytes().size()
              + attempt.resultBytes.size();
      if (byteCount > configuration.getLimits().getMaxBundleBytes() && !prefix.isEmpty()) {
        break;
      }
      prefix.set(index);
    }
    return prefix;
  }

  /** Encodes a bundle that discloses the salts of exactly the attempts at {@code indexes}. */
  ByteString encodeBundle(BitSet indexes) {
    List<BundleEntry> entries = new ArrayList<>(attempts.size());
    Map<Attempt, ByteString> runSessions = encodeRunSessions(getAttempts(indexes));
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      entries.add(
          indexes.get(index)
              ? attempt.createEntry(runSessions.getOrDefault(attempt, ByteString.EMPTY))
              : new BundleEntry.BareHash(attempt.leafHash));
    }
    List<Endorsement> relevantEndorsements =
        endorsements.stream()
            .filter(endorsement -> endorsement.subset().intersects(indexes))
            .toList();
    SessionSignature signature =
        session == null ? null : session.retainAttempts(getAttempts(indexes));
    ByteString plain = new Bundle(entries, relevantEndorsements, signature).encode();
    return configuration.hasFeature(RulesFeature.COMPRESSED_BUNDLES)
        ? BundleCompression.compressBundle(plain)
        : plain;
  }

  /** Maps the first delegated attempt of each client in {@code subset} to that client's session. */
  private static Map<Attempt, ByteString> encodeRunSessions(List<Attempt> subset) {
    IdentityHashMap<RoundSession, List<Attempt>> attemptsByRun = new IdentityHashMap<>();
    for (Attempt attempt : subset) {
      RoundSession run = attempt.proposal.run();
      if (run != null) {
        attemptsByRun.computeIfAbsent(run, unused -> new ArrayList<>()).add(attempt);
      }
    }
    Map<Attempt, ByteString> sessions = new HashMap<>();
    attemptsByRun.forEach(
        (run, covered) -> sessions.put(covered.getFirst(), run.retainAttempts(covered).encode()));
    return sessions;
  }
}
