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
  private record VerifiedRoot(Hash networkId, VerifyingKey key, Hash root, ByteString signature) {
    boolean isEqualTo(
        Hash otherNetworkId, VerifyingKey otherKey, Hash otherRoot, ByteString otherSignature) {
      return root.equals(otherRoot)
          && networkId.equals(otherNetworkId)
          && key.equals(otherKey)
          && signature.equals(otherSignature);
    }
  }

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
    Hash networkId = configuration.getNetworkId();
    // Honest peers sign equal roots when they endorse equal subsets.
    int slot = (2 * ((int) root.word0() + peerId)) & (CACHE_SLOTS - 1);
    for (int way = 0; way < 2; way++) {
      VerifiedRoot cached = cache.get(slot ^ way);
      if (cached != null && cached.isEqualTo(networkId, key, root, signature)) {
        return true;
      }
    }
    verificationCount.increment();
    boolean isValid = key.verify(SignatureDomain.ENDORSEMENT_ROOT, networkId, root, signature);
    if (isValid) {
      // A copy, since the signature can be a view of a whole block.
      ByteString signatureCopy = UnsafeByteOperations.unsafeWrap(signature.toByteArray());
      // Two roots that are in use at the same time must not evict each other.
      cache.set(
          slot ^ 1, cache.getAndSet(slot, new VerifiedRoot(networkId, key, root, signatureCopy)));
    }
    return isValid;
  }

  /** Returns the number of Ed25519 verifications, which excludes cache hits. */
  public long getVerificationCount() {
    return verificationCount.sum();
  }
}
