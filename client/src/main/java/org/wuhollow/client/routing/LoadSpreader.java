package org.wuhollow.client.routing;

import java.util.Arrays;

/**
 * Chooses which of an organization's peers gets a request that any of them could serve. Each peer
 * keeps a share of the requests that reach it and passes the rest to the next. The share falls only
 * while the peer reports load, because every endorsing peer adds verifications at all peers.
 */
final class LoadSpreader {
  private static final int TARGET_LOAD_PERCENT = 15;
  private static final double MIN_STEP = 0.01;
  private static final double MAX_STEP = 0.05;

  /** With a fixed step per response, a client with one request a second would adapt in a minute. */
  private static final double STEP_PER_SECOND = 0.05;

  /** Applies while the first peer also gets all deltas. */
  private static final double MIN_FIRST_SHARE = 0.1;

  private final double[] shares;
  private final double[] credits;
  private final long[] reportTimesMs;

  LoadSpreader(int peerCount) {
    // The last peer relays blocks to the others, which is its part of the work if there are many.
    int usedCount = Math.max(1, peerCount > 3 ? peerCount - 1 : peerCount);
    shares = new double[usedCount];
    credits = new double[usedCount];
    reportTimesMs = new long[usedCount];
    Arrays.fill(shares, 1);
  }

  boolean isRelay(int index) {
    return index >= shares.length;
  }

  int selectIndex() {
    for (int index = 0; index < shares.length - 1; index++) {
      credits[index] += shares[index];
      if (credits[index] >= 1) {
        credits[index]--;
        return index;
      }
    }
    return shares.length - 1;
  }

  void recordLoad(int index, int loadPercent, boolean areDeltasPinned, long nowMs) {
    if (index >= 0 && index < shares.length) {
      double step =
          Math.clamp(STEP_PER_SECOND * (nowMs - reportTimesMs[index]) / 1000, MIN_STEP, MAX_STEP);
      reportTimesMs[index] = nowMs;
      double minShare =
          areDeltasPinned && index == 0 && shares.length > 2
              ? MIN_FIRST_SHARE
              : 1.0 / (shares.length - index);
      shares[index] =
          Math.clamp(
              shares[index] + (loadPercent > TARGET_LOAD_PERCENT ? -step : step), minShare, 1);
    }
  }
}
