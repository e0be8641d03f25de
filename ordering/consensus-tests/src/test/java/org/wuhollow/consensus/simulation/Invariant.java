package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import org.wuhollow.consensus.bft.message.Message;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.protocol.Block;

/** A checker of one safety property. It observes only correct orderers. */
interface Invariant {
  default void onMessageSent(int ordererId, long epoch, Message message) {}

  default void onDecided(int ordererId, long epoch, DecisionPosition position, ByteString value) {}

  default void onFinalBlock(int ordererId, long height, Block block) {}

  default void onDiskReplaced(int ordererId) {}

  default InvariantViolation createViolation(String details) {
    return new InvariantViolation(getClass().getSimpleName(), details);
  }
}
