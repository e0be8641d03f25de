package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.Batches;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BatchCertificate;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.BlockRequest;
import org.wuhollow.protocol.replication.BlockResponse;
import org.wuhollow.protocol.replication.ChainStatus;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.OrderingValue;
import org.wuhollow.protocol.replication.PayloadRequest;

/** Orderer 4 is stopped, and the test sends in its name. */
class LyingOrdererTest {
  private static final int LIAR_ID = 4;

  private final SimulatedCluster cluster = SimulatedCluster.startByzantine();
  private final List<OrdererMessage> messagesToLiar = new ArrayList<>();

  @BeforeEach
  void stopLiar() {
    cluster.crash(LIAR_ID);
    cluster.filter =
        (senderId, recipientId, message) ->
            senderId != 1 || recipientId != LIAR_ID || messagesToLiar.add(message);
  }

  @Test
  void acknowledgesOneDigestPerPositionAlsoAfterRestart() {
    BatchPayload first = createBatch(1, 1, 0);
    sendBatch(first);
    cluster.events.runFor(100);
    cluster.crash(1);
    cluster.start(1);
    cluster.events.runFor(2_000);
    sendBatch(createBatch(1, 2, 0));
    cluster.events.runFor(2_000);
    sendBatch(first);
    cluster.events.runFor(100);
    assertThat(listAcknowledgedBatches()).containsExactly(first.getBatch(), first.getBatch());
  }

  @Test
  void batchIsDurableWhenItsAckLeaves() {
    sendBatch(createBatch(1, 1, 0));
    cluster.waitUntil(() -> !listAcknowledgedBatches().isEmpty());
    cluster.disks.get(1).crash();
    cluster.crash(1);
    cluster.start(1);
    cluster.events.runFor(2_000);
    sendBatch(createBatch(1, 2, 0));
    cluster.events.runFor(100);
    assertThat(listAcknowledgedBatches()).hasSize(1);
  }

  @Test
  void doesNotAcknowledgeFalseDescriptor() {
    BatchPayload.Builder batch = createBatch(1, 1, 0).toBuilder();
    batch.getBatchBuilder().setTransactionCount(2);
    sendBatch(batch.build());
    cluster.events.runFor(100);
    assertThat(listAcknowledgedBatches()).isEmpty();
  }

  @Test
  void doesNotAcknowledgeABatchThatFitsNoBlock() {
    List<BatchPayload> batches =
        List.of(
            createBatch(1, 1, cluster.genesis.getLimits().getMaxBlockBytes()),
            createBatch(0, 1, 0),
            createBatch(1, 1, 0).toBuilder().setPayload(ByteString.fromHex("00")).build());
    for (BatchPayload batch : batches) {
      sendBatch(batch);
      cluster.events.runFor(1_100);
    }
    assertThat(listAcknowledgedBatches()).isEmpty();
  }

  @Test
  void earlyBatchesAreBoundedForEachValueAndOverTime() {
    OrderingValue.Builder value = cluster.createUndecidedValue().toBuilder().clearCertificates();
    cluster.agreement.isProposing = false;
    for (int sequence = 1; sequence <= 2; sequence++) {
      BatchPayload batch = createBatch(sequence, sequence, 1 << 20);
      sendBatch(batch);
      value
          .addCertificatesBuilder()
          .setBatch(batch.getBatch())
          .addAcksBuilder()
          .setOrdererId(LIAR_ID);
    }
    cluster.events.runFor(100);
    assertThat(cluster.checkProposal(1, value.build().toByteString()))
        .isEqualTo(ProposalVerdict.REFUSED);
    ByteString oneMib = value.removeCertificates(1).build().toByteString();
    assertThat(Stream.generate(() -> cluster.checkProposal(1, oneMib)).limit(70).toList())
        .startsWith(ProposalVerdict.ACCEPTED)
        .endsWith(ProposalVerdict.DEFERRED);
  }

