package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.VerifyingKey;

/**
 * Verifies endorsements, remembering recent roots so that each costs one verification. Thread-safe.
 */
public final class EndorsementVerifier {
  private static final int CACHE_SLOTS = 1 << 14;

  /** Holds everything that the outcome depends on, so a warm and a cold cache always agree. */
  private record VerifiedRoot(Hash networkId, VerifyingKey key, Hash root, ByteString signature) {}

  private final AtomicReferenceArray<@Nullable VerifiedRoot> cache =
      new AtomicReferenceArray<>(CACHE_SLOTS);
  private final LongAdder verificationCount = new LongAdder();

  /** Returns false also if the endorsement names no peer of {@code configuration}. */
  public boolean verify(
      NetworkConfiguration configuration,
      Endorsement endorsement,
      @Nullable Hash sessionDigest,
      List<Hash> leafHashes) {
    return verifyRoot(
        configuration,
        endorsement.peerId(),
        endorsement.computeRoot(sessionDigest, leafHashes),
        endorsement.signature());
  }

  public boolean verifyRoot(
      NetworkConfiguration configuration, int peerId, Hash root, ByteString signature) {
    if (configuration.findPeer(peerId) == null) {
      return false;
    }
    VerifyingKey key = configuration.getNodeKey(peerId);
    // A copy, since the signature can be a view of a whole block.
    VerifiedRoot candidate =
        new VerifiedRoot(
            configuration.getNetworkId(),
            key,
            root,
            UnsafeByteOperations.unsafeWrap(signature.toByteArray()));
    // Honest peers sign equal roots when they endorse equal subsets.
    int slot = ((int) root.word0() + peerId) & (CACHE_SLOTS - 1);
    if (candidate.equals(cache.get(slot))) {
      return true;
    }
    verificationCount.increment();
    boolean isValid =
        key.verify(SignatureDomain.ENDORSEMENT_ROOT, configuration.getNetworkId(), root, signature);
    if (isValid) {
      cache.set(slot, candidate);
    }
    return isValid;
  }

  /** Returns the number of Ed25519 verifications, which excludes cache hits. */
  public long getVerificationCount() {
    return verificationCount.sum();
  }
}
