package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.grpc.Channel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.HashedChunk;
import org.wuhollow.protocol.HashedChunkList;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.ListHashedChunksRequest;
import org.wuhollow.protocol.PrepareSnapshotRequest;
import org.wuhollow.protocol.PrepareSnapshotResponse;
import org.wuhollow.protocol.ReadChunkRequest;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StateChunkData;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.StoredBlockList;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.testsupport.ByteMutator;

/** Downloads from one scripted source, which signs only after its last chunk was prefetched. */
class SnapshotDownloadTest {
  private static final long HEIGHT = 7;
  private static final List<String> SIGNED_CHUNKS = List.of("first", "second", "third");

  private final List<String> servedChunks = new CopyOnWriteArrayList<>();
  private volatile List<String> unsignedChunks = SIGNED_CHUNKS;
  private volatile boolean isSigning = true;
  private volatile int snapshotCount = 1;
  private volatile int blockBytes = 17 << 20;
  private volatile UnaryOperator<ByteString> responseFilter = UnaryOperator.identity();
  private Path stagingDirectory;
  private NetworkConfiguration genesis;
  private NodeContext context;
  private PeerConnections connections;

  @BeforeEach
  void startSource(@TempDir Path directory) throws IOException {
    stagingDirectory = directory.resolve("snapshot");
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification().setOrganizationCount(1).setOrdererCount(1));
    genesis = cluster.loadGenesisConfiguration();
    context = NodeContext.open(cluster.getNode(genesis.getPeers().getFirst().getName()));
    context.startServer(List.of(new ScriptedSource()));
    connections = new PeerConnections(context.getTransport());
  }

  @AfterEach
  void stopSource() {
    connections.close();
    context.close();
  }

  @Test
  void prefetchedChunkThatTheManifestLacksIsReplaced() throws Exception {
    unsignedChunks = List.of("first", "a longer forgery", "third");

    assertThat(stageSnapshot(createDownload())).isEqualTo(HEIGHT);

    assertSignedChunksAreStaged();
    assertThat(servedChunks)
        .containsExactlyInAnyOrder("first", "a longer forgery", "third", "second");
  }

  @Test
  void restartBeforeTheManifestKeepsThePrefetchedChunks() throws Exception {
    isSigning = false;
    SnapshotDownload cancelled = createDownload();
    cancelled.setObserver(
        new SnapshotDownload.Observer(this::hasLastChunk, () -> {}, ChunkPrefetcher.Listener.NONE));
    assertThatThrownBy(() -> stageSnapshot(cancelled)).isInstanceOf(CancellationException.class);
    assertThat(StagedSnapshot.open(LocalFileSystem.INSTANCE, stagingDirectory)).isEmpty();
    isSigning = true;

    assertThat(stageSnapshot(createDownload())).isEqualTo(HEIGHT);

    assertSignedChunksAreStaged();
    assertThat(servedChunks).containsExactlyInAnyOrderElementsOf(SIGNED_CHUNKS);
  }

  @Test
  void snapshotAboveTheHeadOfAnIdleLedgerIsNotShared() throws Exception {
    snapshotCount = 2;

    assertThat(stageSnapshot(createDownload())).isEqualTo(HEIGHT);
  }

  @Test
  void failedConnectionIsReplaced() {
    List<Channel> channels = new ArrayList<>();
    for (int i = 0; i < 2; i++) {
      connections.tryCall(
          genesis.getPeers().getFirst(),
          Duration.ofMinutes(1),
          stub -> {
            channels.add(stub.getChannel());
            throw Status.UNAUTHENTICATED.asRuntimeException();
          });
    }

    assertThat(channels).hasSize(2).doesNotHaveDuplicates();
  }

  @Test
  void sourceThatListsTooManySnapshotsIsDropped() {
    snapshotCount = 120_000;

    assertThatThrownBy(() -> stageSnapshot(createDownload()))
        .isInstanceOf(SourcesUnavailableException.class);

    assertThat(connections.hasLied(genesis.getPeers().getFirst())).isTrue();
  }

  @Test
  void oversizedPartIsRefusedBeforeItIsBuffered() {
    var download = new ParallelDownload(connections, genesis.getPeers(), 1);

    assertThatThrownBy(
            () ->
                download.downloadParts(
                    1, _ -> stub -> stub.readBlocks(BlockRange.getDefaultInstance()), (_, _) -> {}))
        .isInstanceOf(SourcesUnavailableException.class);
  }

  @Test
  void liarGetsAtMostTwoLargePartsBuffered() {
    blockBytes = 15 << 20;
    var bufferedCount = new AtomicInteger();
    PeerConnections.Call<StoredBlockList> call =
        stub -> {
          var _ = stub.readBlocks(BlockRange.getDefaultInstance());
          throw new MalformedDataException("part " + bufferedCount.incrementAndGet() + " is wrong");
        };
    var largeCallCount = new AtomicInteger();
    PeerConnections.Call<StoredBlockList> countedCall =
        stub -> {
          if (Objects.requireNonNull(stub.getCallOptions().getMaxInboundMessageSize())
              > blockBytes) {
            largeCallCount.incrementAndGet();
          }
          return call.callPeer(stub);
        };
    var download = new ParallelDownload(connections, genesis.getPeers(), 8);

    assertThatThrownBy(() -> download.downloadParts(8, _ -> countedCall, (_, _) -> {}))
        .isInstanceOf(SourcesUnavailableException.class);

    assertThat(bufferedCount).hasPositiveValue();
    assertThat(largeCallCount).hasValueBetween(1, 2);
  }

  @Test
  void downloadOverASlowLinkSucceedsAtALaterAttempt() {
    PeerConnections.Call<String> slowCall =
        stub -> {
          if (Objects.requireNonNull(stub.getCallOptions().getDeadline())
                  .timeRemaining(TimeUnit.SECONDS)
              < 16) {
            throw Status.DEADLINE_EXCEEDED.asRuntimeException();
          }
          return "part";
        };
    ThrowingCallable attempt =
        () ->
            new ParallelDownload(connections, genesis.getPeers(), 8)
                .downloadParts(8, _ -> slowCall, (_, _) -> {});

    assertThatThrownBy(attempt).isInstanceOf(SourcesUnavailableException.class);
    assertThatCode(attempt).doesNotThrowAnyException();
  }

  @Test
  void largePartsOfACorrectSourceAreDelivered() throws Exception {
    blockBytes = 5 << 20;
    List<Integer> sizesBytes = new ArrayList<>();

    new ParallelDownload(connections, genesis.getPeers(), 8)
        .<StoredBlockList>downloadParts(
            10,
            _ -> stub -> stub.readBlocks(BlockRange.getDefaultInstance()),
            (_, part) -> sizesBytes.add(part.getBlocks(0).getFlags().size()));

    assertThat(sizesBytes).hasSize(10).containsOnly(blockBytes);
  }

  @Test
  void mutatedResponseFailsTheDownloadOrChangesNoChunk(@TempDir Path directory) throws Exception {
    int responseCount = 10;
    for (int seed = 0; seed < ByteMutator.scaleIterationCount(responseCount); seed++) {
      var mutator = new ByteMutator(new SplittableRandom(seed));
      var remainingCount = new AtomicInteger(seed % responseCount);
      responseFilter =
          bytes -> remainingCount.getAndDecrement() == 0 ? mutator.mutateBytes(bytes) : bytes;
      stagingDirectory = directory.resolve("snapshot" + seed);
      connections.close();
      connections = new PeerConnections(context.getTransport());
      SnapshotDownload download = createDownload();
      // The source never signs after a failed prefetch.
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(1).toNanos();
      download.setObserver(
          new SnapshotDownload.Observer(
              () -> System.nanoTime() - deadlineNanos > 0,
              () -> {},
              ChunkPrefetcher.Listener.NONE));
      try {
        assertThat(stageSnapshot(download)).isEqualTo(HEIGHT);
        assertSignedChunksAreStaged();
      } catch (SourcesUnavailableException | CancellationException expected) {
        // Any other exception would stop a recovering peer.
      }
    }
  }

  private void assertSignedChunksAreStaged() {
    for (int i = 0; i < SIGNED_CHUNKS.size(); i++) {
      assertThat(stagingDirectory.resolve(i + ".chunk")).hasContent(SIGNED_CHUNKS.get(i));
    }
  }

  private boolean hasLastChunk() {
    return Files.exists(stagingDirectory.resolve("2.chunk"));
  }

  private long stageSnapshot(SnapshotDownload download) throws Exception {
    return download.stageSnapshot(stagingDirectory, genesis.getPeers(), 0, 0, null);
  }

  private SnapshotDownload createDownload() {
    var survey = new PeerSurvey(context.getNodeId(), () -> genesis, connections);
    return new SnapshotDownload(
        LocalFileSystem.INSTANCE,
        genesis,
        connections,
        survey,
        survey::createSnapshotRule,
        new RecoveryProgress());
  }

  private final class ScriptedSource extends RecoveryServiceGrpc.RecoveryServiceImplBase {
    @Override
    public void describeLedger(
        DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
      sendResponse(
          responses,
          LedgerDescription.newBuilder()
              .setIsReady(true)
              .setHeight(HEIGHT)
              .addAllSnapshots(
                  LongStream.range(HEIGHT, HEIGHT + snapshotCount)
                      .mapToObj(height -> SnapshotHeights.createRange(0, height))
                      .toList())
              .build());
    }

    @Override
    public void prepareSnapshot(
        PrepareSnapshotRequest request, StreamObserver<PrepareSnapshotResponse> responses) {
      var response =
          PrepareSnapshotResponse.newBuilder().setHashedBytes(System.currentTimeMillis());
      if (isSigning && hasLastChunk()) {
        ByteString manifest =
            SnapshotManifest.newBuilder()
                .setFormatVersion(PinnedSnapshot.FORMAT_VERSION)
                .setHeight(HEIGHT)
                .addAllStateChunkHashes(
                    SIGNED_CHUNKS.stream().map(ScriptedSource::computeHash).toList())
                .build()
                .toByteString();
        response
            .setManifest(manifest)
            .setSignature(
                context
                    .getSigningKey()
                    .sign(SignatureDomain.SNAPSHOT, genesis.getNetworkId(), manifest));
      }
      sendResponse(responses, response.build());
    }

    @Override
    public void listHashedChunks(
        ListHashedChunksRequest request, StreamObserver<HashedChunkList> responses) {
      var list = HashedChunkList.newBuilder();
      for (String chunk : unsignedChunks.subList(request.getFirstIndex(), unsignedChunks.size())) {
        list.addChunks(
            HashedChunk.newBuilder()
                .setStartKey(ByteString.copyFromUtf8(chunk))
                .setHash(computeHash(chunk)));
      }
      sendResponse(responses, list.build());
    }

    @Override
    public void readChunk(ReadChunkRequest request, StreamObserver<StateChunkData> responses) {
      String chunk =
          request.getStartKey().isEmpty()
              ? SIGNED_CHUNKS.get(request.getIndex())
              : request.getStartKey().toStringUtf8();
      servedChunks.add(chunk);
      sendResponse(
          responses,
          StateChunkData.newBuilder().setRecords(ByteString.copyFromUtf8(chunk)).build());
    }

    @Override
    public void readBlocks(BlockRange range, StreamObserver<StoredBlockList> responses) {
      var block = StoredBlock.newBuilder().setFlags(ByteString.copyFrom(new byte[blockBytes]));
      sendResponse(responses, StoredBlockList.newBuilder().addBlocks(block).build());
    }

    private static ByteString computeHash(String chunk) {
      return StateChunk.computeHash(ByteString.copyFromUtf8(chunk)).toByteString();
    }

    @SuppressWarnings("unchecked")
    private <T extends Message> void sendResponse(StreamObserver<T> responses, T response) {
      try {
        responses.onNext(
            (T)
                response
                    .getParserForType()
                    .parseFrom(responseFilter.apply(response.toByteString())));
        responses.onCompleted();
      } catch (InvalidProtocolBufferException e) {
        responses.onError(e);
      }
    }
  }
}
