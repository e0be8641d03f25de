package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BlockResponse;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** A network grows from 4 to 7 orderers, after which two liars can sign its first blocks again. */
class ForgedHistoryTest {
  private final SimulatedCluster cluster = new SimulatedCluster(createGenesis(), 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyOrdererCatchesUpWithoutTheForgedBlock(boolean arePrefixesPruned) {
    growNetwork(arePrefixesPruned ? 700 : 200);
    if (arePrefixesPruned) {
      pruneBlocks();
    }
    serveFromLiars(forgeFirstBlock());
    eraseThirdOrderer();

    startOrderer(3, 2);

    cluster.waitUntil(() -> cluster.getHeight(3) == cluster.chain.size());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyOrdererThatKnowsNoUpdateCatchesUpWithoutTheForgedBlock(boolean hasUnknownFormat) {
    growNetwork(20);
    serveFromLiars(hasUnknownFormat ? forgeBlockOfUnknownFormat() : forgeFirstBlock());
    eraseThirdOrderer();

    cluster.start(3);

    cluster.waitUntil(() -> cluster.getHeight(3) == cluster.chain.size());
  }

  @Test
  void replacedKeysAreNoWitnesses() {
    cluster.startAll().orderBlocks(1, 1, 0);
    NetworkConfiguration latest = cluster.genesis;
    for (int id = 1; id <= 3; id++) {
      int index = id - 1;
      var orderer =
          TestNetworks.createNode(id, id).toBuilder()
              .setSigningKey(TestNetworks.createKey(3_000 + id).getVerifyingKey().getBytes());
      latest =
          latest.applyUpdate(
              TestNetworks.createUpdate(latest, next -> next.setOrderers(index, orderer)));
    }
    Block forged = signBlock(forgeFirstBlock(), 1, 2, 3);
    cluster.filter =
        (senderId, recipientId, message) ->
            recipientId != 1 || !answerRequest(senderId, recipientId, message, forged);
    List.of(2, 4).forEach(cluster::crash);
    eraseThirdOrderer();
    cluster.start(3);
    cluster.orderers.get(3).setLatestKnownConfiguration(latest);

    cluster.events.runFor(10_000);

    assertThat(cluster.getHeight(3)).isZero();
  }

  /** With 0 damaged headers a payload is damaged. With 2, no stored header has the block's hash. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void damagedBlockIsNotRepairedWithTheForgedOne(int damagedHeaderCount) throws IOException {
    growNetwork(30);
    cluster.events.runFor(2_000);
    cluster.settings = new OrdererSettings(1, 4_000, 8_000, 100);
    cluster.crash(3);
    cluster.start(3);
    cluster.events.runFor(2_000);
    serveFromLiars(forgeFirstBlock());
    var liars = cluster.filter;
    cluster.filter =
        (senderId, recipientId, message) ->
            message.hasBlockResponse()
                ? senderId <= 2
                : liars.allows(senderId, recipientId, message);
    if (damagedHeaderCount == 0) {
      damageSegment("payloads", 0);
    }
    for (int index = 0; index < damagedHeaderCount; index++) {
      damageSegment("headers", index);
    }
    BlockSource source = cluster.orderers.get(3).getBlockSource();
    assertThat(source.readBlock(1)).isNull();

    cluster.events.runFor(10_000);
    assertThat(source.readBlock(1)).isNull();

    cluster.filter = liars;
    cluster.events.runFor(20_000);
    assertThat(source.readBlock(1).getPayloadsList())
        .isEqualTo(cluster.chain.get(1L).getPayloadsList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void blocksOfTwoSignersNeedAThirdWitnessOrTheOwnDecision(boolean hasDecisions) {
    cluster.startAll().crash(3);
    cluster.orderBlocks(1, 100, 0);
    serveBlocksOfTwoSigners();
    cluster.events.runFor(2_000);
    cluster.crash(4);
    if (!hasDecisions) {
      cluster.agreement.deafIds.add(3);
    }

    cluster.start(3);

    if (!hasDecisions) {
      cluster.events.runFor(10_000);
      assertThat(cluster.getHeight(3)).isZero();
      cluster.start(4);
    }
    cluster.waitUntil(() -> cluster.getHeight(3) == cluster.chain.size());
  }

  @Test
  void emptyOrdererSkipsBlocksThatOnlyTheirTwoSignersHold() {
    for (int id = 1; id <= 4; id++) {
      startOrderer(id, id <= 2 ? 1_000 : 2);
    }
    cluster.orderBlocks(1, 100, 2_000);
    List.of(1, 2, 3, 4).forEach(id -> cluster.orderers.get(4).reportPeerHeight(id, 100));
    cluster.events.runFor(10_000);
    assertThat(cluster.orderers.get(4).getBlockSource().getFirstHeight()).isGreaterThan(1);
    serveBlocksOfTwoSigners();
    eraseThirdOrderer();

    cluster.start(3);

    cluster.waitUntil(() -> cluster.getHeight(3) == cluster.chain.size());
  }

  /** Gives each fetched block the signatures of the orderers 1 and 2, as 0.2.0 could have. */
  private void serveBlocksOfTwoSigners() {
    cluster.filter =
        (senderId, recipientId, message) -> {
          List<Block> blocks = message.getBlockResponse().getBlocksList();
          if (blocks.stream().allMatch(each -> each.getSignedHeader().getSignaturesCount() == 2)) {
            return true;
          }
          OrdererMessage.Builder earlier = message.toBuilder();
          earlier.getBlockResponseBuilder().clearBlocks();
          blocks.forEach(
              each -> earlier.getBlockResponseBuilder().addBlocks(signBlock(each, 1, 2)));
          cluster.send(senderId, recipientId, earlier.build());
          return false;
        };
  }

  private void damageSegment(String logName, int segmentIndex) throws IOException {
    Path directory = SimulatedCluster.DATA_DIRECTORY.resolve(logName);
    InMemoryFileSystem disk = cluster.disks.get(3);
    List<String> names =
        disk.listNames(directory).stream().filter(name -> name.endsWith(".log")).toList();
    disk.flipBit(directory.resolve(names.get(segmentIndex)), 100);
  }

  private void growNetwork(int blockCount) {
    // Each keeps another number of blocks, so that their first ranges do not overlap.
    for (int id = 1; id <= 4; id++) {
      startOrderer(id, 40 * id);
    }
    cluster.orderBlocks(1, blockCount, 2_000);
    for (int id = 200; id < 203; id++) {
      addOrderer(id);
    }
  }

  private void serveFromLiars(Block forged) {
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (senderId <= 2 && message.getChainStatus().getFirstHeight() > 1) {
            OrdererMessage.Builder lie = message.toBuilder();
            lie.getChainStatusBuilder().setFirstHeight(1);
            cluster.send(senderId, recipientId, lie.build());
            return false;
          }
          return recipientId > 2 || !answerRequest(senderId, recipientId, message, forged);
        };
  }

  /** Answers {@code message} with {@code block}. Returns false if it is no request for blocks. */
  private boolean answerRequest(int requesterId, int liarId, OrdererMessage message, Block block) {
    if (message.hasBlockRequest()) {
      BlockResponse.Builder lie =
          BlockResponse.newBuilder().setRequest(message.getBlockRequest()).addBlocks(block);
      cluster.send(liarId, requesterId, OrdererMessage.newBuilder().setBlockResponse(lie).build());
    }
    return message.hasBlockRequest();
  }

  private void eraseThirdOrderer() {
    cluster.crash(3);
    cluster.disks.remove(3);
    cluster.agreement.deafIds.add(3);
  }

  private void startOrderer(int id, int retainedSegmentCount) {
    cluster.settings = new OrdererSettings(8 << 20, 4_000, 8_000, retainedSegmentCount);
    cluster.start(id);
    cluster
        .orderers
        .get(id)
        .setLatestKnownConfiguration(cluster.orderers.get(1).getConfiguration());
  }

  private void addOrderer(int id) {
    Orderer orderer = cluster.orderers.get(1);
    cluster.waitUntil(() -> orderer.getStatus().isCurrent());
    orderer.submitConfigurationUpdate(
        1,
        TestNetworks.createUpdate(
            orderer.getConfiguration(),
            next ->
                next.addOrderers(TestNetworks.createNode(id, 5 + id % 2)).setNextNodeId(id + 1)),
        _ -> {});
    cluster.waitUntil(() -> orderer.getConfiguration().findOrderer(id) != null);
    startOrderer(id, 2 + 50 * (id - 200));
    cluster.waitUntil(() -> cluster.getHeight(id) == cluster.chain.size());
  }

  private void pruneBlocks() {
    for (int organizationId : List.of(1, 2, 3, 4)) {
      cluster
          .orderers
          .values()
          .forEach(each -> each.reportPeerHeight(organizationId, cluster.chain.size()));
    }
    cluster.events.runFor(10_000);
    assertThat(cluster.orderers.values())
        .allMatch(each -> each.getBlockSource().getFirstHeight() > 1);
  }

  /** Returns another block 1, with the signatures of the orderers 1 and 2. */
  private static Block forgeFirstBlock() {
    SimulatedCluster other = new SimulatedCluster(createGenesis(), 1).startAll();
    other.filter =
        (senderId, recipientId, message) ->
            !message.hasHeaderSignature() || Math.max(senderId, recipientId) <= 3;
    other.orderBlocks(1, 1, 7);
    Block.Builder forged = other.chain.get(1L).toBuilder();
    forged.getSignedHeaderBuilder().removeSignatures(2);
    return forged.build();
  }

  private Block forgeBlockOfUnknownFormat() {
    Block.Builder forged = forgeFirstBlock().toBuilder();
    BlockHeader header = SimulatedCluster.decodeHeader(forged.build());
    forged
        .getSignedHeaderBuilder()
        .setHeader(
            new BlockHeader(
                    header.kind(),
                    header.height(),
                    header.configurationNumber(),
                    header.timeMs(),
                    header.previousHash(),
                    header.payloadDigests(),
                    ByteString.fromHex("63"))
                .encode());
    return signBlock(forged.build(), 1, 2);
  }

  /** Replaces the signatures by those of {@code signerIds}, with their keys of the genesis. */
  private Block signBlock(Block block, int... signerIds) {
    Block.Builder signed = block.toBuilder();
    signed.getSignedHeaderBuilder().clearSignatures();
    for (int id : signerIds) {
      signed
          .getSignedHeaderBuilder()
          .addSignatures(
              BlockVerifier.signHeader(
                  cluster.genesis.getNetworkId(),
                  BlockHeader.computeHash(block.getSignedHeader().getHeader()),
                  id,
                  TestNetworks.createKey(id)));
    }
    return signed.build();
  }

  /** Has rules version 2, under which two of four signatures make a valid header. */
  private static NetworkConfiguration createGenesis() {
    var genesis =
        TestNetworks.createGenesis(NetworkConfiguration.BFT, 4, limits -> limits)
            .getGenesis()
            .toBuilder();
    genesis.getConfigurationBuilder().setRulesVersion(2);
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }
}
