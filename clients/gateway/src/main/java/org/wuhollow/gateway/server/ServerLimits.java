package org.wuhollow.gateway.server;

import java.time.Duration;
import org.wuhollow.gateway.http.MemoryBudget;

/**
 * The bounds of a server.
 *
 * @param requestMemory for requests from their first byte until they are answered
 * @param maxUnsentBytes of all responses; above it, the connection with the most is closed
 * @param idleTimeout also the time in which a request must arrive, and a write must make progress
 */
public record ServerLimits(
    int maxConnectionCount, MemoryBudget requestMemory, long maxUnsentBytes, Duration idleTimeout) {
  static final int MAX_REQUEST_LINE_BYTES = 8_192;

  /** A provider's token with 200 group IDs has 12 KiB. */
  static final int MAX_HEADER_BYTES = 32_768;

  static final int MAX_STREAM_COUNT = 16_384;

  /** Codecs, TLS and waiting input take a fraction of this, partly in direct memory. */
  private static final int HEAP_BYTES_PER_CONNECTION = 128 << 10;

  /** Returns limits that fit this JVM's heap. */
  public static ServerLimits createDefaults() {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return new ServerLimits(
        Math.clamp(heapBytes / HEAP_BYTES_PER_CONNECTION, 1, 8_192),
        new MemoryBudget(heapBytes / 6),
        heapBytes / 8,
        Duration.ofSeconds(30));
  }
}
