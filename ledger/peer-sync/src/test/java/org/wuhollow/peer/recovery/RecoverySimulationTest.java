package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.wuhollow.peer.recovery.RecoverySimulation.Fault;
import org.wuhollow.testsupport.ByteMutator;

/**
 * {@code -Dfuzz.scale=100} multiplies the seeds, and {@code -Dsimulation.seeds=3,7} selects some.
 */
class RecoverySimulationTest {
  /** Each has found a lost last copy, or a file that was longer than its offset file said. */
  private static final List<Integer> REGRESSION_SEEDS = List.of(21, 137, 148, 170, 196, 223);

  static LongStream listSeeds() {
    String seeds = System.getProperty("simulation.seeds");
    return seeds != null
        ? Pattern.compile(",").splitAsStream(seeds).mapToLong(Long::parseLong)
        : LongStream.concat(
                LongStream.range(0, ByteMutator.scaleIterationCount(40)),
                REGRESSION_SEEDS.stream().mapToLong(seed -> seed))
            .distinct();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void peerRecoversFromAnySequenceOfFaults(long seed) throws IOException {
    runSimulation(seed, List.of(Fault.values()));
  }

  /** These faults destroy no block, so the invariants also hold across starts. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void crashesAndStaleManifestsLoseNoBlock(long seed) throws IOException {
    runSimulation(
        seed,
        List.of(
            Fault.POWER_LOSS,
            Fault.POWER_LOSS_WITHIN_STEP,
            Fault.POWER_LOSS_WITHIN_STEP,
            Fault.POWER_LOSS_WITHIN_STEP,
            Fault.LONG_OUTAGE,
            Fault.LINK_FAILS,
            Fault.LINK_RETURNS,
            Fault.DELETED_OFFSET_FILE,
            Fault.LOST_STATE,
            Fault.STALE_MANIFEST,
            Fault.DAMAGED_MANIFEST));
  }

  private static void runSimulation(long seed, List<Fault> faults) throws IOException {
    var simulation = new RecoverySimulation(seed);
    try (simulation) {
      simulation.runFaults(faults, 20);
      simulation.runUntilRecovered();
    } catch (Exception | AssertionError e) {
      throw new AssertionError(
          "seed %s after %s: %s".formatted(seed, simulation.getInjectedFaults(), e), e);
    }
  }
}
