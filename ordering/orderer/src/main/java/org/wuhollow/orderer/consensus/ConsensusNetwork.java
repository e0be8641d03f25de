package org.wuhollow.orderer.consensus;

import com.google.protobuf.ByteString;

/**
 * Authenticated point-to-point messaging between the plugins of one epoch. Messages can be lost,
 * delayed, duplicated and reordered, so a plugin retransmits what it needs. Messages for an epoch
 * that the recipient has not started are usually lost.
 */
public interface ConsensusNetwork {
  int MAX_MESSAGE_BYTES = 4 << 20;

  /**
   * Queues {@code message} for {@code ordererId}. One sent to the own ID arrives asynchronously.
   */
  void send(int ordererId, ByteString message);
}
