package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** Four members have two peers and one orderer each. The first peer of the first one asks. */
class BlockConfirmerTest {
  private static final int BLOCK_COUNT = 300;

  private final ResourceStack resources = new ResourceStack();
  private ClusterDirectory cluster;
  private NetworkConfiguration genesis;
  private TestChain chain;
  private TestChain forgedChain;
  private volatile Block updateBlock;
  private NodeContext context;
  private BlockConfirmer confirmer;

  @BeforeEach
  void createNetwork(@TempDir Path directory) throws Exception {
    cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setPeersPerOrganization(2)
                .setOrdererCount(4));
    genesis = cluster.loadGenesisConfiguration();
    Map<Integer, SigningKey> keyByNodeId = new HashMap<>();
    for (NodeDefinition orderer : genesis.getOrderers()) {
      keyByNodeId.put(orderer.getId(), cluster.getNode(orderer.getName()).loadSigningKey());
    }
    chain = new TestChain(genesis.getGenesisBytes(), keyByNodeId::get);
    chain.appendEmptyBlocks(BLOCK_COUNT);
    forgedChain = new TestChain(genesis.getGenesisBytes(), keyByNodeId::get);
    forgedChain.setClockOffsetMs(1);
    forgedChain.appendEmptyBlocks(BLOCK_COUNT);
    context = openContext(genesis.getPeers(1).getFirst());
    confirmer = new BlockConfirmer(context);
  }

  @AfterEach
  void closeNodes() {
    resources.close();
  }

  @Test
  void blockThatNoPeerHasNeedsMoreOrderersThanMayLie() throws Exception {
    for (int organizationId = 1; organizationId <= 4; organizationId++) {
      startNode(genesis.getPeers(organizationId).getLast(), chain, 1, 0);
    }
    startNode(genesis.getOrderers().get(0), forgedChain, 1, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(1), chain, 1, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(3), chain, 1, BLOCK_COUNT);
    assertThat(confirmBlock(forgedChain, 1)).isFalse();
    assertThat(confirmBlock(chain, 1)).isFalse();

    startNode(genesis.getOrderers().get(2), chain, 1, BLOCK_COUNT);

    assertOnlyOrderedChainIsConfirmed();
  }

  @Test
  void twoOfFourOrderersConfirmNoBlock() throws Exception {
    startNode(genesis.getOrderers().get(0), forgedChain, 1, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(1), forgedChain, 1, BLOCK_COUNT);

    assertThat(confirmBlock(forgedChain, 1)).isFalse();
  }

  @Test
  void orderersConfirmBlocksWhileOnlyALyingPeerRuns() throws Exception {
    startNode(genesis.getOrderers().get(1), chain, 1, BLOCK_COUNT);
    startNode(genesis.getPeers(2).getLast(), forgedChain, 1, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(2), chain, 1, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(3), chain, 1, BLOCK_COUNT);

    assertOnlyOrderedChainIsConfirmed();
  }

  @Test
  void oneCopyOfPrunedBlocksIsConfirmedByTheHashChain() throws Exception {
    startNode(genesis.getOrderers().get(0), chain, BLOCK_COUNT - 10, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(1), forgedChain, 1, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(2), chain, BLOCK_COUNT - 10, BLOCK_COUNT);
    startNode(genesis.getOrderers().get(3), chain, BLOCK_COUNT - 5, BLOCK_COUNT);
    startNode(genesis.getPeers(2).getLast(), forgedChain, 1, BLOCK_COUNT);
    assertThat(confirmBlock(forgedChain, 1)).isFalse();

    startNode(genesis.getPeers(3).getLast(), chain, 1, BLOCK_COUNT - 11);

    assertOnlyOrderedChainIsConfirmed();
  }

  @Test
  void updateIsLearnedFromAnOrdererOnlyWithAHeaderThatProvesIt() throws Exception {
    updateBlock = createUpdateBlock(createUpdate().toByteString());
    startNode(genesis.getOrderers().getFirst(), chain, 1, chain.getHeight());

    confirmer.learnConfiguration(_ -> true);
    assertThat(context.getConfiguration().getNumber()).isZero();

    confirmer.learnConfiguration(_ -> false);
    assertThat(context.getConfiguration().getNumber()).isEqualTo(1);
  }

  private Block createUpdateBlock(ByteString update) throws IOException {
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.CONFIGURATION,
                1,
                0,
                0,
                genesis.getNetworkId(),
                List.of(BlockHeader.computePayloadDigest(update)),
                ByteString.EMPTY)
            .encode();
    Block.Builder block = Block.newBuilder().addPayloads(update);
    for (NodeDefinition orderer : genesis.getOrderers().subList(0, 3)) {
      block
          .getSignedHeaderBuilder()
          .setHeader(header)
          .addSignatures(
              BlockVerifier.signHeader(
                  genesis.getNetworkId(),
                  BlockHeader.computeHash(header),
                  orderer.getId(),
                  cluster.getNode(orderer.getName()).loadSigningKey()));
    }
    return block.build();
  }

  private SignedConfigurationUpdate createUpdate() throws IOException {
    var next = genesis.getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(10);
    ByteString update = UpdateRules.createUpdate(genesis, next.build()).toByteString();
    var signed = SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization organization : genesis.getOrganizations()) {
      signed.addApprovals(
          UpdateRules.createApproval(
              genesis.getNetworkId(),
              update,
              organization.getId(),
              cluster.loadOrganization(organization.getName()).loadAdminKey()));
    }
    return signed.build();
  }

  private void assertOnlyOrderedChainIsConfirmed() throws InterruptedException {
    for (long height = 1; height <= BLOCK_COUNT; height++) {
      assertThat(confirmBlock(forgedChain, height)).as("forged block %d", height).isFalse();
      assertThat(confirmBlock(chain, height)).as("ordered block %d", height).isTrue();
    }
  }

  private boolean confirmBlock(TestChain source, long height) throws InterruptedException {
    return confirmer.confirmBlock(
        height, BlockHeader.computeHash(source.getBlock(height).getSignedHeader().getHeader()));
  }

  private NodeContext openContext(NodeDefinition node) throws IOException {
    NodeContext opened = NodeContext.open(cluster.getNode(node.getName()));
    resources.push(opened);
    return opened;
  }

  private void startNode(NodeDefinition node, TestChain source, long firstHeight, long height)
      throws IOException {
    openContext(node)
        .startServer(
            List.of(
                new ScriptedDelivery(source, firstHeight, height),
                new RecoveryServiceGrpc.RecoveryServiceImplBase() {
                  @Override
                  public void describeLedger(
                      DescribeLedgerRequest request, StreamObserver<LedgerDescription> responses) {
                    var ledger =
                        LedgerDescription.newBuilder()
                            .setFirstHeight(firstHeight)
                            .setHeight(height);
                    if (request.getKnownConfigurationNumber() == 0 && updateBlock != null) {
                      ledger
                          .addConfigurationUpdates(updateBlock.getPayloads(0))
                          .addConfigurationHeaders(updateBlock.getSignedHeader());
                    }
                    responses.onNext(ledger.build());
                    responses.onCompleted();
                  }
                }));
  }

  private static final class ScriptedDelivery extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    private final TestChain source;
    private final long firstHeight;
    private final long height;

    ScriptedDelivery(TestChain source, long firstHeight, long height) {
      this.source = source;
      this.firstHeight = firstHeight;
      this.height = height;
    }

    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      var response = HeadResponse.newBuilder().setFirstHeight(firstHeight);
      if (height > 0) {
        response.setHead(source.getBlock(height).getSignedHeader());
      }
      responses.onNext(response.build());
      responses.onCompleted();
    }

    @Override
    public void deliver(DeliverRequest request, StreamObserver<Block> responses) {
      LongStream.rangeClosed(request.getStartHeight(), request.getEndHeight())
          .takeWhile(next -> firstHeight <= next && next <= height)
          .mapToObj(source::getBlock)
          .forEach(responses::onNext);
      responses.onCompleted();
    }
  }
}
