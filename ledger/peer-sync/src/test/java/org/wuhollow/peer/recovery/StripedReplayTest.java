package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.BlockRange;
import org.wuhollow.protocol.BlockSummaryList;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.StoredBlockList;

class StripedReplayTest {
  private static final int BLOCK_COUNT = 40;

  private final ResourceStack resources = new ResourceStack();
  private final List<NodeContext> contexts = new ArrayList<>();
  private NetworkConfiguration genesis;
  private TestChain chain;

  @AfterEach
  void closeNodes() {
    resources.close();
  }

  @BeforeEach
  void openPeers(@TempDir Path directory) throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(3)
                .setPeersPerOrganization(1)
                .setOrdererCount(1));
    genesis = cluster.loadGenesisConfiguration();
    SigningKey ordererKey =
        cluster.getNode(genesis.getOrderers().getFirst().getName()).loadSigningKey();
    chain = new TestChain(genesis.getGenesisBytes(), _ -> ordererKey);
    chain.appendEmptyBlocks(BLOCK_COUNT);

    for (NodeDefinition peer : genesis.getPeers()) {
      contexts.add(NodeContext.open(cluster.getNode(peer.getName())));
      resources.push(contexts.getLast());
    }
  }

  @Test
  void blockIsConfirmedOnlyOnceEnoughMembersAnswerAndNoneContradicts() throws Exception {
    var replay = new StripedReplay(contexts.getFirst(), new Semaphore(1));
    Hash forgedHash = computeHash(raiseConfigurationNumber(chain.getBlock(1)));
    contexts
        .get(1)
        .startServer(List.of(new BlockSource(StripedReplayTest::raiseConfigurationNumber)));
    assertThat(replay.confirmBlock(1, forgedHash)).isFalse();

    contexts.get(2).startServer(List.of(new BlockSource(UnaryOperator.identity())));
    assertThat(replay.confirmBlock(1, forgedHash)).isFalse();
    assertThat(replay.confirmBlock(BLOCK_COUNT + 1, forgedHash))
        .as("a block that no peer has")
        .isFalse();
  }

  @Test
  void peerWhoseCopyIsOfflineConfirmsNothing() throws Exception {
    contexts
        .get(1)
        .startServer(List.of(new BlockSource(StripedReplayTest::raiseConfigurationNumber)));
    var archivingSource = new BlockSource(UnaryOperator.identity());
    archivingSource.firstHeight = 2;
    contexts.get(2).startServer(List.of(archivingSource));
    var replay = new StripedReplay(contexts.getFirst(), new Semaphore(1));

    assertThat(replay.confirmBlock(1, computeHash(raiseConfigurationNumber(chain.getBlock(1)))))
        .isFalse();
  }

  @Test
  void blocksOfTwoMembersAreConfirmed() throws Exception {
    for (NodeContext context : contexts.subList(1, 3)) {
      context.startServer(List.of(new BlockSource(UnaryOperator.identity())));
    }
    var replay = new StripedReplay(contexts.getFirst(), new Semaphore(1));

    assertThat(replay.confirmBlock(1, computeHash(chain.getBlock(1)))).isTrue();
    assertThat(replay.confirmBlock(2, computeHash(chain.getBlock(2)))).isTrue();
    assertThat(replay.confirmBlock(3, computeHash(chain.getBlock(2)))).isFalse();
  }

  private static Hash computeHash(Block block) {
    return BlockHeader.computeHash(block.getSignedHeader().getHeader());
  }

  @Test
  void unsignedHeaderOfALaterConfigurationDropsOnlyItsSource() throws Exception {
    contexts
        .get(1)
        .startServer(List.of(new BlockSource(StripedReplayTest::raiseConfigurationNumber)));
    contexts.get(2).startServer(List.of(new BlockSource(UnaryOperator.identity())));
    var verifier = new ChainVerifier(0, genesis.getNetworkId(), genesis);

    new StripedReplay(contexts.getFirst(), new Semaphore(1))
        .replayBlocks(verifier, BLOCK_COUNT, block -> acceptBlock(verifier, block));

    assertThat(verifier.getHeight()).isEqualTo(BLOCK_COUNT);
  }

  private static boolean acceptBlock(ChainVerifier verifier, Block block) {
    try {
      verifier.verifyNextBlock(block);
      return true;
    } catch (InvalidBlockException e) {
      return false;
    }
  }

  private static Block raiseConfigurationNumber(Block block) {
    BlockHeader header = BlockHeader.decode(block.getSignedHeader().getHeader());
    var forged =
        new BlockHeader(
            header.kind(),
            header.height(),
            1,
            header.timeMs(),
            header.previousHash(),
            header.payloadDigests(),
            header.orderingMetadata());
    return block.toBuilder()
        .setSignedHeader(block.getSignedHeader().toBuilder().setHeader(forged.encode()))
        .build();
  }

  private final class BlockSource extends RecoveryServiceGrpc.RecoveryServiceImplBase {
    private final UnaryOperator<Block> blockFilter;
    private volatile long firstHeight = 1;

    BlockSource(UnaryOperator<Block> blockFilter) {
      this.blockFilter = blockFilter;
    }

    @Override
    public void describeLedger(
        DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
      responses.onNext(
          LedgerDescription.newBuilder()
              .setFirstHeight(firstHeight)
              .setHeight(BLOCK_COUNT)
              .build());
      responses.onCompleted();
    }

    @Override
    public void summarizeBlocks(BlockRange range, StreamObserver<BlockSummaryList> responses) {
      var list = BlockSummaryList.newBuilder();
      for (long height = range.getFirstHeight(); height <= range.getLastHeight(); height++) {
        list.addBlockHashes(computeHash(blockFilter.apply(chain.getBlock(height))).toByteString());
      }
      responses.onNext(list.build());
      responses.onCompleted();
    }

    @Override
    public void readBlocks(BlockRange range, StreamObserver<StoredBlockList> responses) {
      var list = StoredBlockList.newBuilder();
      for (long height = range.getFirstHeight(); height <= range.getLastHeight(); height++) {
        list.addBlocksBuilder().setBlock(blockFilter.apply(chain.getBlock(height)));
      }
      responses.onNext(list.build());
      responses.onCompleted();
    }
  }
}
