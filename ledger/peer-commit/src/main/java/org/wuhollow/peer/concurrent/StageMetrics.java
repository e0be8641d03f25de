package org.wuhollow.peer.concurrent;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Reports the time that one stage of the block pipeline works. */
public final class StageMetrics {
  private final Timer timer;

  public StageMetrics(MeterRegistry meters, String stage) {
    timer = meters.timer("wuhollow.stage.duration", "stage", stage);
  }

  /** Reports the number of blocks that wait for a stage. */
  public static void registerQueue(
      MeterRegistry meters, String stage, Supplier<Number> blockCount) {
    Gauge.builder("wuhollow.stage.queue.blocks", blockCount).tag("stage", stage).register(meters);
  }

  /** Returns the current {@link System#nanoTime}, from which the next stage can be measured. */
  public long recordSince(long startNanos) {
    long nowNanos = System.nanoTime();
    timer.record(nowNanos - startNanos, TimeUnit.NANOSECONDS);
    return nowNanos;
  }
}
