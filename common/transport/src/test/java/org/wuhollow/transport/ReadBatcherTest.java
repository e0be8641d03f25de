package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.HOURS;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReadBatcherTest {
  private final ReadBatcher batcher = new ReadBatcher();
  private final EmbeddedChannel socket = new EmbeddedChannel();
  private final TimeBudget timeBudget = new TimeBudget(1, System.nanoTime());
  private final ServerConnection connection = new ServerConnection(socket, timeBudget);
  private Consumer<Duration> exemption;

  @BeforeEach
  void addConnection() {
    socket.pipeline().addFirst(connection);
    exemption = batcher.addConnection(connection);
  }

  @Test
  void readsAgainAfterThePause() {
    assertThat(startPause()).isTrue();
    assertThat(batcher.hasHeldReads()).isTrue();

    endPause();
    assertThat(socket.config().isAutoRead()).isTrue();
    assertThat(batcher.hasHeldReads()).isFalse();
  }

  @Test
  void exemptionEndsThePauseAndSkipsLaterOnes() {
    assertThat(startPause()).isTrue();
    exemption.accept(Duration.ofDays(1));
    socket.runPendingTasks();
    assertThat(socket.config().isAutoRead()).isTrue();

    endPause();
    assertThat(startPause()).isFalse();
  }

  @Test
  void largeInputSkipsOnePause() {
    receiveBytes(ReadBatcher.MAX_PAUSED_BYTES + 1);
    assertThat(startPause()).isFalse();
    endPause();
    assertThat(startPause()).isTrue();
  }

  @Test
  void silentConnectionIsSkippedUntilItsNextInput() {
    for (int count = 1; count <= ReadBatcher.MAX_SILENT_PAUSE_COUNT; count++) {
      assertThat(startPause()).isEqualTo(count < ReadBatcher.MAX_SILENT_PAUSE_COUNT);
      endPause();
    }
    receiveBytes(1);
    assertThat(startPause()).isTrue();
  }

  @Test
  void endOfAPauseDoesNotResumeAConnectionInDebt() {
    timeBudget.chargeWork(HOURS.toNanos(100), System.nanoTime());
    receiveBytes(1);
    startPause();
    endPause();
    assertThat(socket.config().isAutoRead()).isFalse();
    assertThat(socket.inboundMessages()).isEmpty();
  }

  private void receiveBytes(int byteCount) {
    socket.writeInbound(Unpooled.wrappedBuffer(new byte[byteCount]));
  }

  /** Returns whether the connection has stopped reading. */
  private boolean startPause() {
    batcher.pauseReads(HOURS.toNanos(1));
    socket.runPendingTasks();
    return !socket.config().isAutoRead();
  }

  private void endPause() {
    socket.advanceTimeBy(1, HOURS);
    socket.runPendingTasks();
    socket.runPendingTasks();
  }
}
