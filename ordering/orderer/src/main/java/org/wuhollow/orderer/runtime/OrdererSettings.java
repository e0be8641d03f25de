package org.wuhollow.orderer.runtime;

/**
 * Local resource limits. None affects the content of a block.
 *
 * @param laneWindowBytes how much of its own batches an orderer has in flight. Others store three
 *     times as much per lane, so the value must be equal on all orderers
 * @param blockCacheBytes recent blocks that are served from memory
 * @param segmentBytes the size of a payload log segment
 * @param retainedSegmentCount segments that are kept although enough peers have committed them
 * @param announcementTimeoutMs the least time from the start for which an orderer that the others
 *     cannot confirm waits for a peer that it does not know. It covers that peer's reconnection
 */
public record OrdererSettings(
    long laneWindowBytes,
    long blockCacheBytes,
    long segmentBytes,
    int retainedSegmentCount,
    long announcementTimeoutMs) {
  private static final long DEFAULT_ANNOUNCEMENT_TIMEOUT_MS = 2_000;

  public static final OrdererSettings DEFAULT =
      new OrdererSettings(8 << 20, 32 << 20, 64 << 20, 16);

  public OrdererSettings(
      long laneWindowBytes, long blockCacheBytes, long segmentBytes, int retainedSegmentCount) {
    this(
        laneWindowBytes,
        blockCacheBytes,
        segmentBytes,
        retainedSegmentCount,
        DEFAULT_ANNOUNCEMENT_TIMEOUT_MS);
  }

  public OrdererSettings withAnnouncementTimeoutMs(long newAnnouncementTimeoutMs) {
    return new OrdererSettings(
        laneWindowBytes,
        blockCacheBytes,
        segmentBytes,
        retainedSegmentCount,
        newAnnouncementTimeoutMs);
  }

  public OrdererSettings withSegmentBytes(long newSegmentBytes) {
    return new OrdererSettings(
        laneWindowBytes,
        blockCacheBytes,
        newSegmentBytes,
        retainedSegmentCount,
        announcementTimeoutMs);
  }

  public OrdererSettings withRetainedSegmentCount(int newRetainedSegmentCount) {
    return new OrdererSettings(
        laneWindowBytes,
        blockCacheBytes,
        segmentBytes,
        newRetainedSegmentCount,
        announcementTimeoutMs);
  }

  public OrdererSettings withBlockCacheBytes(long newBlockCacheBytes) {
    return new OrdererSettings(
        laneWindowBytes,
        newBlockCacheBytes,
        segmentBytes,
        retainedSegmentCount,
        announcementTimeoutMs);
  }
}
