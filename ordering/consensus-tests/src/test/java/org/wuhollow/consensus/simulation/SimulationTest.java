package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.simulation.Simulation.Result;

/** Runs the seeds that the system properties select; see docs/reference/simulation.md. */
class SimulationTest {
  private static final long FIRST_SEED = Long.getLong("simulation.firstSeed", 0);
  private static final long SEED_COUNT = Long.getLong("simulation.seedCount", 500);
  private static final int THREAD_COUNT =
      Integer.getInteger(
          "simulation.threadCount", Math.min(4, Runtime.getRuntime().availableProcessors()));
  private static final int MAX_LISTED_SEEDS = 12;

  @BeforeAll
  static void silenceExpectedErrors() {
    if (SEED_COUNT > 1) {
      // Twins equivocate in thousands of runs, and each proof is logged as an error.
      ((Logger) LoggerFactory.getLogger("org.wuhollow.consensus.bft.Replica")).setLevel(Level.OFF);
    }
  }

  @ParameterizedTest(name = "hasPeerLedgers={0}")
  @ValueSource(booleans = {false, true})
  @Timeout(value = 1, unit = TimeUnit.DAYS)
  void everySeedKeepsTheInvariants(boolean hasPeerLedgers) {
    Queue<Result> results = new ConcurrentLinkedQueue<>();
    Map<Long, InvariantViolation> violations = new ConcurrentSkipListMap<>();
    try (ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
      for (long offset = 0; offset < SEED_COUNT; offset++) {
        long seed = FIRST_SEED + offset;
        executor.execute(
            () -> {
              try {
                results.add(new Simulation(seed, hasPeerLedgers).run());
              } catch (InvariantViolation e) {
                violations.put(seed, e);
              }
            });
      }
    }
    System.out.printf(
        "%d seeds passed, %d of them after vouching: %d events, %d blocks; healing %s; failover %s%n",
        results.size(),
        results.stream().filter(Result::isVouched).count(),
        results.stream().mapToLong(Result::eventCount).sum(),
        results.stream().mapToLong(Result::blockCount).sum(),
        describeDurations(results, Result::healingMs),
        describeDurations(results, Result::failoverMs));
    if (!violations.isEmpty()) {
      throw describeViolations(violations);
    }
    assertThat((long) results.size())
        .as("runs without an unexpected exception")
        .isEqualTo(SEED_COUNT);
  }

  @Test
  void seedReplaysExactly() {
    for (long seed = FIRST_SEED; seed < FIRST_SEED + Math.min(SEED_COUNT, 20); seed++) {
      boolean hasPeerLedgers = seed % 2 == 1;
      assertThat(new Simulation(seed, hasPeerLedgers).run())
          .isEqualTo(new Simulation(seed, hasPeerLedgers).run());
    }
  }

  private static String describeDurations(Queue<Result> results, ToLongFunction<Result> getMs) {
    long[] values = results.stream().mapToLong(getMs).filter(ms -> ms > 0).sorted().toArray();
    return values.length == 0
        ? "none"
        : String.format(
            Locale.ROOT,
            "p50 %d ms, p99 %d ms, max %d ms",
            values[values.length / 2],
            values[values.length * 99 / 100],
            values[values.length - 1]);
  }

  private static AssertionError describeViolations(Map<Long, InvariantViolation> violations) {
    Map<String, List<Long>> seedsByInvariant = new ConcurrentSkipListMap<>();
    violations.forEach(
        (seed, violation) ->
            seedsByInvariant
                .computeIfAbsent(violation.getInvariant(), _ -> new ArrayList<>())
                .add(seed));
    StringBuilder message = new StringBuilder();
    seedsByInvariant.forEach(
        (invariant, seeds) ->
            message.append(
                String.format(
                    Locale.ROOT,
                    "%n%s is violated by %d seeds, such as %s",
                    invariant,
                    seeds.size(),
                    seeds.subList(0, Math.min(seeds.size(), MAX_LISTED_SEEDS)))));
    AssertionError error = new AssertionError(message);
    seedsByInvariant
        .values()
        .forEach(seeds -> error.addSuppressed(violations.get(Collections.min(seeds))));
    return error;
  }
}
