package org.wuhollow.orderer.consensus;

import com.google.protobuf.ByteString;
import java.util.List;

/**
 * A plugin's state, for the application and for operators.
 *
 * @param leaderId the orderer that is expected to propose, or 0 if none is known
 * @param view the Raft term or BFT view
 * @param isRejoinComplete whether the rejoin rule allows this node to vote. Until then the orderer
 *     admits no bundle, acknowledges no batch and does not answer as current
 * @param awaitedOrdererIds the orderers whose answers the rejoin still lacks
 * @param equivocationProofs at most one per orderer
 */
public record ConsensusStatus(
    Role role,
    int leaderId,
    long view,
    boolean isRejoinComplete,
    List<Integer> awaitedOrdererIds,
    List<EquivocationProof> equivocationProofs) {

  /** What the node does in the current view. */
  public enum Role {
    REJOINING,
    FOLLOWER,
    /** In an election or view change. */
    CANDIDATE,
    LEADER
  }

  /** Two conflicting messages, in the plugin's encoding, that one orderer signed. */
  public record EquivocationProof(
      int ordererId, long view, ByteString firstMessage, ByteString secondMessage) {}
}
