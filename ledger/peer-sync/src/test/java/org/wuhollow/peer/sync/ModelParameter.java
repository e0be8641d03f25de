package org.wuhollow.peer.sync;

/** The design choices that a {@link DeliverySimulation} can vary. A switch is 0 or 1. */
enum ModelParameter {
  EARLY_RESULTS(1, 0),
  /** At 0, each organization divides an equal share of the root rate among its own signers. */
  SHARED_WINDOW(1, 0),
  /** A peer's window is proportional to its request rate to the power of minus this. */
  TRAFFIC_EXPONENT(0, 0),
  ROOT_WINDOW_FACTOR(1, 1),
  /** Above 1 if roots evict each other from the verifier's cache. */
  VERIFICATIONS_PER_ROOT(1, 1.15),
  /** The weight of the latest 250 ms in the utilization that a peer reports. */
  UTILIZATION_WEIGHT(0.125, 1),
  /** Clients count a peer's backlog as utilization. */
  BACKLOG_SPILLOVER(1, 0),
  WATCH_HEDGE_DELAY_MS(400, 500),
  /** For how long a client uses the utilization in a peer's last response. */
  UTILIZATION_LIFETIME_MS(5_000, 1e9),
  RELAY_SHEDDING(1, 0),
  BUNDLING_WINDOW_MS(81, 120),
  MIN_STRAGGLER_WAIT_MS(100, 100),
  MAX_STRAGGLER_WAIT_MS(500, 500),
  /** Adds the CPU time and the bytes of journal/cost-of-confidentiality.md. */
  CONFIDENTIAL(0, 0),
  /** What a restart in a {@link DeliveryForecast} costs beyond warm validation. */
  COLD_START_MS(11_500, 14_000),
  /** Enables the first feedback loop: each further endorser adds roots. */
  ROOT_LOOP(0, 0),
  /** Enables the second feedback loop: a peer takes its own lag for that of its source. */
  SOURCE_LOOP(0, 0);

  final double defaultValue;

  /** The value in the runs on separate machines to which the model is fitted. */
  final double baselineValue;

  ModelParameter(double defaultValue, double baselineValue) {
    this.defaultValue = defaultValue;
    this.baselineValue = baselineValue;
  }
}
