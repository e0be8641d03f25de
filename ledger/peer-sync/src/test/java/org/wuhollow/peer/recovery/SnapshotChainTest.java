package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;

/** Four members have three peers each. The first peer of the first one asks scripted peers. */
class SnapshotChainTest {
  private static final int SNAPSHOT_HEIGHT = 100;

  @FunctionalInterface
  private interface HashResponder {
    void answerRequest(long height, StreamObserver<BlockSummaryList> responses);
  }

  private final ResourceStack resources = new ResourceStack();
  private ClusterDirectory cluster;
  private NetworkConfiguration genesis;
  private PeerSurvey survey;
  private SnapshotChain snapshotChain;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws Exception {
    cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setPeersPerOrganization(3)
                .setOrdererCount(1));
    genesis = cluster.loadGenesisConfiguration();
    NodeContext context = openContext(genesis.getPeers(1).getFirst());
    var connections = new PeerConnections(context.getTransport());
    resources.push(connections);
    survey = new PeerSurvey(context.getNodeId(), context::getConfiguration, connections);
    snapshotChain =
        new SnapshotChain(
            SNAPSHOT_HEIGHT,
            height -> Optional.of(createHash(height)).filter(_ -> height == SNAPSHOT_HEIGHT),
            survey,
            connections);
  }

  @AfterEach
  void closeNodes() {
    resources.close();
  }

  /** The first sibling that is asked for block 2 never answers, and refuses its later calls. */
  @Test
  void siblingThatStopsAnsweringIsNotAskedAtEveryHeight() throws Exception {
    var failedPeerId = new AtomicInteger();
    var failedCallCount = new AtomicInteger();
    for (NodeDefinition sibling : genesis.getPeers(1).subList(1, 3)) {
      startPeer(
          sibling,
          1,
          (height, responses) -> {
            if (height == 2) {
              failedPeerId.compareAndSet(0, sibling.getId());
            }
            if (failedPeerId.get() != sibling.getId()) {
              sendHash(height, responses);
            } else if (failedCallCount.incrementAndGet() > 1) {
              responses.onError(Status.UNAVAILABLE.asException());
            }
          });
    }

    for (long height = 1; height <= 40; height++) {
      assertThat(snapshotChain.getHash(height)).isEqualTo(createHash(height));
    }

    assertThat(failedCallCount.get()).isBetween(1, 20);
  }

  @Test
  void twoOtherMembersSupplyTheHashOfAnOfflineBlockDespiteALiar() throws Exception {
    startSiblingWithoutOldBlocks();
    startLyingMember();
    startPeer(genesis.getPeers(3).getLast(), 1, SnapshotChainTest::sendHash);
    startPeer(genesis.getPeers(4).getLast(), 1, SnapshotChainTest::sendHash);

    assertThat(snapshotChain.getHash(1)).isEqualTo(createHash(1));
    assertThat(snapshotChain.getHash(2)).isEqualTo(createHash(2));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void anyPeerOfAnotherMemberCanSupplyTheHash(int peerIndex) throws Exception {
    startSiblingWithoutOldBlocks();
    startPeer(genesis.getPeers(3).get(peerIndex), 1, SnapshotChainTest::sendHash);
    startPeer(genesis.getPeers(4).get(peerIndex), 1, SnapshotChainTest::sendHash);

    assertThat(snapshotChain.getHash(1)).isEqualTo(createHash(1));
  }

  @Test
  void oneOtherMemberCannotSupplyAHash() throws Exception {
    startSiblingWithoutOldBlocks();
    startLyingMember();

    assertThatThrownBy(() -> snapshotChain.getHash(1))
        .isInstanceOf(SourcesUnavailableException.class);
  }

  @Test
  void memberThatWithholdsItsHashesCostsOneTimeoutAndNoCheckIsSkipped() throws Exception {
    var withheldCallCount = new AtomicInteger();
    startSiblingWithoutOldBlocks();
    startPeer(genesis.getPeers(2).getLast(), 1, (_, _) -> withheldCallCount.incrementAndGet());
    startPeer(genesis.getPeers(3).getLast(), 1, SnapshotChainTest::sendHash);

    assertThatThrownBy(() -> snapshotChain.getHash(1))
        .isInstanceOf(SourcesUnavailableException.class);
    assertThat(withheldCallCount.get()).isBetween(1, 3);
  }

  @Test
  void memberThatWithholdsItsHashesDelaysNothing() throws Exception {
    var withheldCallCount = new AtomicInteger();
    startSiblingWithoutOldBlocks();
    startPeer(genesis.getPeers(2).getLast(), 1, (_, _) -> withheldCallCount.incrementAndGet());
    startPeer(genesis.getPeers(3).getLast(), 1, SnapshotChainTest::sendHash);

    startPeer(genesis.getPeers(4).getLast(), 1, SnapshotChainTest::sendHash);

    for (long height = 1; height <= 10; height++) {
      assertThat(snapshotChain.getHash(height)).isEqualTo(createHash(height));
      assertThat(withheldCallCount.get()).isLessThanOrEqualTo(3);
    }
  }

  private void startSiblingWithoutOldBlocks() throws Exception {
    startPeer(genesis.getPeers(1).getLast(), SNAPSHOT_HEIGHT, SnapshotChainTest::sendHash);
  }

  private void startLyingMember() throws Exception {
    for (NodeDefinition peer : genesis.getPeers(2)) {
      startPeer(peer, 1, (height, responses) -> sendHash(height + 1, responses));
    }
  }

  private static Hash createHash(long height) {
    return new Hash(height, 2, 3, 4);
  }

  private static void sendHash(long height, StreamObserver<BlockSummaryList> responses) {
    responses.onNext(
        BlockSummaryList.newBuilder().addBlockHashes(createHash(height).toByteString()).build());
    responses.onCompleted();
  }

  private NodeContext openContext(NodeDefinition node) throws IOException {
    NodeContext context = NodeContext.open(cluster.getNode(node.getName()));
    resources.push(context);
    return context;
  }

  private void startPeer(NodeDefinition peer, long firstHeight, HashResponder responder)
      throws IOException, InterruptedException {
    var service =
        new RecoveryServiceGrpc.RecoveryServiceImplBase() {
          @Override
          public void describeLedger(
              DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
            responses.onNext(
                LedgerDescription.newBuilder()
                    .setIsReady(true)
                    .setFirstHeight(firstHeight)
                    .setHeight(SNAPSHOT_HEIGHT)
                    .build());
            responses.onCompleted();
          }

          @Override
          public void summarizeBlocks(
              BlockRange range, StreamObserver<BlockSummaryList> responses) {
            if (range.getFirstHeight() < firstHeight) {
              responses.onError(Status.OUT_OF_RANGE.asException());
            } else {
              responder.answerRequest(range.getFirstHeight(), responses);
            }
          }
        };
    openContext(peer).startServer(List.of(service));
    waitUntil("the peer is connected", () -> isReachable(peer));
  }

  private boolean isReachable(NodeDefinition peer) {
    return !assertDoesNotThrow(() -> survey.describeLedgers(List.of(peer), 0)).isEmpty();
  }
}
