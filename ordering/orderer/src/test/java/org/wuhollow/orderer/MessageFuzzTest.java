package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.Batches;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.orderer.chain.BatchId;
import org.wuhollow.orderer.consensus.ProposalVerdict;
import org.wuhollow.orderer.lane.Certificates;
import org.wuhollow.protocol.replication.BatchDescriptor;
import org.wuhollow.protocol.replication.BatchPayload;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.testsupport.ByteMutator;

final class MessageFuzzTest {
  private static final int LIAR_ID = 4;

  private final ByteMutator mutator = new ByteMutator(new Random(1));

  @Test
  void mutatedBatchWithACorrectDigestIsAcknowledgedOnlyIfItDecodes() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.crash(LIAR_ID);
    List<BatchDescriptor> acknowledged = new ArrayList<>();
    cluster.filter =
        (_, recipientId, message) ->
            recipientId != LIAR_ID
                || !message.hasAcknowledgement()
                || acknowledged.add(message.getAcknowledgement().getBatch());
    ByteString valid =
        Batches.encode(
            List.of(
                TestNetworks.createBundle(2, 1_000_000, 0),
                TestNetworks.createBundle(1, 1_000_001, 0)));

    for (int sequence = 1; sequence <= ByteMutator.scaleIterationCount(100); sequence++) {
      ByteString payload = mutator.mutateBytes(valid);
      BatchDescriptor batch =
          Certificates.describeBatch(new BatchId(0, LIAR_ID, 1, sequence), valid).toBuilder()
              .setDigest(BlockHeader.computePayloadDigest(payload).toByteString())
              .setSizeBytes(payload.size())
              .build();
      cluster.send(
          LIAR_ID,
          1 + sequence % 3,
          OrdererMessage.newBuilder()
              .setBatch(BatchPayload.newBuilder().setBatch(batch).setPayload(payload))
              .build());
      // Longer than the penalty for a malformed batch.
      cluster.events.runFor(1_100);
      if (acknowledged.contains(batch)) {
        assertThat(Batches.countTransactions(payload)).isEqualTo(3);
      }
    }

    assertThat(acknowledged).isNotEmpty();
    cluster.orderBlocks(1, 1, 0);
  }

  @Test
  void mutatedValueThatIsValidCanBeDecided() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    cluster.orderBlocks(1, 1, 0);
    List<ByteString> decisions = cluster.agreement.getLog(0);
    ByteString genuine = cluster.createUndecidedValue().toByteString();

    for (int i = ByteMutator.scaleIterationCount(500); i > 0; i--) {
      ByteString value = mutator.mutateBytes(genuine);
      if (cluster.checkProposal(2, value) == ProposalVerdict.ACCEPTED) {
        decisions.add(value);
      }
    }

    cluster.orderBlocks(1, 1, 0);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void mutatedMessagesOfOneOrdererStopNoOther() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    Map<OrdererMessage.BodyCase, OrdererMessage> samples =
        new EnumMap<>(OrdererMessage.BodyCase.class);
    cluster.filter =
        (senderId, _, message) -> {
          samples.merge(
              message.getBodyCase(), message, (old, _) -> senderId == LIAR_ID ? message : old);
          return true;
        };
    cluster.crash(LIAR_ID);
    cluster.orderBlocks(1, 3, 0);
    cluster.start(LIAR_ID);
    cluster.orderBlocks(LIAR_ID, 2, 0);
    cluster.assertConvergence();
    cluster.crash(LIAR_ID);
    assertThat(samples).hasSizeGreaterThanOrEqualTo(7);

    for (OrdererMessage sample : List.copyOf(samples.values())) {
      mutator.countRefusals(
          sample.toByteString(),
          300,
          mutated -> {
            cluster.send(LIAR_ID, 1 + cluster.random.nextInt(3), OrdererMessage.parseFrom(mutated));
            cluster.events.runFor(5);
          },
          InvalidProtocolBufferException.class);
      cluster.orderBlocks(1, 1, 0);
    }

    cluster.assertAllAcceptedBundlesOrdered();
  }
}