  @Test
  void floodingLaneIsBoundedAndOthersProceed() {
    for (int sequence = 1; sequence <= 100; sequence++) {
      sendBatch(createBatch(sequence, sequence, 1 << 20));
      cluster.events.runFor(20);
    }
    assertThat(cluster.disks.get(1).getUsedBytes()).isLessThan(30L << 20);
    cluster.orderBlocks(1, 3, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void valueIsInvalidUnlessEveryCertificateHasQuorumOfDistinctCorrectSignatures() {
    OrderingValue value = cluster.createUndecidedValue();
    BatchCertificate genuine = value.getCertificates(0);
    List<BatchCertificate.Builder> forgeries =
        List.of(
            genuine.toBuilder().removeAcks(0),
            genuine.toBuilder().setAcks(1, genuine.getAcks(0)),
            genuine.toBuilder().setAcks(0, genuine.getAcks(0).toBuilder().setTimeMs(1)),
            genuine.toBuilder().setAcks(0, genuine.getAcks(0).toBuilder().setTimeMs(-1)),
            genuine.toBuilder().setBatch(genuine.getBatch().toBuilder().setSequence(2)),
            genuine.toBuilder()
                .setBatch(genuine.getBatch().toBuilder().setSequence(Long.MIN_VALUE)),
            genuine.toBuilder().setBatch(genuine.getBatch().toBuilder().setEpoch(1)));

    assertThat(cluster.checkProposal(2, value.toByteString())).isEqualTo(ProposalVerdict.ACCEPTED);
    assertThat(forgeries)
        .map(
            forgery ->
                cluster.checkProposal(
                    2, value.toBuilder().setCertificates(0, forgery).build().toByteString()))
        .containsOnly(ProposalVerdict.REFUSED);
    assertThat(cluster.checkProposal(2, ByteString.copyFromUtf8("garbage")))
        .isEqualTo(ProposalVerdict.REFUSED);
  }

  @Test
  void falseHeightsAndForgedBlocksDoNotStopCatchUp() {
    cluster.orderBlocks(2, 5, 0);
    Block forged =
        cluster.chain.get(1L).toBuilder().setPayloads(0, createBatch(1, 1, 0).getPayload()).build();
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (recipientId == LIAR_ID && message.hasBlockRequest()) {
            BlockResponse.Builder response =
                BlockResponse.newBuilder().setRequest(message.getBlockRequest()).addBlocks(forged);
            cluster.send(
                LIAR_ID, senderId, OrdererMessage.newBuilder().setBlockResponse(response).build());
          }
          return true;
        };
    cluster.crash(1);
    cluster.disks.get(1).deleteAllFiles();
    cluster.agreement.deafIds.add(1);
    cluster.start(1);
    cluster
        .orderers
        .get(1)
        .handleMessage(
            LIAR_ID,
            OrdererMessage.newBuilder()
                .setChainStatus(ChainStatus.newBuilder().setHeight(Long.MAX_VALUE))
                .build());
    cluster.agreement.instances.get(1).application.requestCatchUp();
    cluster.assertAllAcceptedBundlesOrdered();
    assertThat(cluster.orderers.get(1).getStatus().isCurrent()).isTrue();
  }

  @Test
  void mutatedMessagesDoNotStopAnOrderer() {
    cluster.orderBlocks(1, 3, 0);
    List<OrdererMessage> samples = new ArrayList<>(messagesToLiar);
    samples.add(OrdererMessage.newBuilder().setBatch(createBatch(1, 1, 0)).build());
    samples.add(
        OrdererMessage.newBuilder()
            .setBlockRequest(
                BlockRequest.newBuilder()
                    .setStartHeight(-1)
                    .setConfigurationNumber(-1)
                    .setAllowsGap(true))
            .build());
    samples.add(
        OrdererMessage.newBuilder()
            .setPayloadRequest(PayloadRequest.newBuilder().setHeight(1).setPayloadIndex(-1))
            .build());
    samples.add(
        OrdererMessage.newBuilder()
            .setConfigurationUpdate(ByteString.copyFromUtf8("garbage"))
            .build());
    for (int index = 0; index < 600; index++) {
      byte[] bytes = samples.get(index % samples.size()).toByteArray();
      bytes[cluster.random.nextInt(bytes.length)] ^= (byte) (1 << cluster.random.nextInt(9));
      try {
        cluster.send(LIAR_ID, 2, OrdererMessage.parseFrom(bytes));
        cluster.events.runFor(1_100);
      } catch (InvalidProtocolBufferException _) {
        // gRPC refuses such a message before the orderer sees it.
      }
    }
    cluster.orderBlocks(2, 1, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  private static BatchPayload createBatch(long sequence, long bundleNumber, int paddingBytes) {
    ByteString payload =
        Batches.encode(
            List.of(TestNetworks.createBundle(1, 1_000_000 + bundleNumber, paddingBytes)));
    return BatchPayload.newBuilder()
        .setBatch(Certificates.describeBatch(new BatchId(0, LIAR_ID, 1, sequence), payload))
        .setPayload(payload)
        .build();
  }

  private void sendBatch(BatchPayload batch) {
    cluster.send(LIAR_ID, 1, OrdererMessage.newBuilder().setBatch(batch).build());
  }

  private List<BatchDescriptor> listAcknowledgedBatches() {
    return messagesToLiar.stream()
        .filter(OrdererMessage::hasAcknowledgement)
        .map(message -> message.getAcknowledgement().getBatch())
        .toList();
  }
}
