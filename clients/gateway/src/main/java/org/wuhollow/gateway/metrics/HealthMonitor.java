package org.wuhollow.gateway.metrics;

import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells whether the gateway is ready: warm, and in contact with a ready peer. */
public final class HealthMonitor implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HealthMonitor.class);
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(5);

  private final BooleanSupplier probe;
  private final Runnable connector;
  private final ScheduledExecutorService executor =
      Executors.newScheduledThreadPool(
          2, Thread.ofPlatform().daemon().name("health-", 0).factory());
  private volatile boolean hasEndedService;
  private volatile long answerNanos = System.nanoTime() - MAX_ANSWER_AGE.toNanos();
  private volatile boolean isWarm;
  private volatile boolean hasWarmPeer;

  /**
   * {@code probe} returns once a peer of the organization has answered that it is current, with
   * whether such a peer has ended its warm-up. {@code connector} opens the SDK's connections, at
   * the start and after an outage.
   */
  public HealthMonitor(BooleanSupplier probe, Runnable connector) {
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

  /** Marks the end of the drain delay, in which an unready gateway still serves everything. */
  public void endService() {
    hasEndedService = true;
  }

  public boolean hasEndedService() {
    return hasEndedService;
  }

  /** Returns why the gateway is not ready, or empty if it is. */
  public Optional<String> findUnreadyReason() {
    if (executor.isShutdown()) {
      return Optional.of("the gateway is stopping");
    }
    if (!hasCurrentPeer()) {
      return Optional.of("no peer of the organization is reachable and current");
    }
    if (!hasWarmPeer) {
      return Optional.of("every current peer of the organization is warming up");
    }
    return isWarm ? Optional.empty() : Optional.of("the gateway is warming up");
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void probePeers() {
    try {
      hasWarmPeer = probe.getAsBoolean();
      if (!hasCurrentPeer()) {
        connector.run();
      }
      answerNanos = System.nanoTime();
    } catch (RuntimeException e) {
      LOGGER.debug("The readiness probe failed", e);
    }
  }
}
