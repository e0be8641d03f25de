package org.wuhollow.gateway.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.Outcome;
import org.wuhollow.gateway.http.Response;

/** The Prometheus metrics, and the console's samples. Thread-safe. */
public final class GatewayMetrics implements AutoCloseable {
  private static final String PREFIX = "wuhollow.gateway.";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final JvmGcMetrics gcMetrics = new JvmGcMetrics();
  private final Map<Integer, Counter> responseCounters = new ConcurrentHashMap<>();
  private final Counter committedCounter = registerOutcome("committed");
  private final Counter replayedCounter = registerOutcome("replayed");
  private final Counter rejectedCounter = registerOutcome("rejected");
  private final Counter invalidCounter = registerOutcome("invalid");
  private final Counter unsettledCounter = registerOutcome("unsettled");
  private final Timer commitTimer = registerTimer("commit");
  private final Timer queryTimer = registerTimer("query");
  private final MetricsWindow window;
  private final AtomicLong scrapeCount = new AtomicLong();
  private @Nullable Response lastScrape;

  public GatewayMetrics(InstantSource clock) {
    window = new MetricsWindow(clock);
    List.of(
            gcMetrics,
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics())
        .forEach(binder -> binder.bindTo(registry));
  }

  public void addGauge(String name, Supplier<Number> supplier) {
    Gauge.builder(PREFIX + name, supplier).register(registry);
  }

  public void recordResponse(int status) {
    responseCounters
        .computeIfAbsent(
            status, key -> registry.counter(PREFIX + "responses", "status", key.toString()))
        .increment();
  }

  public void recordTransaction(Outcome outcome, long latencyNanos) {
    Counter counter =
        switch (outcome) {
          case Outcome.Committed _ -> committedCounter;
          case Outcome.AlreadyCommitted _ -> replayedCounter;
          case Outcome.Rejected _ -> rejectedCounter;
          case Outcome.Failed _ -> invalidCounter;
          case Outcome.Unsettled _ -> unsettledCounter;
        };
    counter.increment();
    if (outcome instanceof Outcome.Committed) {
      commitTimer.record(latencyNanos, TimeUnit.NANOSECONDS);
      window.recordCommit(latencyNanos);
    } else if (!(outcome instanceof Outcome.AlreadyCommitted)) {
      window.recordFailure();
    }
  }

  public void recordQuery(long latencyNanos) {
    queryTimer.record(latencyNanos, TimeUnit.NANOSECONDS);
  }

  public long countAnsweredCalls() {
    return commitTimer.count() + queryTimer.count();
  }

  public MetricsWindow getWindow() {
    return window;
  }

  /** Concurrent requests, which need no token, share a scrape that started after all of them. */
  public Response scrapeMetrics() {
    long earlierScrapeCount = scrapeCount.get();
    synchronized (scrapeCount) {
      if (lastScrape == null || scrapeCount.get() == earlierScrapeCount) {
        scrapeCount.incrementAndGet();
        lastScrape = Response.ofText("text/plain; version=0.0.4; charset=utf-8", registry.scrape());
      }
      return lastScrape;
    }
  }

  @Override
  public void close() {
    gcMetrics.close();
    registry.close();
  }

  private Counter registerOutcome(String outcome) {
    return registry.counter(PREFIX + "transactions", "outcome", outcome);
  }

  private Timer registerTimer(String name) {
    return Timer.builder(PREFIX + name)
        .serviceLevelObjectives(
            LongStream.of(10, 50, 100, 250, 400, 1_000, 2_500, 10_000)
                .mapToObj(Duration::ofMillis)
                .toArray(Duration[]::new))
        .register(registry);
  }
}
