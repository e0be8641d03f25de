package org.wuhollow.client.routing;

import java.util.random.RandomGenerator;

/**
 * Decides when a client opens a connection that no request waits for. All clients see a peer's load
 * at the same moment, and a thousand handshakes at once would occupy the next peer for seconds. A
 * chance per request spreads them further the more clients share the load.
 */
final class HandshakePacer {
  private static final int MEAN_REQUESTS_PER_HANDSHAKE = 8;
  private static final long MIN_STANDBY_INTERVAL_MS = 1_500;

  private final RandomGenerator random;
  private long standbyTimeMs;

  /** A client that lives for one call opens no standby connection. */
  HandshakePacer(RandomGenerator random, long nowMs) {
    this.random = random;
    this.standbyTimeMs = nowMs + MIN_STANDBY_INTERVAL_MS;
  }

  /** Call this for each request that would have used the missing connection. */
  boolean tryStartHandshake() {
    return random.nextInt(MEAN_REQUESTS_PER_HANDSHAKE) == 0;
  }

  /** Call this for each request that has no connected peer to be hedged to. */
  boolean tryStartStandbyHandshake(long nowMs) {
    if (nowMs < standbyTimeMs || !tryStartHandshake()) {
      return false;
    }
    standbyTimeMs = nowMs + MIN_STANDBY_INTERVAL_MS;
    return true;
  }
}
