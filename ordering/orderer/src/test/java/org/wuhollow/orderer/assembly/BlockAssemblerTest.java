package org.wuhollow.orderer.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.protocol.replication.StorageAck;

class BlockAssemblerTest {
  private final NetworkConfiguration configuration =
      TestNetworks.createGenesis(
          "raft", 3, limits -> limits.setMaxBlockTransactions(30).setMaxBundleTransactions(20));

  @Test
  void resumingAfterAnyBlockYieldsTheSameLaterBlocks() {
    int midDecisionCount = 0;
    for (int seed = 0; seed < 100; seed++) {
      Random random = new Random(seed);
      List<OrderingValue> decisions =
          Stream.generate(() -> createRandomValue(random)).limit(12).toList();
      List<ByteString> headers = assembleHeaders(ChainTip.ofGenesis(configuration), decisions);
      for (int index = 0; index < headers.size(); index++) {
        ChainTip tip = ChainTip.ofHeader(headers.get(index));
        midDecisionCount += tip.metadata().resumeIndex() > 0 ? 1 : 0;
        assertThat(assembleHeaders(tip, decisions))
            .as("seed %d", seed)
            .isEqualTo(headers.subList(index + 1, headers.size()));
      }
    }
    assertThat(midDecisionCount).isPositive();
  }

  @Test
  void replacingAPartlyAppliedDecisionOrdersEachBatchOnce() {
    OrderingValue lostValue = createLaneValue(1);
    OrderingValue newValue = createLaneValue(2);
    ChainTip tip =
        ChainTip.ofHeader(
            assembleHeaders(ChainTip.ofGenesis(configuration), List.of(lostValue)).getFirst());
    assertThat(tip.metadata().resumeIndex()).isPositive();

    BlockAssembler assembler = new BlockAssembler(configuration, tip);
    List<BatchCertificate> orderedCertificates = new ArrayList<>();
    for (int sequence = 1; sequence <= 3; sequence++) {
      assembler
          .applyDecision(new DecisionPosition(sequence, ByteString.EMPTY), newValue)
          .forEach(block -> orderedCertificates.addAll(block.certificates()));
    }

    assertThat(orderedCertificates).isEqualTo(newValue.getCertificatesList());
  }

  /** Returns three consecutive batches, each of which needs its own block. */
  private static OrderingValue createLaneValue(int laneId) {
    OrderingValue.Builder value = OrderingValue.newBuilder();
    for (int sequence = 1; sequence <= 3; sequence++) {
      ByteString payload = Batches.encode(List.of(TestNetworks.createBundle(20, sequence, 0)));
      value
          .addCertificatesBuilder()
          .setBatch(Certificates.describeBatch(new BatchId(0, laneId, 1, sequence), payload));
    }
    return value.build();
  }

  @Test
  void version1BlockHasTheMedianTimeOfTheAcks() {
    OrderingValue.Builder value = OrderingValue.newBuilder();
    BatchCertificate.Builder certificate =
        value
            .addCertificatesBuilder()
            .setBatch(
                Certificates.describeBatch(
                    new BatchId(0, 1, 1, 1),
                    Batches.encode(List.of(TestNetworks.createBundle(1, 1, 0)))));
    for (long timeMs : List.of(9_000L, 1L, 500L, 8_000L, 2L)) {
      certificate.addAcksBuilder().setTimeMs(timeMs);
    }
    NetworkConfiguration version1 = TestNetworks.createGenesis("bft", 7, 1, limits -> limits);
    BlockAssembler assembler = new BlockAssembler(version1, ChainTip.ofGenesis(version1));
    assertThat(
            assembler.applyDecision(
                new DecisionPosition(1, ByteString.EMPTY), value.setTimeMs(7).build()))
        .hasSize(1);
    assertThat(assembler.getTip().timeMs()).isEqualTo(500);
  }

  @Test
  void blockMayReachButNotExceedTheByteLimit() {
    Limits limits = configuration.getLimits();
    BlockFill full =
        BlockFill.EMPTY.add(
            BatchDescriptor.newBuilder().setSizeBytes(limits.getMaxBlockBytes()).build());
    assertThat(full.exceeds(configuration)).isFalse();
    assertThat(
            full.add(BatchDescriptor.newBuilder().setSizeBytes(1).build()).exceeds(configuration))
        .isTrue();
  }

  @Test
  void skippedAndCompletedDecisionsAreNotNeededAgain() {
    ChainTip genesisTip = ChainTip.ofGenesis(configuration);
    BlockAssembler ahead = new BlockAssembler(configuration, genesisTip);
    Random random = new Random(1);
    DecisionPosition position = new DecisionPosition(1, ByteString.EMPTY);
    while (ahead.getTip().height() == 0) {
      var _ = ahead.applyDecision(position, createRandomValue(random));
    }
    BlockAssembler assembler = new BlockAssembler(configuration, genesisTip);
    assembler.skipTo(ahead.getTip());
    assembler.skipTo(genesisTip);
    assertThat(assembler.getTip()).isEqualTo(ahead.getTip());
    assertThat(assembler.needsDecision(position)).isFalse();
  }

  /** Applies what a plugin redelivers: the decisions after the tip's completed position. */
  private List<ByteString> assembleHeaders(ChainTip tip, List<OrderingValue> decisions) {
    BlockAssembler assembler = new BlockAssembler(configuration, tip);
    List<ByteString> headers = new ArrayList<>();
    for (int index = (int) tip.metadata().completedPosition().sequence();
        index < decisions.size();
        index++) {
      assembler
          .applyDecision(new DecisionPosition(index + 1, ByteString.EMPTY), decisions.get(index))
          .forEach(block -> headers.add(block.header()));
    }
    return headers;
  }

  /** Has gaps, repetitions and incarnations in any order, as a lying leader's value can. */
  private static OrderingValue createRandomValue(Random random) {
    OrderingValue.Builder value = OrderingValue.newBuilder();
    for (int count = random.nextInt(20); count > 0; count--) {
      BatchId id =
          new BatchId(
              0, 1 + random.nextInt(3), random.nextInt(10) == 0 ? 2 : 1, 1 + random.nextInt(5));
      ByteString payload =
          Batches.encode(List.of(TestNetworks.createBundle(1 + random.nextInt(20), count, 0)));
      value
          .addCertificatesBuilder()
          .setBatch(Certificates.describeBatch(id, payload))
          .addAcks(StorageAck.newBuilder().setTimeMs(random.nextInt(1_000)));
    }
    return value.build();
  }
}
