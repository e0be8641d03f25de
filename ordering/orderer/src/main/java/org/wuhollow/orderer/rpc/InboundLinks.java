package org.wuhollow.orderer.rpc;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.replication.OrdererMessage;

/** The {@link InboundLink} of each other orderer. Thread-safe. */
public final class InboundLinks {
  private final Scheduler scheduler;
  private final BiConsumer<Integer, OrdererMessage> handler;
  private final Map<Integer, InboundLink> linksBySender = new ConcurrentHashMap<>();

  /** {@code handler} gets the sender's ID and its message, on the event loop. */
  public InboundLinks(Scheduler scheduler, BiConsumer<Integer, OrdererMessage> handler) {
    this.scheduler = scheduler;
    this.handler = handler;
  }

  InboundLink getLink(int senderId) {
    return linksBySender.computeIfAbsent(
        senderId, _ -> new InboundLink(scheduler, message -> handler.accept(senderId, message)));
  }
}
