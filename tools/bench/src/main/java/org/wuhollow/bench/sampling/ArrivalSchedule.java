package org.wuhollow.bench.sampling;

import java.util.List;
import java.util.random.RandomGenerator;
import org.wuhollow.bench.workload.Workload.Phase;

/** Poisson arrivals whose rate is linear within each phase. It never reads a clock. */
public final class ArrivalSchedule {
  /** The arrival time after the last phase. */
  public static final long END = Long.MAX_VALUE;

  private final List<Phase> phases;
  private final RandomGenerator random;
  private int phaseIndex;
  private double phaseStartS;

  /** The integral of the rate from the start of the phase to the current arrival. */
  private double expectedCount;

  private long arrivalNanos;
  private double rate;

  public ArrivalSchedule(List<Phase> phases, RandomGenerator random) {
    this.phases = phases;
    this.random = random;
    advanceArrival();
  }

  /** Returns the time of the current arrival since the start of the run, or {@link #END}. */
  public long getArrivalNanos() {
    return arrivalNanos;
  }

  /** Returns the arrivals per second at the current arrival. */
  public double getRate() {
    return rate;
  }

  public boolean isWarmup() {
    return phaseIndex < phases.size() && phases.get(phaseIndex).isWarmup();
  }

  public void advanceArrival() {
    expectedCount += random.nextExponential();
    for (; phaseIndex < phases.size(); phaseIndex++) {
      Phase phase = phases.get(phaseIndex);
      double phaseCount = (phase.rate() + phase.endRate()) / 2 * phase.durationS();
      if (expectedCount < phaseCount) {
        double slope = (phase.endRate() - phase.rate()) / phase.durationS();
        rate = Math.sqrt(Math.max(0, phase.rate() * phase.rate() + 2 * slope * expectedCount));
        arrivalNanos = (long) ((phaseStartS + 2 * expectedCount / (phase.rate() + rate)) * 1e9);
        return;
      }
      expectedCount -= phaseCount;
      phaseStartS += phase.durationS();
    }
    arrivalNanos = END;
  }
}
