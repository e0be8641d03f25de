package org.wuhollow.peer.sync;

import io.grpc.ManagedChannel;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Keeps a channel between two uses, so that a return to a node costs no handshake, and closes it
 * once the peer has stopped using that node. Thread-safe.
 */
final class ChannelCache implements AutoCloseable {
  /** Above a source's longest backoff, and an idle peer's interval between requests to a node. */
  static final long IDLE_TIMEOUT_MS = 40_000;

  private record IdleChannel(ManagedChannel channel, long releaseTimeMs) {}

  private final IntFunction<ManagedChannel> channelFactory;
  private final LongSupplier clockMs;

  /** The key includes the address, so a node that has moved gets a new channel. */
  private final Map<NodeDefinition, IdleChannel> idleByNode = new HashMap<>();

  private boolean isClosed;

  ChannelCache(IntFunction<ManagedChannel> channelFactory, LongSupplier clockMs) {
    this.channelFactory = channelFactory;
    this.clockMs = clockMs;
  }

  /** The caller owns the channel until it releases it or shuts it down. */
  ManagedChannel acquireChannel(NodeDefinition node) {
    IdleChannel idle;
    synchronized (this) {
      idle = idleByNode.remove(node);
    }
    return idle == null || idle.channel().isShutdown()
        ? channelFactory.apply(node.getId())
        : idle.channel();
  }

  synchronized void releaseChannel(NodeDefinition node, ManagedChannel channel) {
    if (isClosed
        || idleByNode.putIfAbsent(node, new IdleChannel(channel, clockMs.getAsLong())) != null) {
      channel.shutdownNow();
    }
  }

  synchronized void closeIdleChannels() {
    long nowMs = clockMs.getAsLong();
    for (var iterator = idleByNode.values().iterator(); iterator.hasNext(); ) {
      IdleChannel idle = iterator.next();
      if (isClosed || nowMs - idle.releaseTimeMs() > IDLE_TIMEOUT_MS) {
        iterator.remove();
        idle.channel().shutdownNow();
      }
    }
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    closeIdleChannels();
  }
}
