package org.wuhollow.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler.Sharable;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Charges each connection of a server to an account: its source address until it is authenticated,
 * and then its organization's nodes or clients. Thread-safe.
 */
@Sharable
final class ConnectionAcceptor extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(ConnectionAcceptor.class);

  /** Source addresses share this many time budgets, which bounds their memory. */
  private static final int ADDRESS_BUCKET_COUNT = 1_021;

  private record MemberAccount(int organizationId, boolean isNode) {}

  private record Endpoints(@Nullable SocketAddress remote, @Nullable SocketAddress local) {}

  private record Handshake(ServerConnection connection, Budget.Lease lease, Channel listener) {}

  private final ServerLimits limits;
  private final TrafficCounters counters;
  private final Budget handshakeBudget;
  private final Budget connectionBudget;
  private final Budget memoryBudget;
  private final Map<Object, TimeBudget> timeBudgets = new ConcurrentHashMap<>();
  private final Map<Endpoints, Handshake> handshakes = new ConcurrentHashMap<>();

  ConnectionAcceptor(ServerLimits limits, TrafficCounters counters) {
    this.limits = limits;
    this.counters = counters;
    handshakeBudget = new Budget(limits.handshakeCount());
    connectionBudget = new Budget(limits.connectionCount());
    memoryBudget = new Budget(limits.memoryBytes());
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    Channel socket = (Channel) message;
    InetAddress address = ((InetSocketAddress) socket.remoteAddress()).getAddress();
    var endpoints = new Endpoints(socket.remoteAddress(), socket.localAddress());
    var connection =
        new ServerConnection(
            socket, getTimeBudget(Math.floorMod(address.hashCode(), ADDRESS_BUCKET_COUNT)));
    var handshake =
        new Handshake(
            connection, handshakeBudget.openLease(address, connection::abort), context.channel());
    handshakes.put(endpoints, handshake);
    AllocationFailureHandler.installOn(socket);
    socket.pipeline().addFirst(connection);
    // This registers the socket with an event loop, without which it cannot be closed.
    context.fireChannelRead(socket);
    var unused = socket.closeFuture().addListener(ignored -> endHandshake(endpoints, handshake));
    handshake.lease().acquire(1);
    updateAccepting(context.channel());
  }

  /** Moves a connection to its caller's account. Throws if the connection has been closed. */
  ServerConnection admitCaller(
      @Nullable SocketAddress remote, @Nullable SocketAddress local, CallerIdentity caller) {
    var endpoints = new Endpoints(remote, local);
    Handshake handshake = handshakes.get(endpoints);
    if (handshake == null) {
      throw new IllegalStateException("the connection from " + remote + " is closed");
    }
    endHandshake(endpoints, handshake);
    ServerConnection connection = handshake.connection();
    var account = new MemberAccount(caller.organizationId(), caller.isNode());
    connection.assignBudgets(
        connectionBudget.openLease(account, () -> evictConnection(connection, account)),
        memoryBudget.openLease(account, () -> evictConnection(connection, account)),
        getTimeBudget(account));
    return connection;
  }

  long getMemoryBytes() {
    return memoryBudget.getTotalAmount();
  }

  private void evictConnection(ServerConnection connection, MemberAccount account) {
    connection.abort();
    counters.evictedConnections().increment();
    long evictionCount = counters.evictedConnections().sum();
    // Logging at powers of two keeps a member from filling the disk.
    if (Long.bitCount(evictionCount) == 1) {
      LOG.warn(
          "The budget of connections or of their memory is exhausted. Closed a connection of the {}"
              + " of organization {}, which hold the most ({} closed since the start)",
          account.isNode() ? "nodes" : "clients",
          account.organizationId(),
          evictionCount);
    }
  }

  private void endHandshake(Endpoints endpoints, Handshake handshake) {
    handshake.lease().close();
    if (handshakes.remove(endpoints, handshake)) {
      handshake.listener().eventLoop().execute(() -> updateAccepting(handshake.listener()));
    }
  }

  /** An evicted socket keeps its file descriptor until its own event loop has closed it. */
  private void updateAccepting(Channel listener) {
    listener.config().setAutoRead(handshakes.size() <= 2 * limits.handshakeCount());
  }

  private TimeBudget getTimeBudget(Object account) {
    return timeBudgets.computeIfAbsent(
        account, ignored -> new TimeBudget(limits.eventLoopCoreCount(), System.nanoTime()));
  }
}
