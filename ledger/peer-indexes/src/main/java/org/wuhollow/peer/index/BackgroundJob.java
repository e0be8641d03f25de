package org.wuhollow.peer.index;

import java.time.Duration;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.concurrent.Threads;

/** Reads blocks on its own thread, for about a tenth of the time at most. */
public final class BackgroundJob implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BackgroundJob.class);
  private static final long MAX_STEP_NANOS = Duration.ofMillis(100).toNanos();

  private final String name;
  private final BooleanSupplier blockReader;
  private final ScheduledExecutorService scheduler;

  /**
   * {@code blockReader} returns false if it has no further block. {@code saver} runs each minute.
   */
  public BackgroundJob(String name, BooleanSupplier blockReader, Runnable saver) {
    this.name = name;
    this.blockReader = blockReader;
    scheduler = Executors.newSingleThreadScheduledExecutor(Threads.createFactory(name));
    var _ = scheduler.scheduleWithFixedDelay(this::runStep, 0, 1, TimeUnit.SECONDS);
    var _ = scheduler.scheduleWithFixedDelay(saver, 1, 1, TimeUnit.MINUTES);
  }

  /** Waits for a last step, since an interrupt would close the block log's file channel. */
  @Override
  public void close() {
    scheduler.execute(this::runStep);
    scheduler.close();
  }

  private void runStep() {
    long startNanos = System.nanoTime();
    try {
      boolean hasMoreBlocks = true;
      while (hasMoreBlocks && System.nanoTime() - startNanos < MAX_STEP_NANOS) {
        hasMoreBlocks = blockReader.getAsBoolean();
      }
    } catch (RuntimeException e) {
      LOG.warn("The job {} cannot read a block: {}", name, e.toString());
    }
  }
}
