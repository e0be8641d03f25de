package org.wuhollow.orderer.runtime;

import org.wuhollow.protocol.replication.OrdererMessage;

/** Authenticated, lossy messaging to other orderers. */
public interface MessageSender {
  /** Called on the event loop, and never with the own ID. Must not block. */
  void send(int ordererId, OrdererMessage message);
}
