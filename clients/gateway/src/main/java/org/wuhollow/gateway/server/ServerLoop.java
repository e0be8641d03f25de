package org.wuhollow.gateway.server;

import io.netty.channel.Channel;
import io.netty.handler.codec.DateFormatter;
import io.netty.util.AsciiString;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.Comparator;
import java.util.Date;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.transport.BatchingWindow;

/** One event loop with its connections. Only {@link #enqueueWrite} may be called from elsewhere. */
final class ServerLoop {
  /** A block settles thousands of requests at once, which then share wake-ups and TLS records. */
  private static final Duration WRITE_INTERVAL = Duration.ofMillis(1);

  private static final int MAX_WRITE_BATCH_SIZE = 1_024;
  private static final int MAX_WRITE_BACKLOG = 2 * MAX_WRITE_BATCH_SIZE;
  private static final int MAX_DRAINING_STREAM_COUNT = 1_024;
  private static final int CONNECTIONS_PER_HALF_CLOSED = 32;
  private static final int TIMEOUT_CHECKS_PER_TIMEOUT = 6;

  private final Endpoint endpoint;
  private final ServerLimits limits;
  private final SharedBudgets budgets;
  private final IntConsumer statusListener;
  private final BatchingWindow<Runnable> writes;
  private final Set<Connection> connections = new HashSet<>();
  private final Set<Connection> halfClosedConnections = new HashSet<>();
  private final Set<Connection> unflushedConnections = new LinkedHashSet<>();
  private final Map<AsciiString, AsciiString> encodedHeaders = new LinkedHashMap<>();
  private Map<String, String> lastHeaders = Map.of();
  private boolean isStopping;
  private long unsentBytes;
  private int drainingStreamCount;
  private long dateSecond;
  private AsciiString date = AsciiString.EMPTY_STRING;

  ServerLoop(
      EventExecutor executor,
      SharedBudgets budgets,
      Endpoint endpoint,
      ServerLimits limits,
      IntConsumer statusListener) {
    this.endpoint = endpoint;
    this.limits = limits;
    this.budgets = budgets;
    this.statusListener = statusListener;
    // The budget of open requests bounds the queue, and hasWriteBacklog the refusals in it.
    writes =
        new BatchingWindow<>(
            executor, WRITE_INTERVAL, MAX_WRITE_BATCH_SIZE, Integer.MAX_VALUE, this::runWrites);
    long intervalNanos = limits.idleTimeout().toNanos() / TIMEOUT_CHECKS_PER_TIMEOUT;
    var _ =
        executor.scheduleWithFixedDelay(
            () -> List.copyOf(connections).forEach(Connection::checkTimeouts),
            intervalNanos,
            intervalNanos,
            TimeUnit.NANOSECONDS);
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  void stopAdmission() {
    isStopping = true;
  }

  boolean isStopping() {
    return isStopping;
  }

  ServerLimits getLimits() {
    return limits;
  }

  MemoryBudget getPublicRequestMemory() {
    return budgets.getPublicRequestMemory();
  }

  boolean hasWriteBacklog() {
    return writes.getPendingCount() > MAX_WRITE_BACKLOG;
  }

  /** Counts an HTTP/2 stream that is answered, but whose request has not ended. */
  boolean tryAddDrainingStream() {
    if (drainingStreamCount == MAX_DRAINING_STREAM_COUNT) {
      return false;
    }
    drainingStreamCount++;
    return true;
  }

  void removeDrainingStream() {
    drainingStreamCount--;
  }

  /** A client that has left looks half-closed too, so these must not take all connections. */
  boolean tryAddHalfClosed(Connection connection) {
    if (halfClosedConnections.size() * CONNECTIONS_PER_HALF_CLOSED < limits.maxConnectionCount()) {
      halfClosedConnections.add(connection);
    }
    return halfClosedConnections.contains(connection);
  }

  Connection addConnection(Channel channel) {
    Connection connection = new Connection(this, channel);
    connections.add(connection);
    var _ =
        channel
            .closeFuture()
            .addListener(
                _ -> {
                  connection.recordClose();
                  connections.remove(connection);
                  halfClosedConnections.remove(connection);
                  unflushedConnections.remove(connection);
                });
    return connection;
  }

  void enqueueWrite(Runnable write) {
    writes.add(write);
  }

  void recordStatus(int status) {
    statusListener.accept(status);
  }

  void recordWrite(Connection connection, int byteCount) {
    unflushedConnections.add(connection);
    unsentBytes += byteCount;
    budgets.addUnsentBytes(byteCount);
  }

  void recordWriteEnd(long byteCount) {
    budgets.addUnsentBytes(-byteCount);
    unsentBytes -= byteCount;
  }

  /** Netty hashes and encodes a String anew for each response. Most responses share one map. */
  Map<AsciiString, AsciiString> encodeHeaders(Map<String, String> headers) {
    if (!headers.equals(lastHeaders)) {
      lastHeaders = Map.copyOf(headers);
      encodedHeaders.clear();
      headers.forEach(
          (name, value) -> encodedHeaders.put(AsciiString.of(name), AsciiString.of(value)));
    }
    return encodedHeaders;
  }

  /** Returns the value of the Date header. */
  AsciiString getDate() {
    long second = System.currentTimeMillis() / 1_000;
    if (second != dateSecond) {
      dateSecond = second;
      date = AsciiString.of(DateFormatter.format(Date.from(Instant.ofEpochSecond(second))));
    }
    return date;
  }

  /** Closes the connections with the most unsent bytes, until the loop is within its limit. */
  void enforceUnsentLimit() {
    if (budgets.isOverUnsentLimit(unsentBytes)) {
      flushConnections();
    }
    while (budgets.isOverUnsentLimit(unsentBytes)) {
      Collections.max(connections, Comparator.comparingLong(Connection::getUnsentBytes)).closeNow();
    }
  }

  private void runWrites(List<Runnable> batch) {
    for (Runnable write : batch) {
      write.run();
      enforceUnsentLimit();
    }
    flushConnections();
  }

  private void flushConnections() {
    List<Connection> written = List.copyOf(unflushedConnections);
    unflushedConnections.clear();
    written.forEach(Connection::flushWrites);
  }
}
