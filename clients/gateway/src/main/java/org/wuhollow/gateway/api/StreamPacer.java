package org.wuhollow.gateway.api;

import java.time.Duration;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import org.wuhollow.client.reader.EventCursor;

/** Divides the gateway's wake-ups and write buffers among its open event streams. */
record StreamPacer(IntSupplier streamCount, LongSupplier ledgerHeight) {
  /** All live streams together wake and write at most 40,000 times a second. */
  private static final long PAUSE_NANOS_PER_STREAM = 25_000;

  /** A stream that is further behind must not pause, since it would never catch up. */
  private static final int MAX_LIVE_BLOCK_COUNT = 8;

  /** A quarter of what the server allows for all unsent responses. */
  private static final long TOTAL_UNSENT_BYTES = Runtime.getRuntime().maxMemory() / 32;

  /**
   * Returns for how long a stream that has written all events up to {@code cursor} gathers more.
   */
  Duration computePause(EventCursor cursor) {
    return ledgerHeight.getAsLong() - cursor.height() > MAX_LIVE_BLOCK_COUNT
        ? Duration.ZERO
        : Duration.ofNanos(PAUSE_NANOS_PER_STREAM * streamCount.getAsInt());
  }

  /**
   * Returns after how many bytes a stream waits for its writes, which takes two thread switches.
   */
  long computeMaxUnsentBytes() {
    return Math.clamp(TOTAL_UNSENT_BYTES / Math.max(1, streamCount.getAsInt()), 64 << 10, 2 << 20);
  }
}
