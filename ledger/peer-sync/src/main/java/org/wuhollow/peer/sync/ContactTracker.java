package org.wuhollow.peer.sync;

import java.util.function.LongSupplier;

/**
 * Decides whether a peer has heard enough of other nodes to call itself current. It needs no
 * orderer, so peers keep answering during an ordering outage. Confined to the scheduler, except for
 * {@link #isCutOff}.
 */
final class ContactTracker {
  /** After this long without contact, the peer asks more nodes than usual. */
  private static final long SEARCH_DELAY_MS = 5_000;

  /**
   * While its delegate is ready, a peer waits for its next regular probe, and asks the orderers
   * last, since each would otherwise have a connection to every idle peer.
   */
  private static final long DELEGATED_PEER_SEARCH_DELAY_MS = 11_000;

  private static final long DELEGATED_ORDERER_SEARCH_DELAY_MS = 15_000;

  static final long CONTACT_TIMEOUT_MS = 20_000;

  private final LocalPeer peer;
  private final LongSupplier clockMs;
  private long lastContactMs;
  private int pendingStartRequestCount;

  /** The known height at the end of the start's requests, or of the last isolation. */
  private long requiredHeight;

  private volatile boolean isCutOff;

  ContactTracker(LocalPeer peer, LongSupplier clockMs, int startRequestCount) {
    this.peer = peer;
    this.clockMs = clockMs;
    pendingStartRequestCount = startRequestCount;
    lastContactMs = clockMs.getAsLong();
  }

  void recordEndOfStartRequest() {
    pendingStartRequestCount--;
    requiredHeight = peer.getKnownHeight();
  }

  void recordContact() {
    lastContactMs = clockMs.getAsLong();
  }

  boolean shouldSearchPeers(boolean isDelegated) {
    return getSilenceMs() > (isDelegated ? DELEGATED_PEER_SEARCH_DELAY_MS : SEARCH_DELAY_MS);
  }

  boolean shouldSearchOrderers(boolean isDelegated) {
    return getSilenceMs() > (isDelegated ? DELEGATED_ORDERER_SEARCH_DELAY_MS : SEARCH_DELAY_MS);
  }

  boolean isCutOff() {
    return isCutOff;
  }

  /** Returns whether a peer at {@code committedHeight} may be ready. */
  boolean updateProgress(long committedHeight) {
    // The known height falls if its signers are retired.
    requiredHeight = Math.min(isCutOff ? Long.MAX_VALUE : requiredHeight, peer.getKnownHeight());
    isCutOff = getSilenceMs() > CONTACT_TIMEOUT_MS;
    return !isCutOff && pendingStartRequestCount == 0 && committedHeight >= requiredHeight;
  }

  private long getSilenceMs() {
    return clockMs.getAsLong() - Math.max(lastContactMs, peer.getLastBlockTimeMs());
  }
}
