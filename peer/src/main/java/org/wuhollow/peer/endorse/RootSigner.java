package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleTree;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.RootSignature;
import org.wuhollow.transport.BatchingWindow;

/** Signs one Merkle root over the subset digests of all requests of a short window. Thread-safe. */
public final class RootSigner {
  private static final long MIN_WINDOW_MS = 5;
  private static final long MAX_WINDOW_MS = 120;
  private static final long MAX_LOAD_WINDOW_MS = 80;
  private static final int UTILIZATION_PERCENT_PER_FACTOR = 9;
  private static final int MAX_LOAD_FACTOR = 3;

  private static final int MAX_DIGESTS_PER_ROOT = 256;
  private static final int MAX_PENDING_DIGESTS = 16_384;

  private record PendingDigest(Hash digest, Consumer<RootSignature> callback) {}

  private final Hash networkId;
  private final int peerId;
  private final SigningKey key;
  private final BatchingWindow<PendingDigest> window;

  public RootSigner(Hash networkId, int peerId, SigningKey key, ScheduledExecutorService executor) {
    this.networkId = networkId;
    this.peerId = peerId;
    this.key = key;
    window =
        new BatchingWindow<>(
            executor,
            Duration.ofMillis(MIN_WINDOW_MS),
            MAX_DIGESTS_PER_ROOT,
            MAX_PENDING_DIGESTS,
            this::signRoot);
  }

  /** Calls {@code callback} on the executor. Throws OVERLOADED if too many digests wait. */
  public void signDigest(Hash subsetDigest, Consumer<RootSignature> callback) {
    if (!window.add(new PendingDigest(subsetDigest, callback))) {
      throw new RequestFailure(Failure.Code.OVERLOADED, "the peer's signing queue is full");
    }
  }

  /**
   * Every peer verifies every root, so the window grows with the network: one endorser per
   * organization then causes about 1,000 verifications a second in all. It also grows with the
   * utilization, at which clients spread their requests over more endorsers.
   */
  public void adaptWindow(NetworkConfiguration configuration, int utilizationPercent) {
    int factor =
        Math.clamp(utilizationPercent / UTILIZATION_PERCENT_PER_FACTOR, 1, MAX_LOAD_FACTOR);
    window.setInterval(Duration.ofMillis(computeWindowMs(configuration, factor)));
  }

  /** Returns the window of a peer under full load. */
  public static long computeMaxWindowMs(NetworkConfiguration configuration) {
    return computeWindowMs(configuration, MAX_LOAD_FACTOR);
  }

  private static long computeWindowMs(NetworkConfiguration configuration, int loadFactor) {
    long baseMs = configuration.getOrganizations().size();
    long loadedMs = Math.min(loadFactor * baseMs, MAX_LOAD_WINDOW_MS);
    return Math.clamp(Math.max(baseMs, loadedMs), MIN_WINDOW_MS, MAX_WINDOW_MS);
  }

  public int getPendingCount() {
    return window.getPendingCount();
  }

  private void signRoot(List<PendingDigest> batch) {
    MerkleTree tree = new MerkleTree(batch.stream().map(PendingDigest::digest).toList());
    ByteString signature = key.sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, tree.getRoot());
    for (int i = 0; i < batch.size(); i++) {
      batch
          .get(i)
          .callback()
          .accept(
              RootSignature.newBuilder()
                  .setPeerId(peerId)
                  .setLeafIndex(i)
                  .setLeafCount(batch.size())
                  .setPath(tree.createProof(i).path())
                  .setSignature(signature)
                  .build());
    }
  }
}
