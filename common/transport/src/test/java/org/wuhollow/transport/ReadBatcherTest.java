package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
  private final ReadBatcher batcher = new ReadBatcher();
  private final EmbeddedChannel socket = new EmbeddedChannel();
  private final ByteBuf first = Unpooled.wrappedBuffer(new byte[] {1});
  private final ByteBuf second = Unpooled.wrappedBuffer(new byte[] {2});
  private long delayMs = 100;

  @BeforeEach
  void addConnection() {
    socket.freezeTime();
    batcher.addConnection(socket, () -> MILLISECONDS.toNanos(delayMs));
    batcher.addConnection(socket, () -> Long.MAX_VALUE);
  }

  @Test
  void holdsReadsUntilTheDeadlineOfTheFirst() {
    socket.writeInbound(first);
    advanceTime(99);
    socket.writeInbound(second);
    assertThat(socket.inboundMessages()).isEmpty();
    assertThat(batcher.hasHeldReads()).isTrue();

    advanceTime(1);
    assertThat(socket.inboundMessages()).containsExactly(first, second);
    assertThat(batcher.hasHeldReads()).isFalse();
  }

  @Test
  void readWithoutADelayReleasesTheEarlierOnes() {
    socket.writeInbound(first);
    delayMs = 0;
    socket.writeInbound(second);
    assertThat(socket.inboundMessages()).containsExactly(first, second);

    advanceTime(100);
    assertThat(socket.inboundMessages()).hasSize(2);
    assertThat(batcher.hasHeldReads()).isFalse();
  }

  @Test
  void holdsNoMoreThanItsLimit() {
    ByteBuf large = Unpooled.buffer(ReadBatcher.MAX_HELD_BYTES).writeByte(3);
    socket.writeInbound(first, large, second);
    assertThat(socket.inboundMessages()).containsExactly(first, large);

    advanceTime(100);
    assertThat(socket.inboundMessages()).containsExactly(first, large, second);
  }

  @Test
  void closedConnectionFreesItsReads() {
    socket.writeInbound(first);
    socket.close().syncUninterruptibly();
    assertThat(first.refCnt()).isZero();
    assertThat(batcher.hasHeldReads()).isFalse();
  }

  private void advanceTime(long durationMs) {
    socket.advanceTimeBy(durationMs, MILLISECONDS);
    socket.runPendingTasks();
  }
}
