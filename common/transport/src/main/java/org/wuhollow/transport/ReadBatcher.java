package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Context;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Leaves the input of server connections in their sockets for a while, and then reads all of it in
 * one pass. A message that is handled alone preempts another thread, and finds the code and data of
 * TLS, HTTP/2 and its service evicted from the processor's caches. It costs twice as much as one in
 * a batch. See journal/many-members.md. Thread-safe.
 */
public final class ReadBatcher {
  static final Context.Key<ServerConnection> CONNECTION_KEY = Context.key("wuhollow-connection");

  /** More input per pause can fill the socket's buffer, and would then take several pauses. */
  static final int MAX_PAUSED_BYTES = 32 << 10;

  /**
   * A pause costs two system calls, which a connection without input for this many never repays.
   */
  static final int MAX_SILENT_PAUSE_COUNT = 64;

  private final Map<EventLoop, LoopBatch> batchesByLoop = new ConcurrentHashMap<>();
  private final AtomicInteger openPauseCount = new AtomicInteger();

  /**
   * Adds the connection of the RPC whose handler runs on this thread, until it closes. The returned
   * function exempts that connection from all pauses for a duration.
   */
  public Consumer<Duration> addCurrentConnection() {
    ServerConnection connection = CONNECTION_KEY.get();
    return connection == null ? duration -> {} : addConnection(connection);
  }

  /** Stops reading for {@code durationNanos}. The end of any pause ends overlapping ones too. */
  public void pauseReads(long durationNanos) {
    long endNanos = System.nanoTime() + durationNanos;
    batchesByLoop.forEach(
        (loop, batch) -> {
          openPauseCount.incrementAndGet();
          loop.execute(() -> batch.startPause(endNanos));
        });
  }

  /** Returns true from the start of a pause until the input that it held back has been handled. */
  public boolean hasHeldReads() {
    return openPauseCount.get() > 0;
  }

  Consumer<Duration> addConnection(ServerConnection connection) {
    EventLoop loop = connection.getSocket().eventLoop();
    LoopBatch batch = batchesByLoop.computeIfAbsent(loop, LoopBatch::new);
    loop.execute(() -> batch.addConnection(connection));
    return duration -> loop.execute(() -> batch.exemptConnection(connection, duration));
  }

  private static final class ReadHistory {
    long byteCountAtLastPause;
    int silentPauseCount;
    long exemptionEndNanos = System.nanoTime();
  }

  /** The connections of one event loop, and confined to it. */
  private final class LoopBatch {
    private final EventLoop loop;
    private final Map<ServerConnection, ReadHistory> histories = new HashMap<>();
    private final List<ServerConnection> pausedConnections = new ArrayList<>();

    LoopBatch(EventLoop loop) {
      this.loop = loop;
    }

    void addConnection(ServerConnection connection) {
      if (histories.putIfAbsent(connection, new ReadHistory()) == null) {
        var unused =
            connection
                .getSocket()
                .closeFuture()
                .addListener(ignored -> histories.remove(connection));
      }
    }

    void exemptConnection(ServerConnection connection, Duration duration) {
      ReadHistory history = histories.get(connection);
      if (history != null) {
        history.exemptionEndNanos = System.nanoTime() + duration.toNanos();
        connection.setPaused(false);
      }
    }

    void startPause(long endNanos) {
      long nowNanos = System.nanoTime();
      var unused = loop.schedule(this::endPause, endNanos - nowNanos, NANOSECONDS);
      histories.forEach(
          (connection, history) -> {
            long byteCount = connection.getReadByteCount() - history.byteCountAtLastPause;
            history.byteCountAtLastPause += byteCount;
            history.silentPauseCount =
                byteCount > 0 ? 0 : Math.min(history.silentPauseCount + 1, MAX_SILENT_PAUSE_COUNT);
            if (byteCount <= MAX_PAUSED_BYTES
                && history.silentPauseCount < MAX_SILENT_PAUSE_COUNT
                && nowNanos - history.exemptionEndNanos >= 0) {
              pausedConnections.add(connection);
            }
          });
      pausedConnections.forEach(connection -> connection.setPaused(true));
    }

    private void endPause() {
      pausedConnections.forEach(connection -> connection.setPaused(false));
      pausedConnections.clear();
      // The loop polls its sockets before it takes further scheduled tasks.
      var unused = loop.schedule(openPauseCount::decrementAndGet, 0, NANOSECONDS);
    }
  }
}
