package org.wuhollow.peer.session;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SessionRequest;

/** The meters of the session service. */
final class SessionMetrics {
  private final MeterRegistry registry;
  private final Timer queueTimer;
  private final Counter endorsedCounter;
  private final Map<SessionRequest.RequestCase, Timer> executionTimers =
      new EnumMap<>(SessionRequest.RequestCase.class);

  SessionMetrics(MeterRegistry registry) {
    this.registry = registry;
    queueTimer = registry.timer("wuhollow.session.wait");
    endorsedCounter = registry.counter("wuhollow.session.endorsed");
    for (SessionRequest.RequestCase kind : SessionRequest.RequestCase.values()) {
      executionTimers.put(
          kind,
          registry.timer(
              "wuhollow.session.execution", "kind", kind.name().toLowerCase(Locale.ROOT)));
    }
  }

  void registerDepth(String queueName, Supplier<Number> depth) {
    Gauge.builder("wuhollow.session.depth", depth).tag("queue", queueName).register(registry);
  }

  void registerBundlingWindow(Supplier<Number> windowMs) {
    Gauge.builder("wuhollow.session.bundling.window.ms", windowMs).register(registry);
  }

  void recordRequest(PendingRequest request, long startNanos) {
    queueTimer.record(startNanos - request.arrivalNanos(), TimeUnit.NANOSECONDS);
    Objects.requireNonNull(executionTimers.get(request.message().getRequestCase()))
        .record(System.nanoTime() - startNanos, TimeUnit.NANOSECONDS);
  }

  void recordOutcomes(List<ProposalOutcome> outcomes) {
    int endorsedCount = 0;
    for (ProposalOutcome outcome : outcomes) {
      if (outcome.hasFailure()) {
        recordFailure(outcome.getFailure().getCode(), 1);
      } else {
        endorsedCount++;
      }
    }
    endorsedCounter.increment(endorsedCount);
  }

  void recordFailure(Failure.Code code, int itemCount) {
    registry.counter("wuhollow.session.failures", "code", code.name()).increment(itemCount);
  }
}
