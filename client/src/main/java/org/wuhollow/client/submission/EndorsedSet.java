package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Endorsement;

/**
 * The attempts of one round and the endorsements collected for them. Any subset can become a
 * bundle, in which the other attempts appear as bare hashes.
 */
final class EndorsedSet {
  private static final int BARE_HASH_BYTES = 1 + Hash.BYTES;
  // Upper bounds, with the longest length prefixes and Merkle path.
  private static final int TRANSACTION_OVERHEAD_BYTES = 96;
  private static final int ENDORSEMENT_BYTES = 600;
  private static final int FRAMING_BYTES = 16;

  private final List<Attempt> attempts;
  private final List<Hash> leafHashes;
  private final List<Endorsement> endorsements = new ArrayList<>();

  EndorsedSet(List<Attempt> attempts, Endorsement ownEndorsement) {
    this.attempts = attempts;
    this.leafHashes = attempts.stream().map(attempt -> attempt.leafHash).toList();
    endorsements.add(ownEndorsement);
  }

  int getSize() {
    return attempts.size();
  }

  Attempt getAttempt(int index) {
    return attempts.get(index);
  }

  List<Attempt> getAttempts(BitSet indexes) {
    return indexes.stream().mapToObj(attempts::get).toList();
  }

  List<Hash> getLeafHashes() {
    return leafHashes;
  }

  void addEndorsement(Endorsement endorsement) {
    endorsements.add(endorsement);
  }

  /** Returns the leading {@code indexes} that fit in {@code maxBundleBytes}: at least one. */
  BitSet selectFittingPrefix(BitSet indexes, long maxBundleBytes) {
    long byteCount =
        FRAMING_BYTES
            + (long) BARE_HASH_BYTES * attempts.size()
            + (long) endorsements.size() * (ENDORSEMENT_BYTES + attempts.size() / 8);
    BitSet prefix = new BitSet(attempts.size());
    for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
      Attempt attempt = attempts.get(index);
      byteCount +=
          TRANSACTION_OVERHEAD_BYTES
              + (long) attempt.proposal.message().getProposal().size()
              + attempt.resultBytes.size();
      if (byteCount > maxBundleBytes && !prefix.isEmpty()) {
        break;
      }
      prefix.set(index);
    }
    return prefix;
  }

  /** Encodes a bundle that discloses the salts of exactly the attempts at {@code indexes}. */
  ByteString encodeBundle(BitSet indexes) {
    List<BundleEntry> entries = new ArrayList<>(attempts.size());
    for (int index = 0; index < attempts.size(); index++) {
      Attempt attempt = attempts.get(index);
      entries.add(
          indexes.get(index)
              ? attempt.proposal.createEntry(attempt.resultBytes)
              : new BundleEntry.BareHash(attempt.leafHash));
    }
    List<Endorsement> relevantEndorsements =
        endorsements.stream()
            .filter(endorsement -> endorsement.subset().intersects(indexes))
            .toList();
    return new Bundle(entries, relevantEndorsements).encode();
  }
}
