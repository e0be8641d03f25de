package org.wuhollow.peer.snapshot;

import static org.wuhollow.peer.snapshot.SnapshotLease.IDLE_TIMEOUT;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.protocol.HashedChunk;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.ReadChunkRequest;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.protocol.StoredBlock;

/**
 * The state at one height, pinned in the store while commits continue. One thread hashes its
 * selected rows and signs the manifest. Nothing is written to disk: a chunk is encoded again when
 * it is requested.
 */
public final class PinnedSnapshot implements AutoCloseable {
  public static final int FORMAT_VERSION = 2;

  private static final Logger LOG = LoggerFactory.getLogger(PinnedSnapshot.class);

  private static final int MAX_LISTED_CHUNKS = 1_024;
  private static final ByteString ZERO_BYTE = ByteString.copyFrom(new byte[1]);

  private final Ledger ledger;
  private final SigningKey signingKey;
  private final Throttle throttle;
  private final long firstHeight;
  private final long height;
  private final CompletableFuture<LedgerSnapshot> pin;
  private final Thread thread;
  private final List<HashedChunk> chunks = new CopyOnWriteArrayList<>();
  private final AtomicLong hashedBytes = new AtomicLong();
  private final SnapshotLease lease = new SnapshotLease(System::nanoTime);
  private volatile @Nullable PrepareSnapshotResponse result;
  private volatile boolean isReleased;

  PinnedSnapshot(Ledger ledger, SigningKey signingKey, Throttle throttle, SnapshotRange range) {
    this.ledger = ledger;
    this.signingKey = signingKey;
    this.throttle = throttle;
    firstHeight = range.getFirstHeight();
    height = range.getHeight();
    pin = ledger.requestSnapshotAt(height);
    thread = Threads.createFactory("snapshot-" + height).newThread(this::hashAndHold);
    thread.start();
  }

  boolean isReleased() {
    return isReleased;
  }

  PrepareSnapshotResponse getProgress() {
    lease.recordRequest();
    PrepareSnapshotResponse finished = result;
    return finished != null
        ? finished
        : PrepareSnapshotResponse.newBuilder().setHashedBytes(hashedBytes.get()).build();
  }

  List<HashedChunk> listHashedChunks(long firstIndex) {
    return chunks.stream().skip(firstIndex).limit(MAX_LISTED_CHUNKS).toList();
  }

  ByteString readChunk(ReadChunkRequest request, ChunkEncoder encoder) throws InterruptedException {
    lease.recordRequest();
    long startNanos = System.nanoTime();
    ByteString startKey = request.getStartKey();
    if (startKey.isEmpty()) {
      startKey = chunks.get(request.getIndex()).getStartKey();
      lease.recordChunkRead(request.getIndex());
    }
    encodeChunk(encoder, startKey);
    throttle.pauseAfter(startNanos, 0);
    return encoder.copyBytes();
  }

  @Override
  public void close() {
    Threads.stopLoop(thread);
  }

  private void hashAndHold() {
    long startNanos = System.nanoTime();
    try {
      result = signManifest(pin.get(IDLE_TIMEOUT.toSeconds(), TimeUnit.SECONDS).getConfiguration());
      LOG.info(
          "Hashed the snapshot of heights {} to {}, {} MiB, in {} ms",
          firstHeight,
          height,
          hashedBytes.get() >> 20,
          (System.nanoTime() - startNanos) / 1_000_000);
      lease.recordProgress();
      while (!lease.isExpired()) {
        Thread.sleep(IDLE_TIMEOUT.dividedBy(10));
      }
    } catch (ExecutionException | TimeoutException | RuntimeException e) {
      LOG.info("Abandoning the snapshot at height {}: {}", height, e.toString());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    } finally {
      releasePin();
    }
  }

  private PrepareSnapshotResponse signManifest(NetworkConfiguration configuration)
      throws InterruptedException, TimeoutException {
    StoredBlock head = ledger.readBlock(height);
    SnapshotManifest.Builder manifest =
        SnapshotManifest.newBuilder()
            .setFormatVersion(FORMAT_VERSION)
            .setNetworkId(configuration.getNetworkId().toByteString())
            .setFirstHeight(firstHeight)
            .setHeight(height)
            .setBlockHash(
                BlockHeader.computeHash(head.getBlock().getSignedHeader().getHeader())
                    .toByteString())
            .setCommitHash(head.getCommitHash())
            .addAllConfigurationUpdates(ledger.listOrderedUpdates(configuration.getNumber()));
    if (firstHeight > 1) {
      manifest.setBaseCommitHash(ledger.readBlock(firstHeight - 1).getCommitHash());
    }
    addWindowBlocks(manifest);
    addStateChunks(manifest);
    ByteString bytes = manifest.build().toByteString();
    return PrepareSnapshotResponse.newBuilder()
        .setHashedBytes(hashedBytes.get())
        .setManifest(bytes)
        .setSignature(
            signingKey.sign(SignatureDomain.SNAPSHOT, configuration.getNetworkId(), bytes))
        .build();
  }

  private void addWindowBlocks(SnapshotManifest.Builder manifest) throws InterruptedException {
    for (long next = ledger.getFirstWindowHeight(height); next <= height; next++) {
      long startNanos = System.nanoTime();
      manifest.addWindowBlocks(BlockSummaries.summarize(ledger.readBlock(next)));
      hashedBytes.addAndGet(Hash.BYTES);
      throttle.pauseAfter(startNanos, 0);
    }
  }

  private void addStateChunks(SnapshotManifest.Builder manifest)
      throws InterruptedException, TimeoutException {
    var encoder = new ChunkEncoder();
    ByteString startKey = ZERO_BYTE;
    while (startKey != null) {
      if (lease.isIdle()) {
        throw new TimeoutException("no request for " + IDLE_TIMEOUT.toSeconds() + " s");
      }
      long startNanos = System.nanoTime();
      ByteString nextStartKey = encodeChunk(encoder, startKey);
      if (encoder.getSizeBytes() > 0) {
        ByteString hash = encoder.computeHash().toByteString();
        chunks.add(HashedChunk.newBuilder().setStartKey(startKey).setHash(hash).build());
        manifest.addStateChunkHashes(hash);
        manifest.setStateBytes(manifest.getStateBytes() + encoder.getSizeBytes());
        manifest.setRowCount(manifest.getRowCount() + encoder.getRowCount());
        hashedBytes.addAndGet(encoder.getSizeBytes());
      }
      startKey = nextStartKey;
      throttle.pauseAfter(startNanos, 0);
    }
  }

  private synchronized @Nullable ByteString encodeChunk(ChunkEncoder encoder, ByteString startKey) {
    if (isReleased || !pin.isDone()) {
      throw new IllegalStateException("the snapshot at height " + height + " is not pinned");
    }
    return encoder.encodeChunk(pin.join(), firstHeight, startKey);
  }

  private synchronized void releasePin() {
    isReleased = true;
    pin.cancel(false);
    if (!pin.isCompletedExceptionally()) {
      pin.join().close();
    }
  }
}
