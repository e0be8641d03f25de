package org.wuhollow.transport;

import io.grpc.Codec;
import io.grpc.DecompressorRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.RecvByteBufAllocator;
import io.netty.channel.WriteBufferWaterMark;
import java.time.Duration;

/** The sizes and timeouts of every connection. */
public final class TransportLimits {
  /** Largest response. It must exceed the largest block with its signatures. */
  public static final int MAX_RESPONSE_BYTES = 64 << 20;

  /** Largest request. A server buffers up to this much for each stream. */
  public static final int MAX_REQUEST_BYTES = 16 << 20;

  /**
   * Bounds what a server holds for its callers, and separately all partly received responses. The
   * JVM limits direct memory to the heap's size, so a small heap lowers the minimum.
   */
  static final long MEMORY_BUDGET_BYTES =
      Math.clamp(
          (long) MAX_RESPONSE_BYTES + MAX_REQUEST_BYTES,
          Runtime.getRuntime().maxMemory() / 4,
          Runtime.getRuntime().maxMemory() * 5 / 16);

  /** A connection that waits for evicted ones to free their memory checks this often. */
  static final Duration MEMORY_POLL_INTERVAL = Duration.ofMillis(1);

  public static final int MAX_STREAMS_PER_CONNECTION = 256;

  /** Protobuf fields in one message, nested ones included. */
  public static final int MAX_FIELD_COUNT = 1 << 19;

  /** Covers 1 Gbit/s over a round trip of 60 ms. */
  static final int FLOW_CONTROL_WINDOW_BYTES = 8 << 20;

  /** Holds a block at peak load, which Netty's default of 64 KiB splits over several calls. */
  private static final int SOCKET_TRANSFER_BYTES = 256 << 10;

  /** HTTP/2 passes at most the high mark to the socket per flush. */
  static final WriteBufferWaterMark WRITE_WATER_MARK =
      new WriteBufferWaterMark(SOCKET_TRANSFER_BYTES / 2, SOCKET_TRANSFER_BYTES);

  /** gRPC's own allocator retains each event loop's peak, so their sum exceeds the budget. */
  static final ByteBufAllocator BUFFER_ALLOCATOR = ByteBufAllocator.DEFAULT;

  /** Has Netty's defaults, except for the largest buffer. */
  static final RecvByteBufAllocator READ_BUFFER_ALLOCATOR =
      new AdaptiveRecvByteBufAllocator(64, 2_048, SOCKET_TRANSFER_BYTES).maxMessagesPerRead(16);

  /** A stream is ready while fewer bytes than this wait for the socket. */
  static final int READY_THRESHOLD_BYTES = 512 << 10;

  /**
   * A server pings a connection that is silent for this long. It only frees a dead client's
   * resources, and a node can have thousands of idle connections.
   */
  static final Duration PING_INTERVAL = Duration.ofSeconds(20);

  static final Duration PING_TIMEOUT = Duration.ofSeconds(6);

  /**
   * A waiting client probes a server that is silent for this long, and disconnects at twice that.
   */
  static final Duration PROBE_INTERVAL = Duration.ofSeconds(3);

  /** For {@link Transport#TOLERATES_SERVER_PAUSE}, which then disconnects after 12 s. */
  static final int PROBE_COUNT_DURING_PAUSE = 3;

  static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  static final Duration MIN_RECONNECT_DELAY = Duration.ofMillis(100);
  static final Duration MAX_RECONNECT_DELAY = Duration.ofSeconds(1);

  /** gRPC accepts gzip by default, whose expansion no quota would count. */
  static final DecompressorRegistry DECOMPRESSORS =
      DecompressorRegistry.emptyInstance().with(Codec.Identity.NONE, false);

  private TransportLimits() {}
}
