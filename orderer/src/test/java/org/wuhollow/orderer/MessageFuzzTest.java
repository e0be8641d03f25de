package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.testsupport.ByteMutator;

final class MessageFuzzTest {
  private static final int LIAR_ID = 4;

  private final ByteMutator mutator = new ByteMutator(new Random(1));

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
