package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.StoredBlockList;
import org.wuhollow.testsupport.ByteMutator;

/** One of a peer's three sources mutates the summaries or blocks that it sends. */
class BlockDownloadFuzzTest {
  private static final int BLOCK_COUNT = 3;

  private final ResourceStack resources = new ResourceStack();
  private final List<StoredBlock> blocks = new ArrayList<>();
  private final AtomicInteger mutationCount = new AtomicInteger();
  private volatile int seed;
  private NetworkConfiguration genesis;
  private NodeContext downloader;

  @BeforeEach
  void startSources(@TempDir Path directory) throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setPeersPerOrganization(1)
                .setOrdererCount(1));
    genesis = cluster.loadGenesisConfiguration();
    SigningKey ordererKey =
        cluster.getNode(genesis.getOrderers().getFirst().getName()).loadSigningKey();
    var chain = new TestChain(genesis.getGenesisBytes(), _ -> ordererKey);
    chain.appendEmptyBlocks(BLOCK_COUNT);
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      ledger.catchUp();
      LongStream.rangeClosed(1, BLOCK_COUNT).mapToObj(ledger.get()::readBlock).forEach(blocks::add);
    }
    for (int index = 0; index < genesis.getPeers().size(); index++) {
      NodeContext context =
          NodeContext.open(cluster.getNode(genesis.getPeers().get(index).getName()));
      resources.push(context);
      if (index == 0) {
        downloader = context;
      } else {
        context.startServer(List.of(new Source(/* isFaulty= */ index == 1)));
      }
    }
  }

  @AfterEach
  void closeNodes() {
    resources.close();
  }

  @Test
  void mutatedResponsesOfOneSourceChangeNoBlock() throws Exception {
    for (int i = 0; i < ByteMutator.scaleIterationCount(40); i++) {
      seed = i;
      List<StoredBlock> downloaded = new ArrayList<>();
      try (var connections = new PeerConnections(downloader.getTransport())) {
        new BlockDownload(
                connections,
                ConfigurationChain.of(genesis, SnapshotManifest.getDefaultInstance()),
                1)
            .downloadRange(
                new PeerSurvey(downloader.getNodeId(), () -> genesis, connections),
                1,
                BLOCK_COUNT,
                downloaded::add);
      }
      assertThat(downloaded).as("seed %d", i).isEqualTo(blocks);
    }
    assertThat(mutationCount).hasPositiveValue();
  }

  private final class Source extends RecoveryServiceGrpc.RecoveryServiceImplBase {
    private final boolean isFaulty;

    Source(boolean isFaulty) {
      this.isFaulty = isFaulty;
    }

    @Override
    public void describeLedger(
        DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
      responses.onNext(
          LedgerDescription.newBuilder().setFirstHeight(1).setHeight(BLOCK_COUNT).build());
      responses.onCompleted();
    }

    @Override
    public void summarizeBlocks(BlockRange range, StreamObserver<BlockSummaryList> responses) {
      var list = BlockSummaryList.newBuilder();
      for (StoredBlock block : blocks) {
        list.addSummaries(BlockSummaries.summarize(block))
            .addBlockHashes(
                BlockHeader.computeHash(block.getBlock().getSignedHeader().getHeader())
                    .toByteString());
      }
      sendResponse(responses, BlockSummaryList.parser(), list.build().toByteString());
    }

    @Override
    public void readBlocks(BlockRange range, StreamObserver<StoredBlockList> responses) {
      sendResponse(
          responses,
          StoredBlockList.parser(),
          StoredBlockList.newBuilder().addAllBlocks(blocks).build().toByteString());
    }

    private <T> void sendResponse(StreamObserver<T> responses, Parser<T> parser, ByteString valid) {
      mutationCount.addAndGet(isFaulty ? 1 : 0);
      try {
        responses.onNext(
            parser.parseFrom(
                isFaulty ? new ByteMutator(new SplittableRandom(seed)).mutateBytes(valid) : valid));
        responses.onCompleted();
      } catch (InvalidProtocolBufferException e) {
        responses.onError(e);
      }
    }
  }
}
