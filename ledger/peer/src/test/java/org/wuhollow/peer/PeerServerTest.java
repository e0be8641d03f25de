package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import com.google.common.collect.ImmutableList;
import io.grpc.Channel;
import io.grpc.Status;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.session.SessionService;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.LocalFileSystem;

/**
 * The leaf starts with a state below its log, as after a crash, and is held before it serves all.
 */
class PeerServerTest extends PeerNetworkTestBase {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final HeadRequest HEAD_REQUEST = HeadRequest.getDefaultInstance();

  private final CompletableFuture<Void> startRelease = new CompletableFuture<>();
  private volatile boolean isStartHeld;
  private Path oldState;

  @BeforeEach
  void saveEarlyState(@TempDir Path directory) throws Exception {
    startNetwork(directory, 2, 2);
    commitBlocks(2);
    stopPeer(leaf);
    oldState = Files.createDirectory(directory.resolve("old-state"));
    try (Stream<Path> files = Files.list(StateStores.getStateDirectory(getDirectory(leaf)))) {
      for (Path file : files.toList()) {
        Files.copy(file, oldState.resolve(file.getFileName()));
      }
    }
    startPeer(leaf);
  }

  @Test
  void ordererGetsItsMarkerTheHeadAndBlocksBeforeAnyoneElseIsServed() throws Exception {
    commitBlocks(4);
    VoteMarker first = VoteMarkers.create(0, 3, 3, 6);
    VoteMarker second = VoteMarkers.create(0, 4, 4, 7);
    exchangeMarker(OptionalMarker.newBuilder().setMarker(first).build());
    FutureTask<RunningPeer> start = holdRestart();
    try {
      var delivery = connectTo(leaf).withDeadlineAfter(TIMEOUT);
      HeadResponse head = delivery.withWaitForReady().getHead(HEAD_REQUEST);
      assertThat(head.getHead()).isEqualTo(chain.getBlock(6).getSignedHeader());
      assertThat(head.getIsCurrent()).isFalse();
      assertThat(exchangeMarker(OptionalMarker.getDefaultInstance())).isEqualTo(first);
      exchangeMarker(OptionalMarker.newBuilder().setMarker(second).build());
      var range = DeliverRequest.newBuilder().setStartHeight(5).setEndHeight(6).build();
      assertThat(ImmutableList.copyOf(delivery.deliver(range)))
          .containsExactly(chain.getBlock(5), chain.getBlock(6));

      assertStarting(() -> delivery.deliver(range.toBuilder().setEndHeight(0).build()).hasNext());
      assertStarting(() -> delivery.deliver(range.toBuilder().setEndHeight(7).build()).hasNext());
      assertStarting(() -> delivery.deliverCommitted(range).hasNext());
      assertStarting(
          () ->
              RecoveryServiceGrpc.newBlockingStub(delivery.getChannel())
                  .describeLedger(DescribeLedgerRequest.getDefaultInstance()));
      Channel ofRelay = runningPeers.get(relay).context().getTransport().getChannel(leaf.getId());
      assertStarting(
          () ->
              DeliveryServiceGrpc.newBlockingStub(ofRelay)
                  .withDeadlineAfter(TIMEOUT)
                  .withWaitForReady()
                  .getHead(HEAD_REQUEST));
    } finally {
      finishRestart(start);
    }

    commitBlocks(1);
    assertThat(connectTo(leaf).getHead(HEAD_REQUEST).getHead())
        .isEqualTo(chain.getBlock(7).getSignedHeader());
    assertThat(exchangeMarker(OptionalMarker.getDefaultInstance())).isEqualTo(second);
  }

  @Test
  void headOfAnUpdateIsNotServedBeforeThatUpdate() throws Exception {
    var next = chain.getGenesis().getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(77);
    chain.appendSignedUpdate(approveFirstUpdate(next));
    orderer.deliverBlocks();
    commitBlocks(0);

    FutureTask<RunningPeer> start = holdRestart();
    try {
      assertThatThrownBy(
              () ->
                  connectTo(leaf)
                      .withDeadlineAfter(Duration.ofSeconds(2))
                      .withWaitForReady()
                      .getHead(HEAD_REQUEST))
          .hasMessageContaining("DEADLINE_EXCEEDED");
    } finally {
      finishRestart(start);
    }
  }

  private FutureTask<RunningPeer> holdRestart() throws IOException, InterruptedException {
    stopPeer(leaf);
    Path state = StateStores.getStateDirectory(getDirectory(leaf));
    LocalFileSystem.INSTANCE.deleteRecursively(state);
    Files.move(oldState, state);
    NodeContext context = openContext(leaf);
    var start =
        new FutureTask<>(
            () ->
                new RunningPeer(
                    context,
                    PeerNode.start(
                        context,
                        service -> {
                          if (service instanceof SessionService) {
                            isStartHeld = true;
                            startRelease.join();
                          }
                          return service;
                        })));
    Thread.ofPlatform().start(start);
    waitUntil("the start is held", () -> isStartHeld);
    return start;
  }

  private void finishRestart(FutureTask<RunningPeer> start) throws Exception {
    startRelease.complete(null);
    runningPeers.put(leaf, start.get());
  }

  private VoteMarker exchangeMarker(OptionalMarker request) {
    return MarkerServiceGrpc.newBlockingStub(connectTo(leaf).getChannel())
        .withDeadlineAfter(TIMEOUT)
        .exchangeMarker(request)
        .getMarker();
  }

  private static void assertStarting(ThrowingCallable call) {
    assertThatThrownBy(call)
        .extracting(Status::fromThrowable)
        .extracting(Status::getCode, Status::getDescription)
        .containsExactly(Status.Code.UNAVAILABLE, "the node is starting");
  }
}
