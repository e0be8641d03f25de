package org.wuhollow.gateway.metrics;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;

/** Counts the network's valid transactions. That reads every block, so it runs only on demand. */
public final class NetworkSampler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NetworkSampler.class);
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(400);

  private final MetricsWindow window;
  private final AtomicBoolean isRunning = new AtomicBoolean();
  private volatile long deadlineNanos;

  public NetworkSampler(MetricsWindow window) {
    this.window = window;
  }

  /** Samples for the length of the window, or until {@code reader} is closed or refused. */
  public void extendSampling(LedgerReader reader) {
    deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(MetricsWindow.SECOND_COUNT);
    if (isRunning.compareAndSet(false, true)) {
      Thread.ofPlatform().name("network-sampler").daemon().start(() -> countTransactions(reader));
    }
  }

  private void countTransactions(LedgerReader reader) {
    try (EventStream stream =
        reader.openEvents(EventCursor.atEndOfBlock(reader.fetchHeight()), EventFilter.ALL)) {
      while (System.nanoTime() - deadlineNanos < 0) {
        boolean hasEvent = stream.pollEvent(POLL_TIMEOUT).isPresent();
        if (stream.findFailure().isEmpty()) {
          window.recordNetworkTransactions(hasEvent ? 1 : 0);
        }
      }
    } catch (LedgerException e) {
      LOGGER.debug("Sampling stopped until the next request for metrics", e);
    } finally {
      isRunning.set(false);
    }
  }
}
