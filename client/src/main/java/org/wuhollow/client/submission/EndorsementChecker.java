package org.wuhollow.client.submission;

import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.routing.Peer;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.EndorsementVerifier;
import org.wuhollow.protocol.RootSignature;

/** Verifies endorsements before they enter a bundle, since one bad signature voids all of it. */
final class EndorsementChecker {
  // Shared, because clients in one JVM receive the same roots.
  private static final EndorsementVerifier VERIFIER = new EndorsementVerifier();

  private EndorsementChecker() {}

  /** Returns null unless {@code peer} signed the {@code subset} of {@code leafHashes}. */
  static @Nullable Endorsement verifyEndorsement(
      NetworkConfiguration configuration,
      Peer peer,
      RootSignature rootSignature,
      BitSet subset,
      List<Hash> leafHashes) {
    if (rootSignature.getPeerId() != peer.getDefinition().getId()) {
      return null;
    }
    try {
      Endorsement endorsement = Endorsement.fromRootSignature(rootSignature, subset);
      return VERIFIER.verify(configuration, endorsement, null, leafHashes) ? endorsement : null;
    } catch (MalformedDataException e) {
      return null;
    }
  }

  /** As {@link #verifyEndorsement}, for an endorsement of all of {@code leafHashes}. */
  static @Nullable Endorsement verifyFullEndorsement(
      NetworkConfiguration configuration,
      Peer peer,
      RootSignature rootSignature,
      List<Hash> leafHashes) {
    BitSet subset = new BitSet(leafHashes.size());
    subset.set(0, leafHashes.size());
    return verifyEndorsement(configuration, peer, rootSignature, subset, leafHashes);
  }
}
