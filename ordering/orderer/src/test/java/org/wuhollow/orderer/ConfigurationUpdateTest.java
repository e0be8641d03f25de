package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.replication.VouchRequest;

class ConfigurationUpdateTest {
  private final SimulatedCluster cluster = SimulatedCluster.startByzantine();
  private final List<ConfigurationUpdateOutcome> outcomes = new ArrayList<>();

  private SignedConfigurationUpdate createTimeoutUpdate(int timeoutMs) {
    return TestNetworks.createUpdate(
        cluster.genesis,
        next -> next.setLimits(next.getLimits().toBuilder().setBlockTimeoutMs(timeoutMs)));
  }

  private void submitUpdate(int ordererId, SignedConfigurationUpdate update) {
    cluster.orderers.get(ordererId).submitConfigurationUpdate(1, update, outcomes::add);
  }

  @Test
  void ordererBetweenTwoEpochsIsStillInTheConfiguration() {
    Orderer orderer = cluster.orderers.get(1);
    submitUpdate(1, createTimeoutUpdate(10));

    cluster.waitUntil(() -> orderer.getStatus().epoch() == 1);

    assertThat(orderer.getStatus().consensus()).isNull();
    assertThat(orderer.acceptVouch(VouchRequest.getDefaultInstance()))
        .isEqualTo(new VouchOutcome.BetweenEpochs());
    assertThat(orderer.getStatus().isInConfiguration()).isTrue();
  }

  @Test
  void updateUnderLoadLosesAndRepeatsNoBundle() {
    for (int index = 0; index < 300; index++) {
      cluster.submit(1 + index % 4, 10, 0);
      cluster.events.runFor(3);
      if (index == 100) {
        submitUpdate(3, createTimeoutUpdate(10));
      }
    }
    cluster.assertAllAcceptedBundlesOrdered();
    long height = ((ConfigurationUpdateOutcome.Installed) outcomes.getFirst()).height();
    assertThat(SimulatedCluster.decodeHeader(cluster.chain.get(height)).kind())
        .isEqualTo(BlockHeader.Kind.CONFIGURATION);
    assertThat(SimulatedCluster.decodeHeader(cluster.chain.get(height + 1)).configurationNumber())
        .isEqualTo(1);
  }

  @Test
  void bundlesFromBeforeAKeyRotationAreNotOrderedAfterIt() {
    SignedConfigurationUpdate registration = TestNetworks.createKeyUpdate(cluster.genesis);
    submitUpdate(1, registration);
    cluster.assertConvergence();
    submitUpdate(1, TestNetworks.createKeyUpdate(cluster.genesis.applyUpdate(registration)));
    for (int index = 0; index < 300; index++) {
      int ordererId = 1 + index % 4;
      if (cluster.orderers.get(ordererId).getConfiguration().getNumber() == 1) {
        cluster.submit(ordererId, 10, 0);
      }
      cluster.events.runFor(1);
    }
    cluster.assertConvergence();

    long height = ((ConfigurationUpdateOutcome.Installed) outcomes.getLast()).height();
    assertThat(cluster.listOrderedBundles()).hasSizeLessThan(cluster.acceptedBundles.size());
    assertThat(cluster.chain).hasSize((int) height);
    cluster.submit(1, 10, 0);
    cluster.assertConvergence();
    assertThat(cluster.chain).hasSize((int) height + 1);
  }

  @Test
  void ofTwoConcurrentUpdatesOneIsInstalledAndResubmissionIsIdempotent() {
    submitUpdate(1, createTimeoutUpdate(10));
    submitUpdate(2, createTimeoutUpdate(20));
    cluster.assertConvergence();
    assertThat(outcomes).hasSize(2).containsOnlyOnce(new ConfigurationUpdateOutcome.Installed(1));
    assertThat(outcomes.toString()).contains("stale");

    submitUpdate(3, createTimeoutUpdate(10));
    assertThat(outcomes.getLast()).isEqualTo(new ConfigurationUpdateOutcome.Installed(1));
  }

  @Test
  void ordersTheCancellationOfAProposalThatExceedsLoweredBundleAndBlockLimits() {
    int earlierMaxBytes = cluster.genesis.getLimits().getMaxTransactionBytes();
    submitUpdate(
        1,
        TestNetworks.createUpdate(
            cluster.genesis,
            next ->
                next.setLimits(
                    next.getLimits().toBuilder()
                        .setMaxBlockBytes(64 << 10)
                        .setMaxBundleBytes(16 << 10)
                        .setMaxTransactionBytes(4 << 10))));
    cluster.assertConvergence();

    assertThat(cluster.submit(1, 2, 16 << 10)).isEqualTo(SubmitResponse.Status.INVALID);
    assertThat(cluster.submit(1, 1, 2 * earlierMaxBytes)).isEqualTo(SubmitResponse.Status.INVALID);
    for (int ordererId = 1; ordererId <= 4; ordererId++) {
      for (int paddingBytes : List.of(0, earlierMaxBytes, 0)) {
        assertThat(cluster.submit(ordererId, 1, paddingBytes))
            .isEqualTo(SubmitResponse.Status.ACCEPTED);
      }
    }

    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.chain.values())
        .filteredOn(block -> block.getSerializedSize() > 64 << 10)
        .extracting(Block::getPayloadsCount)
        .containsExactly(1, 1, 1, 1);
  }

  @Test
  void refusesUpdateWithoutApprovals() {
    submitUpdate(1, createTimeoutUpdate(10).toBuilder().clearApprovals().build());
    cluster.assertConvergence();
    assertThat(((ConfigurationUpdateOutcome.Refused) outcomes.getFirst()).reason())
        .contains("governance policy");
    assertThat(cluster.chain).isEmpty();
  }

  @Test
  void replacementOrdererJoinsFromGenesisAndRemovedOneRefusesBundles() {
    cluster.orderBlocks(4, 3, 0);
    cluster.start(200);
    submitUpdate(
        1,
        TestNetworks.createUpdate(
            cluster.genesis,
            next -> next.setOrderers(3, TestNetworks.createNode(200, 5)).setNextNodeId(201)));
    cluster.waitUntil(() -> cluster.orderers.get(200).getStatus().isCurrent());
    assertThat(cluster.submit(4, 1, 0)).isEqualTo(SubmitResponse.Status.UNAVAILABLE);

    cluster.crash(4);
    cluster.crash(3);
    cluster.orderBlocks(200, 3, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void equivocationProofSurvivesTheRemovalOfItsOrdererAndARestart() {
    var proof =
        new ConsensusStatus.EquivocationProof(
            4, 7, ByteString.copyFromUtf8("first"), ByteString.copyFromUtf8("second"));
    cluster.agreement.proofsByEpoch.put(0L, List.of(proof));
    cluster.start(200);
    submitUpdate(
        1,
        TestNetworks.createUpdate(
            cluster.genesis,
            next -> next.setOrderers(3, TestNetworks.createNode(200, 5)).setNextNodeId(201)));
    cluster.waitUntil(() -> cluster.orderers.get(1).getStatus().epoch() == 1);
    var expected = new EquivocationArchive.Entry(0, proof);
    assertThat(cluster.orderers.get(1).getEquivocations()).containsExactly(expected);

    cluster.crash(1);
    cluster.agreement.proofsByEpoch.clear();
    cluster.start(1);
    assertThat(cluster.orderers.get(1).getEquivocations()).containsExactly(expected);
  }
}
