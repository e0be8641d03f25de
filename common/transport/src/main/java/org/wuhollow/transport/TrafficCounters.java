package org.wuhollow.transport;

import java.util.concurrent.atomic.LongAdder;

/**
 * The totals of a transport's servers and channels. Sizes are those of the messages, without HTTP/2
 * and TLS framing. Thread-safe.
 */
public record TrafficCounters(
    LongAdder openedConnections,
    LongAdder closedConnections,
    LongAdder evictedConnections,
    Direction sent,
    Direction received) {
  /** The messages of one direction. */
  public record Direction(LongAdder messages, LongAdder bytes) {
    Direction() {
      this(new LongAdder(), new LongAdder());
    }

    void recordMessage(long sizeBytes) {
      messages.increment();
      bytes.add(Math.max(0, sizeBytes));
    }
  }

  TrafficCounters() {
    this(new LongAdder(), new LongAdder(), new LongAdder(), new Direction(), new Direction());
  }

  public long getConnectionCount() {
    return openedConnections.sum() - closedConnections.sum();
  }
}
