package org.wuhollow.peer.recovery;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalDouble;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.node.FailureText;

/** The current phase of a recovery and an estimate of its remaining time, for the status. */
public final class RecoveryProgress {
  private static final Logger LOG = LoggerFactory.getLogger(RecoveryProgress.class);

  /** What the peer is doing. */
  enum Phase {
    NONE,
    OPENING_LEDGER,
    FETCHING_INITIAL_STATE,
    REPLAYING,
    HASHING_SNAPSHOT,
    FETCHING_SNAPSHOT,
    INSTALLING_SNAPSHOT,
    FETCHING_REFERENCES,
    BACKFILLING,
    REPAIRING;

    @Override
    public String toString() {
      return name().toLowerCase(Locale.ROOT);
    }
  }

  private Phase phase = Phase.NONE;
  private long startNanos;
  private double startFraction;
  private double fraction;
  private double laterPhaseSeconds;
  private String failure = "";
  private String loggedFailure = "";

  /** Returns the values for {@code /status}. */
  public synchronized Map<String, Object> describe() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("phase", phase.toString());
    if (phase != Phase.NONE) {
      values.put("phase_percent", (int) (100 * fraction));
      estimatePhaseSeconds()
          .ifPresent(seconds -> values.put("remaining_s", Math.round(seconds + laterPhaseSeconds)));
    }
    if (!failure.isEmpty()) {
      values.put("recovery_failure", failure);
    }
    return values;
  }

  /** Returns whether the last attempt of a step has failed. */
  public synchronized boolean isBlocked() {
    return !failure.isEmpty();
  }

  synchronized void recordFailure(Exception cause) {
    failure = FailureText.describeWithRemedy(cause);
    if (!failure.equals(loggedFailure)) {
      LOG.warn("Recovery step failed and is retried: {}", failure);
      loggedFailure = failure;
    }
  }

  synchronized void clearFailure() {
    failure = "";
  }

  /** Returns the time for which the current phase has run. */
  synchronized Duration getPhaseDuration() {
    return Duration.ofNanos(System.nanoTime() - startNanos);
  }

  synchronized OptionalDouble estimatePhaseSeconds() {
    double doneFraction = fraction - startFraction;
    return doneFraction <= 0
        ? OptionalDouble.empty()
        : OptionalDouble.of((System.nanoTime() - startNanos) / 1e9 * (1 - fraction) / doneFraction);
  }

  void setPhase(Phase newPhase) {
    update(newPhase, 0, 0);
  }

  synchronized void update(Phase newPhase, double newFraction, double newLaterPhaseSeconds) {
    fraction = Math.clamp(newFraction, 0, 1);
    laterPhaseSeconds = newLaterPhaseSeconds;
    if (newPhase != phase) {
      if (phase != Phase.NONE) {
        LOG.info("Recovery phase {} took {} ms", phase, getPhaseDuration().toMillis());
      }
      phase = newPhase;
      startNanos = System.nanoTime();
      startFraction = fraction;
    }
  }
}
