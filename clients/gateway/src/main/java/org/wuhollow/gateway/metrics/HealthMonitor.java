package org.wuhollow.gateway.metrics;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether the gateway is ready: warm, and in contact with a current peer. */
public final class HealthMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(5);

  private final Runnable probe;
  private final Runnable connector;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("health-", 0).factory());
  private volatile long answerNanos = System.nanoTime() - MAX_ANSWER_AGE.toNanos();
  private volatile boolean isWarm;

  /**
   * {@code probe} returns once a peer of the organization has answered that it is current. {@code
   * connector} opens the SDK's connections, at the start and after an outage.
   */
  public HealthMonitor(Runnable probe, Runnable connector) {
    this.connector = connector;
    this.probe = probe;
  }

  public void start(Runnable warmUp) {
    var _ =
        executor.scheduleWithFixedDelay(
            this::probePeers, 0, PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    executor.execute(
        () -> {
          try {
            warmUp.run();
          } catch (RuntimeException e) {
            LOGGER.warn("The warm-up failed, so the first requests will be slow", e);
          }
          isWarm = true;
        });
  }

  public boolean hasCurrentPeer() {
    return System.nanoTime() - answerNanos < MAX_ANSWER_AGE.toNanos();
  }

  /** Returns why the gateway is not ready, or empty if it is. */
  public Optional<String> findUnreadyReason() {
    if (executor.isShutdown()) {
      return Optional.of("the gateway is stopping");
    }
    if (!hasCurrentPeer()) {
      return Optional.of("no peer of the organization is reachable and current");
    }
    return isWarm ? Optional.empty() : Optional.of("the gateway is warming up");
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void probePeers() {
    try {
      probe.run();
      if (!hasCurrentPeer()) {
        connector.run();
      }
      answerNanos = System.nanoTime();
    } catch (RuntimeException e) {
      LOGGER.debug("The readiness probe failed", e);
    }
  }
}
