package org.wuhollow.consensus.raft;

import java.util.List;
import org.apache.ratis.protocol.RaftPeerId;

/** The orderers of one epoch, seen from the orderer {@code selfId}. */
record Membership(int selfId, List<Integer> ordererIds) {
  /** Returns the majority that Ratis uses. */
  int getQuorumSize() {
    return ordererIds.size() / 2 + 1;
  }

  List<Integer> getOtherIds() {
    return ordererIds.stream().filter(id -> id != selfId).toList();
  }

  static RaftPeerId toPeerId(int ordererId) {
    return RaftPeerId.valueOf(Integer.toString(ordererId));
  }

  static int toOrdererId(RaftPeerId peerId) {
    return Integer.parseInt(peerId.toString());
  }
}
