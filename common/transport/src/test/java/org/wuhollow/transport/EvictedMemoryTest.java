package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

/** The memory of an evicted connection is not available until its event loop has closed it. */
class EvictedMemoryTest {
  private static final int LIMIT_BYTES = 8 << 20;

  private final Budget budget = new Budget(LIMIT_BYTES);
  private final Budget.Lease evictedLease = budget.openLease(1, () -> {});
  private final Budget.Lease otherLease = budget.openLease(2, () -> {});

  @Test
  void serverDefersRequestsUntilTheEvictedConnectionIsClosed() {
    EmbeddedChannel evicted = openServerConnection(evictedLease);
    EmbeddedChannel other = openServerConnection(otherLease);
    overcommitBudget();

    receiveByte(evicted);
    receiveByte(other);
    assertThat(evicted.inboundMessages()).isEmpty();
    assertThat(other.inboundMessages()).isEmpty();

    evicted.finishAndReleaseAll();
    advanceTime(other);
    assertThat(other.inboundMessages()).hasSize(1);
    assertThat(other.config().isAutoRead()).isTrue();
  }

  @Test
  void clientStopsReadingUntilTheEvictedConnectionIsClosed() {
    var evicted = new EmbeddedChannel(new ResponseBackpressureHandler(evictedLease));
    var other = new EmbeddedChannel(new ResponseBackpressureHandler(otherLease));
    other.freezeTime();
    overcommitBudget();

    receiveByte(other);
    assertThat(other.config().isAutoRead()).isFalse();

    evicted.finishAndReleaseAll();
    advanceTime(other);
    assertThat(other.config().isAutoRead()).isTrue();
  }

  @Test
  void evictionAtTheLimitDelaysOnlyTheEvictedConnection() {
    EmbeddedChannel evicted = openServerConnection(evictedLease);
    EmbeddedChannel other = openServerConnection(otherLease);
    evictedLease.acquire(LIMIT_BYTES);

    receiveByte(evicted);
    receiveByte(other);

    assertThat(evicted.inboundMessages()).isEmpty();
    assertThat(other.inboundMessages()).hasSize(1);
  }

  private void overcommitBudget() {
    evictedLease.acquire(LIMIT_BYTES * 3 / 4);
    otherLease.acquire(LIMIT_BYTES / 2);
    assertThat(evictedLease.isClosed()).isTrue();
  }

  private static EmbeddedChannel openServerConnection(Budget.Lease memory) {
    var socket = new EmbeddedChannel();
    socket.freezeTime();
    var timeBudget = new TimeBudget(1, System.nanoTime());
    var connection = new ServerConnection(socket, timeBudget);
    socket.pipeline().addFirst(connection);
    connection.assignBudgets(new Budget(1).openLease(1, () -> {}), memory, timeBudget);
    return socket;
  }

  private static void receiveByte(EmbeddedChannel socket) {
    socket.writeInbound(Unpooled.wrappedBuffer(new byte[1]));
    advanceTime(socket);
  }

  private static void advanceTime(EmbeddedChannel socket) {
    socket.advanceTimeBy(1, SECONDS);
    socket.runPendingTasks();
  }
}
