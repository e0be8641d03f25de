package org.wuhollow.consensus.conformance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.orderer.consensus.ConsensusNetwork;

/** Connects the running orderers, with partitions, delay, loss, duplication and reordering. */
final class TestNetwork {
  /** Applies to each message. A jitter reorders messages. */
  record Conditions(int delayMs, int jitterMs, int lossPercent, int duplicatePercent) {}

  private final Map<Integer, TestOrderer> orderersById = new ConcurrentHashMap<>();
  private final Random random = new Random(1);
  private volatile Set<Integer> separatedIds = Set.of();
  private volatile Conditions conditions = new Conditions(0, 0, 0, 0);

  void connectOrderer(int ordererId, TestOrderer orderer) {
    orderersById.put(ordererId, orderer);
  }

  void disconnectOrderer(int ordererId) {
    orderersById.remove(ordererId);
  }

  /** Cuts all links between {@code ordererIds} and the others, replacing an earlier partition. */
  void separateOrderers(Collection<Integer> ordererIds) {
    separatedIds = Set.copyOf(ordererIds);
  }

  void healPartition() {
    separatedIds = Set.of();
  }

  void setConditions(Conditions newConditions) {
    conditions = newConditions;
  }

  List<TestOrderer> getReachableOrderers(int ordererId) {
    return orderersById.entrySet().stream()
        .filter(entry -> isConnected(ordererId, entry.getKey()))
        .map(Map.Entry::getValue)
        .toList();
  }

  void sendMessage(long epoch, int senderId, int recipientId, ByteString message) {
    assertThat(message.size()).isLessThanOrEqualTo(ConsensusNetwork.MAX_MESSAGE_BYTES);
    TestOrderer recipient = orderersById.get(recipientId);
    if (recipient == null || !isConnected(senderId, recipientId)) {
      return;
    }
    if (senderId == recipientId) {
      recipient.receiveMessage(epoch, senderId, message, 0);
      return;
    }
    Conditions current = conditions;
    if (random.nextInt(100) < current.lossPercent()) {
      return;
    }
    int copyCount = random.nextInt(100) < current.duplicatePercent() ? 2 : 1;
    for (int copy = 0; copy < copyCount; copy++) {
      recipient.receiveMessage(
          epoch, senderId, message, current.delayMs() + random.nextInt(current.jitterMs() + 1));
    }
  }

  private boolean isConnected(int firstId, int secondId) {
    Set<Integer> side = separatedIds;
    return orderersById.containsKey(firstId) && side.contains(firstId) == side.contains(secondId);
  }
}
