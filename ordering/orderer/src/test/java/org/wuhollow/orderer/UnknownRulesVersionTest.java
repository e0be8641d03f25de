package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/** The test plays the orderers of a later release. */
class UnknownRulesVersionTest {
  private static final String CAUSE = "rules_version of configuration 1 is 1000";

  private final SimulatedCluster cluster = SimulatedCluster.startByzantine();
  private final SignedConfigurationUpdate update =
      TestNetworks.createUpdate(cluster.genesis, next -> next.setRulesVersion(1000));

  @Test
  void submittedUpdateIsRefusedAndOrderingContinues() {
    List<ConfigurationUpdateOutcome> outcomes = new ArrayList<>();
    cluster.orderers.get(1).submitConfigurationUpdate(1, update, outcomes::add);
    cluster.orderBlocks(1, 1, 0);

    assertThat(((ConfigurationUpdateOutcome.Refused) outcomes.getFirst()).reason()).contains(CAUSE);
  }

  @Test
  void decidedUpdateStopsTheOrdererBeforeItSigns() {
    cluster.agreement.deafIds.addAll(List.of(1, 2, 3));
    cluster
        .agreement
        .getLog(0)
        .add(
            OrderingValue.newBuilder()
                .setConfigurationUpdate(update.toByteString())
                .build()
                .toByteString());

    assertThatThrownBy(() -> cluster.events.runFor(3_000)).hasStackTraceContaining(CAUSE);
    assertThat(cluster.chain).isEmpty();
  }

  @Test
  void fetchedBlockStopsTheOrdererAtEachStartAndLosesNoBlock() {
    cluster.orderBlocks(4, 2, 0);
    cluster.assertConvergence();
    cluster.agreement.deafIds.add(4);
    cluster.crash(4);
    cluster.orderBlocks(1, 1, 0);
    Block block = createUpdateBlock(3);
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (message.getBlockResponse().getBlocksList().stream().allMatch(block::equals)) {
            return true;
          }
          var replaced = message.toBuilder();
          replaced.getBlockResponseBuilder().clearBlocks().addBlocks(block);
          cluster.send(senderId, recipientId, replaced.build());
          return false;
        };

    cluster.start(4);
    assertThatThrownBy(() -> cluster.events.runFor(30_000)).hasStackTraceContaining(CAUSE);
    cluster.crash(4);

    assertThatThrownBy(() -> cluster.start(4))
        .isInstanceOf(UnsupportedVersionException.class)
        .hasMessageContaining(CAUSE);
    try (var headers =
        SegmentedLog.open(
            cluster.disks.get(4),
            SimulatedCluster.DATA_DIRECTORY.resolve("headers"),
            LogOptions.startingAt(1))) {
      assertThat(headers.getFirstIndex()).isEqualTo(1);
      assertThat(headers.getNextIndex()).isEqualTo(4);
    }
  }

  private Block createUpdateBlock(long height) {
    Block previous = cluster.chain.get(height - 1);
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.CONFIGURATION,
                height,
                0,
                SimulatedCluster.decodeHeader(previous).timeMs(),
                BlockHeader.computeHash(previous.getSignedHeader().getHeader()),
                List.of(BlockHeader.computePayloadDigest(update.toByteString())),
                SimulatedCluster.decodeHeader(cluster.chain.get(height)).orderingMetadata())
            .encode();
    var signed = SignedHeader.newBuilder().setHeader(header);
    for (int id = 1; id <= cluster.genesis.getHeaderQuorum(); id++) {
      signed.addSignatures(
          BlockVerifier.signHeader(
              cluster.genesis.getNetworkId(),
              BlockHeader.computeHash(header),
              id,
              TestNetworks.createKey(id)));
    }
    return Block.newBuilder().addPayloads(update.toByteString()).setSignedHeader(signed).build();
  }
}
