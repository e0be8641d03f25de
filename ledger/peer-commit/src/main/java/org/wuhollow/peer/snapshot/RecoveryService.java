package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.peer.state.ChunkEncoder;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.ChunkHashList;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.HashedChunkList;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.ListHashedChunksRequest;
import org.wuhollow.protocol.ListInitialStateChunksRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PrepareSnapshotRequest;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.ReadChunkRequest;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StateChunkData;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.StoredBlockList;
import org.wuhollow.transport.CallerIdentity;

/**
 * Answers peers that recover. Bulk reads run on one thread, within a share of one core and a byte
 * rate that all callers share, so live work comes first whoever asks.
 */
public final class RecoveryService extends RecoveryServiceGrpc.RecoveryServiceImplBase
    implements AutoCloseable {
  public static final int MAX_SUMMARY_COUNT = 16_384;

  private static final long MAX_BYTES_PER_SECOND = 40L << 20;
  private static final long MAX_SUMMARIZED_BYTES = 32L << 20;
  public static final long MAX_BLOCK_RESPONSE_BYTES = 2L << 20;
  private static final int MAX_UPDATES_PER_RESPONSE = 16;
  private static final int MAX_REQUESTS_PER_ORGANIZATION = 32;

  @FunctionalInterface
  private interface Handler<T> {
    T handleRequest() throws InterruptedException;
  }

  private final int nodeId;
  private final Ledger ledger;
  private final Predicate<CallerIdentity> isSourceFor;
  private final LongSupplier stateBytes;
  private final Throttle processorThrottle;
  private final Throttle byteThrottle = new Throttle(1, MAX_BYTES_PER_SECOND);
  private final ChunkEncoder chunkEncoder = new ChunkEncoder();
  private final SnapshotRegistry snapshots;
  private final InitialStateSource initialState;
  private final ExecutorService controlExecutor = Threads.createPool("recovery-control", 1);
  private final ExecutorService bulkExecutor = Threads.createPool("recovery-reader", 1);
  private final Map<Integer, Semaphore> permitsByOrganization = new ConcurrentHashMap<>();

  /** {@code stateBytes} estimates the size of the state. */
  public RecoveryService(
      LedgerEnvironment environment,
      Ledger ledger,
      SigningKey signingKey,
      NodeDefinition self,
      BooleanSupplier hasAllReferences,
      LongSupplier stateBytes) {
    nodeId = self.getId();
    int organizationId = self.getOrganizationId();
    // Peers of the same organization take their reference index from their snapshot's source.
    // A backup may lack runs, and must not wait for them while new blocks have no copy.
    isSourceFor =
        caller ->
            ledger.isReady()
                && (caller.organizationId() != organizationId
                    || caller.nodeId() == nodeId
                    || hasAllReferences.getAsBoolean());
    this.ledger = ledger;
    this.stateBytes = stateBytes;
    // A quarter of a small machine, and at most one core.
    processorThrottle =
        new Throttle(Math.min(1, Runtime.getRuntime().availableProcessors() / 4.0), Long.MAX_VALUE);
    snapshots = new SnapshotRegistry(ledger, signingKey, organizationId, processorThrottle);
    initialState = new InitialStateSource(environment, processorThrottle);
  }

  @Override
  public void describeLedger(
      DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
    CallerIdentity caller = CallerIdentity.getCurrent();
    submitRequest(controlExecutor, responses, () -> createDescription(request, caller));
  }

  /** A backup calls with this peer's own credential. */
  private int getSnapshotOwnerId(CallerIdentity caller) {
    return caller.nodeId() == nodeId ? SnapshotRegistry.BACKUP_ID : caller.organizationId();
  }

  private LedgerDescription createDescription(
      DescribeLedgerRequest request, CallerIdentity caller) {
    var description = LedgerDescription.newBuilder();
    if (!caller.isRemovedNode()) {
      description
          .setIsReady(isSourceFor.test(caller))
          .setHeight(ledger.getHeight())
          .setFirstHeight(ledger.getFirstHeight())
          .setStateBytes(stateBytes.getAsLong())
          .setLaterBlockBytes(estimateBytesAbove(request.getCommittedHeight()))
          .setWindowBlockBytes(
              estimateBytesAbove(ledger.getFirstWindowHeight(ledger.getHeight()) - 1))
          .setMinBaseHeight(snapshots.getMinBaseHeight())
          .setRequestedSnapshot(snapshots.findRequestedSnapshot(getSnapshotOwnerId(caller)))
          .addAllSnapshots(snapshots.listSnapshots());
    }
    long number = request.getKnownConfigurationNumber();
    for (ByteString update : ledger.getConfigurationUpdates(number, MAX_UPDATES_PER_RESPONSE)) {
      description
          .addConfigurationUpdates(update)
          .addConfigurationHeaders(
              ledger.findConfigurationHeader(++number).orElse(SignedHeader.getDefaultInstance()));
    }
    return description.build();
  }

  @Override
  public void prepareSnapshot(
      PrepareSnapshotRequest request, StreamObserver<PrepareSnapshotResponse> responses) {
    int ownerId = getSnapshotOwnerId(CallerIdentity.getCurrent());
    submitRequest(
        controlExecutor,
        responses,
        () -> {
          requireNoHalt();
          return snapshots.prepareSnapshot(ownerId, request.getSnapshot()).getProgress();
        });
  }

  @Override
  public void listHashedChunks(
      ListHashedChunksRequest request, StreamObserver<HashedChunkList> responses) {
    submitRequest(
        controlExecutor,
        responses,
        () ->
            HashedChunkList.newBuilder()
                .addAllChunks(
                    snapshots
                        .getSnapshot(request.getSnapshot())
                        .listHashedChunks(Integer.toUnsignedLong(request.getFirstIndex())))
                .build());
  }

  @Override
  public void readChunk(ReadChunkRequest request, StreamObserver<StateChunkData> responses) {
    submitRequest(
        bulkExecutor,
        responses,
        () -> {
          long startNanos = System.nanoTime();
          ByteString records =
              request.getSnapshot().getHeight() == 0
                  ? initialState.readChunk(request.getIndex())
                  : snapshots.getSnapshot(request.getSnapshot()).readChunk(request, chunkEncoder);
          byteThrottle.pauseAfter(startNanos, records.size());
          return StateChunkData.newBuilder().setRecords(records).build();
        });
  }

  @Override
  public void listInitialStateChunks(
      ListInitialStateChunksRequest request, StreamObserver<ChunkHashList> responses) {
    submitRequest(
        bulkExecutor,
        responses,
        () ->
            ChunkHashList.newBuilder()
                .addAllHashes(
                    initialState.listChunkHashes().stream().map(Hash::toByteString).toList())
                .build());
  }

  @Override
  public void summarizeBlocks(BlockRange range, StreamObserver<BlockSummaryList> responses) {
    submitRequest(
        bulkExecutor,
        responses,
        () -> {
          requireNoHalt();
          if (!range.getAnchorHash().isEmpty()) {
            return readBlockHashes(range);
          }
          var list = BlockSummaryList.newBuilder();
          readPrefix(
              range,
              MAX_SUMMARIZED_BYTES,
              (block, summary) ->
                  list.addSummaries(summary)
                      .addBlockHashes(BlockLinks.computeHash(block).toByteString()));
          return list.build();
        });
  }

  private BlockSummaryList readBlockHashes(BlockRange range) throws InterruptedException {
    long startNanos = System.nanoTime();
    long firstHeight = range.getFirstHeight();
    long anchorHeight = range.getAnchorHeight();
    if (firstHeight < 1
        || range.getLastHeight() < firstHeight
        || anchorHeight < range.getLastHeight()) {
      throw Status.INVALID_ARGUMENT
          .withDescription("1 <= first_height <= last_height <= anchor_height does not hold")
          .asRuntimeException();
    }
    boolean hasAnchor =
        ledger
            .findBlockHash(anchorHeight)
            .map(Hash::toByteString)
            .filter(range.getAnchorHash()::equals)
            .isPresent();
    var list = BlockSummaryList.newBuilder();
    if (hasAnchor) {
      long lastHeight = Math.min(range.getLastHeight(), firstHeight + MAX_SUMMARY_COUNT - 1);
      Map<Long, Hash> hashes = ledger.getBlockHashes().readHashes(firstHeight, lastHeight);
      // The check of a snapshot asks for single heights, and need not wait for the backfill of
      // hashes.
      ledger.findBlockHash(firstHeight).ifPresent(hash -> hashes.put(firstHeight, hash));
      for (long height = firstHeight; height <= lastHeight; height++) {
        Hash hash = hashes.get(height);
        list.addBlockHashes(hash == null ? ByteString.EMPTY : hash.toByteString());
      }
    }
    processorThrottle.pauseAfter(startNanos, 0);
    byteThrottle.pauseAfter(startNanos, (long) list.getBlockHashesCount() * Hash.BYTES);
    return list.build();
  }

  @Override
  public void readBlocks(BlockRange range, StreamObserver<StoredBlockList> responses) {
    submitRequest(
        bulkExecutor,
        responses,
        () -> {
          var list = StoredBlockList.newBuilder();
          readPrefix(range, MAX_BLOCK_RESPONSE_BYTES, (block, _) -> list.addBlocks(block));
          return list.build();
        });
  }

  @Override
  public void close() {
    for (ExecutorService executor : List.of(controlExecutor, bulkExecutor)) {
      executor.shutdownNow();
      executor.close();
    }
    snapshots.close();
    initialState.close();
  }

  /** A halted peer still serves blocks, which prove the fork to others, but attests nothing. */
  private void requireNoHalt() {
    if (ledger.findHalt().isPresent()) {
      throw Status.UNAVAILABLE.withDescription("this peer is halted").asRuntimeException();
    }
  }

  private long estimateBytesAbove(long height) {
    return ledger.getBlockLog().estimateBytesAbove(Math.clamp(height, 0, ledger.getHeight()));
  }

  private void readPrefix(
      BlockRange range, long maxBytes, BiConsumer<StoredBlock, BlockSummary> consumer)
      throws InterruptedException {
    long firstHeight = range.getFirstHeight();
    if (firstHeight < ledger.getFirstHeight()
        || range.getLastHeight() < firstHeight
        || range.getLastHeight() > ledger.getHeight()) {
      throw Status.OUT_OF_RANGE
          .withDescription(
              String.format(
                  Locale.ROOT,
                  "blocks %d to %d are requested; this peer holds %d to %d",
                  firstHeight,
                  range.getLastHeight(),
                  ledger.getFirstHeight(),
                  ledger.getHeight()))
          .asRuntimeException();
    }
    long lastHeight = Math.min(range.getLastHeight(), firstHeight + MAX_SUMMARY_COUNT - 1);
    long totalBytes = 0;
    for (long height = firstHeight; height <= lastHeight && totalBytes < maxBytes; height++) {
      long startNanos = System.nanoTime();
      StoredBlock block = ledger.readBlock(height);
      BlockSummary summary = BlockSummaries.summarize(block);
      consumer.accept(block, summary);
      totalBytes += BlockSummaries.estimateBytes(summary);
      processorThrottle.pauseAfter(startNanos, 0);
      byteThrottle.pauseAfter(startNanos, BlockSummaries.estimateBytes(summary));
    }
  }

  private <T> void submitRequest(
      ExecutorService executor, StreamObserver<T> responses, Handler<T> handler) {
    CallerIdentity caller = CallerIdentity.getCurrent();
    // Of this service, the transport allows a removed node only DescribeLedger.
    if (ledger.getConfiguration().findPeer(caller.nodeId()) == null && !caller.isRemovedNode()) {
      responses.onError(
          Status.PERMISSION_DENIED.withDescription("the caller is not a peer").asException());
      return;
    }
    Semaphore permits =
        permitsByOrganization.computeIfAbsent(
            caller.organizationId(), _ -> new Semaphore(MAX_REQUESTS_PER_ORGANIZATION));
    if (!permits.tryAcquire()) {
      responses.onError(
          Status.RESOURCE_EXHAUSTED
              .withDescription(
                  "the organization has " + MAX_REQUESTS_PER_ORGANIZATION + " requests waiting")
              .asException());
      return;
    }
    var call = (ServerCallStreamObserver<T>) responses;
    // With a handler, answering a cancelled call does not throw.
    call.setOnCancelHandler(() -> {});
    try {
      executor.execute(
          () -> {
            answerRequest(call, handler);
            permits.release();
          });
    } catch (RejectedExecutionException e) {
      responses.onError(Status.UNAVAILABLE.withDescription("the peer is stopping").asException());
    }
  }

  private static <T> void answerRequest(ServerCallStreamObserver<T> call, Handler<T> handler) {
    try {
      if (!call.isCancelled()) {
        call.onNext(handler.handleRequest());
        call.onCompleted();
      }
    } catch (StatusRuntimeException e) {
      call.onError(e);
    } catch (IndexOutOfBoundsException e) {
      call.onError(Status.OUT_OF_RANGE.withDescription(e.getMessage()).asException());
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(RecoveryService.class).warn("Cannot serve a peer: {}", e.toString());
      call.onError(Status.UNAVAILABLE.withDescription("this peer cannot read it").asException());
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
