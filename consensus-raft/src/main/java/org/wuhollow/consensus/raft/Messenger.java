package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.orderer.consensus.ConsensusContext;

/** Sends messages to the other replicas, through the orderer's event loop. Thread-safe. */
final class Messenger {
  private final ConsensusContext context;

  Messenger(ConsensusContext context) {
    this.context = context;
  }

  void sendMessage(int ordererId, RaftMessage message) {
    sendMessage(List.of(ordererId), message);
  }

  void sendMessage(List<Integer> ordererIds, RaftMessage message) {
    ByteString bytes = RaftMessageCodec.encodeMessage(message);
    context.scheduler().execute(() -> ordererIds.forEach(id -> context.network().send(id, bytes)));
  }
}
