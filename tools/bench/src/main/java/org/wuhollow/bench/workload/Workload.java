package org.wuhollow.bench.workload;

import java.util.List;
import java.util.Locale;
import java.util.SortedMap;
import org.wuhollow.bench.BenchException;

/** A validated workload file. docs/reference/benchmark.md describes each field. */
public record Workload(
    long seed,
    int keyCount,
    List<Phase> phases,
    Mix mix,
    Hot hot,
    double receiptZipf,
    double accountZipf,
    int accountCount,
    int customerCount,
    double organizationZipf,
    int clientCount,
    double crossBankFraction,
    double chainFraction,
    double raceFraction,
    double duplicateFraction,
    double referenceFraction,
    long preloadedReferenceCount,
    MemoBytes memoBytes,
    Reads reads) {
  public static final int MAX_KEY_COUNT = 1_000_000_000;
  static final double MAX_RATE = 10_000_000;
  static final double MAX_DURATION_S = 7 * 86_400;

  /** Rates are operations per second; the rate moves linearly from rate to endRate. */
  public record Phase(double durationS, double rate, double endRate, boolean isWarmup) {}

  /**
   * Relative weights. Each settlement adds an offer of the same weight.
   *
   * @param procedures the weight of each step of each procedure
   */
  public record Mix(
      double transfer,
      double settle,
      double split,
      double pledge,
      double release,
      SortedMap<Procedure, Double> procedures) {
    public double getTotalWeight() {
      return transfer + 2 * settle + split + pledge + release + sumProcedureWeights();
    }

    /** Returns the weight of all steps of {@code procedure} together. */
    public double getWeight(Procedure procedure) {
      return procedure.getStepCount() * procedures.getOrDefault(procedure, 0.0);
    }

    public double sumProcedureWeights() {
      return procedures.keySet().stream().mapToDouble(this::getWeight).sum();
    }
  }

  public record Hot(
      double fraction, int keyCount, double zipf, double readFraction, double shiftIntervalS) {}

  public record MemoBytes(int p50, int p99) {}

  public record Reads(double pointRate, double rangeRate, double accountFraction) {}

  /** Returns whether banks pay: by a loan, or through a correspondent account. */
  public boolean needsBankAccounts() {
    return crossBankFraction > 0 || mix.getWeight(Procedure.LOAN) > 0;
  }

  public double getDurationS() {
    return phases.stream().mapToDouble(Phase::durationS).sum();
  }

  /** Returns how much of the first elapsedS seconds lies in phases that are not warm-up. */
  public double getMeasuredDurationS(double elapsedS) {
    double measuredS = 0;
    double remainingS = elapsedS;
    for (Phase phase : phases) {
      measuredS += phase.isWarmup ? 0 : Math.clamp(remainingS, 0, phase.durationS);
      remainingS -= phase.durationS;
    }
    return measuredS;
  }

  public boolean isMeasuredAt(double elapsedS) {
    return getMeasuredDurationS(elapsedS + 0.001) > getMeasuredDurationS(elapsedS);
  }

  /** Multiplies every rate by rateScale, and every duration and interval by timeScale. */
  public Workload scale(double rateScale, double timeScale) {
    double peakRate = Math.max(reads.pointRate, reads.rangeRate);
    for (Phase phase : phases) {
      peakRate = Math.max(peakRate, Math.max(phase.rate, phase.endRate));
    }
    checkScale("--rate-scale", rateScale, peakRate, MAX_RATE, "operations a second");
    checkScale("--time-scale", timeScale, getDurationS(), MAX_DURATION_S, "seconds");
    List<Phase> scaledPhases =
        phases.stream()
            .map(
                phase ->
                    new Phase(
                        phase.durationS * timeScale,
                        phase.rate * rateScale,
                        phase.endRate * rateScale,
                        phase.isWarmup))
            .toList();
    return new Workload(
        seed,
        keyCount,
        scaledPhases,
        mix,
        new Hot(
            hot.fraction, hot.keyCount, hot.zipf, hot.readFraction, hot.shiftIntervalS * timeScale),
        receiptZipf,
        accountZipf,
        accountCount,
        customerCount,
        organizationZipf,
        clientCount,
        crossBankFraction,
        chainFraction,
        raceFraction,
        duplicateFraction,
        referenceFraction,
        preloadedReferenceCount,
        memoBytes,
        new Reads(reads.pointRate * rateScale, reads.rangeRate * rateScale, reads.accountFraction));
  }

  private static void checkScale(
      String option, double scale, double value, double maximum, String unit) {
    if (!(scale > 0 && scale * value <= maximum)) {
      throw new BenchException(
          String.format(
              Locale.ROOT,
              "%s is %s; use a positive factor that gives at most %.0f %s",
              option,
              scale,
              maximum,
              unit));
    }
  }
}
