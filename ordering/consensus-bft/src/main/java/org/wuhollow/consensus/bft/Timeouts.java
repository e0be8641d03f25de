package org.wuhollow.consensus.bft;

/**
 * The protocol's timing. Safety depends on none of it. Durations are counted in ticks that actually
 * ran, so a replica that was paused does not blame the others for its pause.
 */
final class Timeouts {
  static final long TICK_MS = 100;

  /** Also the interval of retransmissions. */
  static final long HEARTBEAT_INTERVAL_MS = 200;

  /** An orderer that sends no heartbeat for this long is presumed down, before backoff. */
  static final long SILENCE_TIMEOUT_MS = 600;

  /** The time for a view to start, and for pending work to be decided, before backoff. */
  static final long PROGRESS_TIMEOUT_MS = 1_000;

  /** Forwarded work gets twice its expected time, between this and {@link #PROGRESS_TIMEOUT_MS}. */
  static final long MIN_FORWARDING_TIMEOUT_MS = 450;

  static final int MAX_BACKOFF_FACTOR = 4;

  /**
   * The silence timeout of a cold replica. Class loading stalls a leader that restarted with it.
   */
  static final long COLD_SILENCE_TIMEOUT_MS = 1_500;

  /** Beyond that factor, each view that times out without a decision doubles it this often. */
  static final int MAX_DOUBLING_COUNT = 4;

  /** A view that gives no cause for suspicion for this long resets the backoff. */
  static final long STABLE_VIEW_MS = 10_000;

  /** Decisions are sent to a subscriber for this long after its last request. */
  static final long SUBSCRIPTION_MS = 10_000;

  private Timeouts() {}
}
