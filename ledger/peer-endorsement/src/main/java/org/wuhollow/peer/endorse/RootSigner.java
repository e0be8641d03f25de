package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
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

  /**
   * From this window on, an endorser gets few proposals in each of many requests, and handles those
   * of a window together. That delays the root by their execution time, which a shorter window
   * would notice.
   */
  private static final long MIN_BATCHING_WINDOW_MS = 60;

  private static final long BATCH_POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

  /** An overloaded peer is never idle, so a root waits for at most this share of its window. */
  private static final double MAX_BATCH_WAIT_SHARE = 0.25;

  /** Holds requests back between the roots of a long window. */
  public interface RequestBatcher {
    /** Returns whether requests can have arrived that have not been executed. */
    boolean hasOpenRequests();

    /** Runs {@code responder}, and holds further requests for {@code windowNanos}. */
    void finishBatch(Runnable responder, long windowNanos);
  }

  private record PendingDigest(Hash digest, Consumer<RootSignature> callback) {}

  private final Hash networkId;
  private final int peerId;
  private final SigningKey key;
  private final BatchingWindow.Scheduler scheduler;
  private final LongSupplier nanoTime;
  private final RequestBatcher requests;
  private final RootRateMeter rates = new RootRateMeter();
  private final BatchingWindow<PendingDigest> window;
  private volatile long windowMs = RootWindows.MIN_WINDOW_MS;
  private volatile long lastRootMs;
  private long windowUpdateMs;

  public RootSigner(
      Hash networkId,
      int peerId,
      SigningKey key,
      BatchingWindow.Scheduler scheduler,
      LongSupplier nanoTime,
      RequestBatcher requests) {
    this.scheduler = scheduler;
    this.nanoTime = nanoTime;
    lastRootMs = getTimeMs() - RootWindows.MAX_WINDOW_MS;
    windowUpdateMs = getTimeMs() - WINDOW_UPDATE_INTERVAL_MS;
    this.requests = requests;
    this.networkId = networkId;
    this.peerId = peerId;
    this.key = key;
    window =
        new BatchingWindow<>(
            this::scheduleRoot,
            nanoTime,
            Duration.ofMillis(RootWindows.MIN_WINDOW_MS),
            MAX_DIGESTS_PER_ROOT,
            MAX_PENDING_DIGESTS,
            this::signRoot);
  }

  /**
   * Calls {@code callback}, which must not block, on another thread. Throws OVERLOADED if too many
   * digests wait.
   */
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

  public Duration getWindow() {
    return Duration.ofMillis(windowMs);
  }

  public int getPendingCount() {
    return window.getPendingCount();
  }

  private long getTimeMs() {
    return TimeUnit.NANOSECONDS.toMillis(nanoTime.getAsLong());
  }

  private void scheduleRoot(Runnable flush, long delayNanos) {
    long maxWaitMs =
        windowMs < MIN_BATCHING_WINDOW_MS ? 0 : (long) (MAX_BATCH_WAIT_SHARE * windowMs);
    long deadlineNanos =
        nanoTime.getAsLong() + delayNanos + TimeUnit.MILLISECONDS.toNanos(maxWaitMs);
    scheduler.schedule(() -> flushAfterBatch(flush, deadlineNanos), delayNanos);
  }

  /** A request that had waited for this root would otherwise wait for another window. */
  private void flushAfterBatch(Runnable flush, long deadlineNanos) {
    if (nanoTime.getAsLong() - deadlineNanos < 0
        && window.getPendingCount() < MAX_DIGESTS_PER_ROOT
        && requests.hasOpenRequests()) {
      scheduler.schedule(() -> flushAfterBatch(flush, deadlineNanos), BATCH_POLL_NANOS);
    } else {
      flush.run();
    }
  }

  private void signRoot(List<PendingDigest> batch) {
    lastRootMs = getTimeMs();
    MerkleTree tree = new MerkleTree(batch.stream().map(PendingDigest::digest).toList());
    ByteString signature = key.sign(SignatureDomain.ENDORSEMENT_ROOT, networkId, tree.getRoot());
    // A peer that fills its roots handles large batches already, and signs them before they are
    // due.
    if (windowMs < MIN_BATCHING_WINDOW_MS || batch.size() == MAX_DIGESTS_PER_ROOT) {
      deliverSignatures(batch, tree, signature);
    } else {
      requests.finishBatch(
          () -> deliverSignatures(batch, tree, signature),
          TimeUnit.MILLISECONDS.toNanos(estimateDelayMs()));
    }
  }

  private void deliverSignatures(List<PendingDigest> batch, MerkleTree tree, ByteString signature) {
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
