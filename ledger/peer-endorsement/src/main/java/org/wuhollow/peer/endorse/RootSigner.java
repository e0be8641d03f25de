package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.MerkleTree;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RootSignature;
import org.wuhollow.transport.BatchingWindow;

/** Signs one Merkle root over the subset digests of all requests of a short window. Thread-safe. */
public final class RootSigner {
  private static final int MAX_DIGESTS_PER_ROOT = 256;
  private static final int MAX_PENDING_DIGESTS = 16_384;
  private static final long WINDOW_UPDATE_INTERVAL_MS = 100;

  private record PendingDigest(Hash digest, Consumer<RootSignature> callback) {}

  private final Hash networkId;
  private final int peerId;
  private final SigningKey key;
  private final RootRateMeter rates = new RootRateMeter();
  private final BatchingWindow<PendingDigest> window;
  private volatile long windowMs = RootWindows.MIN_WINDOW_MS;
  private volatile long lastRootMs = getTimeMs() - RootWindows.MAX_WINDOW_MS;
  private long windowUpdateMs = getTimeMs() - WINDOW_UPDATE_INTERVAL_MS;

  public RootSigner(Hash networkId, int peerId, SigningKey key, ScheduledExecutorService executor) {
    this.networkId = networkId;
    this.peerId = peerId;
    this.key = key;
    window =
        new BatchingWindow<>(
            executor,
            Duration.ofMillis(RootWindows.MIN_WINDOW_MS),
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

  /** Adapts the window to the number of signers. Called by the committing thread only. */
  public void recordBlock(CommittedBlock block, int organizationId) {
    NetworkConfiguration configuration = block.configuration();
    long nowMs = getTimeMs();
    for (int signerId : block.rootSignerIds()) {
      NodeDefinition signer = configuration.findPeer(signerId);
      if (signer != null) {
        rates.recordRoot(signer.getOrganizationId(), signerId, nowMs);
      }
    }
    if (nowMs - windowUpdateMs >= WINDOW_UPDATE_INTERVAL_MS) {
      windowUpdateMs = nowMs;
      windowMs =
          RootWindows.computeWindowMs(
              configuration, rates.estimateSignerCount(organizationId, nowMs));
      window.setInterval(Duration.ofMillis(windowMs));
    }
  }

  /** Returns how long a digest that is added now would wait for its root. */
  public long estimateDelayMs() {
    return Math.max(0, lastRootMs + windowMs - getTimeMs());
  }

  public int getPendingCount() {
    return window.getPendingCount();
  }

  private static long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void signRoot(List<PendingDigest> batch) {
    lastRootMs = getTimeMs();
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
