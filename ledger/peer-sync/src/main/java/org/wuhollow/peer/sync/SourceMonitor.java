package org.wuhollow.peer.sync;

import static org.wuhollow.peer.sync.SourceSelector.BACKLOG_MARGIN_MS;

import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.sync.SourceSelector.Reason;
import org.wuhollow.protocol.HeadRequest;

/**
 * Feeds a {@link SourceSelector} with the heads of the peer's neighbors, and applies its choice.
 * Confined to the scheduler.
 */
final class SourceMonitor implements AutoCloseable {
  /** Between checks that no stall depends on, and between all checks of an idle peer. */
  static final long SLOW_INTERVAL_MS = 2_000;

  private static final long INTERVAL_MS = 100;

  /** Between polls while blocks flow, or while this peer's own validation is the limit. */
  private static final long QUIET_INTERVAL_MS = 500;

  private static final long IDLE_THRESHOLD_MS = 5_000;

  /** The first polls of a stall take half the interval: failures on one path add their delays. */
  private static final int FAST_POLL_COUNT = 12;

  /** Less than a neighbor's lead at a change, so that a peer does not return to a slow source. */
  private static final int MAX_LEVEL_GAP_BLOCKS = 2;

  private static final int FALLBACK_POLL_COUNT = 4;

  /** Learns why the peer left {@code sourceId}. */
  @FunctionalInterface
  interface ChangeListener {
    void onChange(int sourceId, Reason reason, String description);
  }

  private final int peerId;
  private final LocalPeer peer;
  private final DeliveryClient client;
  private final SyncScheduler scheduler;
  private final ChangeListener listener;
  private final HeadPoller poller;
  private final SourceProber prober;

  private volatile Sources sources;
  private SourceSelector selector;
  private long configurationNumber;
  private long streamNumber;
  private boolean isPolling;
  private long polledHeight;
  private long polledKnownHeight;
  private long polledWaitedMs;
  private int stalledPollCount;
  private int unansweredPollCount;
  private int preferredIndex;
  private long lastSuspicionMs;
  private long lastNeighborPollMs;

  SourceMonitor(
      int peerId,
      LocalPeer peer,
      DeliveryClient client,
      SyncScheduler scheduler,
      ChangeListener listener) {
    this.peerId = peerId;
    this.peer = peer;
    this.client = client;
    this.scheduler = scheduler;
    this.listener = listener;
    // A neighbor is asked so often that its false claim would displace every source in turn.
    poller = new HeadPoller(peer, client, scheduler, () -> {});
    prober =
        new SourceProber(
            peer,
            client,
            scheduler,
            nodeId -> changeSource(Reason.LAGGING, nodeId, "sends the next block faster"));
    lastSuspicionMs = scheduler.getTimeMs();
    lastNeighborPollMs = lastSuspicionMs - QUIET_INTERVAL_MS;
    setConfiguration(client.getReachableConfiguration(peer.getConfiguration()));
  }

  void start() {
    openStream(0);
    scheduler.schedule(0, this::pollPreferredSource);
  }

  /** For the time after the scheduler has stopped. */
  @Override
  public void close() {
    prober.close();
  }

  /** Returns the number of peers between this one and its orderer. Thread-safe. */
  int getTreeDepth() {
    return sources.depth();
  }

  boolean isIdle() {
    return scheduler.getTimeMs() - peer.getLastBlockTimeMs() > IDLE_THRESHOLD_MS
        && peer.getKnownHeight() <= peer.getReceivedHeight();
  }

  /** Records that {@code nodeId} has shown a final header. */
  void recordHead(int nodeId, HeadPoller.Head head) {
    compareSource();
    long nextHeight = peer.getReceivedHeight() + 1;
    // A node that has pruned the next block would refuse the stream, and reset the others' leads.
    boolean hasPruned = head.response().getFirstHeight() > nextHeight;
    long height = hasPruned ? 0 : head.height();
    selector.recordHead(nodeId, height);
    selector.recordBacklog(nodeId, Integer.toUnsignedLong(head.response().getPeakBacklogAgeMs()));
    if (hasPruned && head.height() >= nextHeight && stalledPollCount > 0) {
      suspectSource("node " + nodeId + " is ahead of it, and has pruned the next block");
    }
    if (stalledPollCount > 0 && height > peer.getReceivedHeight()) {
      scheduler.schedule(SourceSelector.MIN_THRESHOLD_MS, this::compareSource);
    }
    resumePolling();
  }

  /**
   * A head of a later configuration cannot be verified, but the source may be withholding the
   * update. Trying another source while none delivers is harmless even if the claim is false.
   */
  void suspectSource() {
    suspectSource("another node reports a later configuration");
  }

  private void suspectSource(String description) {
    long nowMs = scheduler.getTimeMs();
    if (nowMs - Math.max(peer.getLastBlockTimeMs(), lastSuspicionMs) > SLOW_INTERVAL_MS) {
      lastSuspicionMs = nowMs;
      if (prober.isProbeNeeded()) {
        prober.probeNextNode(
            sources.rankedIds().stream().filter(id -> id != selector.getSourceId()).toList());
      } else {
        abandonSource(Reason.LAGGING, description);
      }
    }
  }

  private void setConfiguration(NetworkConfiguration configuration) {
    configurationNumber = configuration.getNumber();
    prober.close();
    sources = Sources.forPeer(peerId, configuration.getOrderers(), configuration.getPeers());
    selector =
        new SourceSelector(
            sources,
            scheduler::getTimeMs,
            peer::getReceivedHeight,
            peer::getWaitedMs,
            client::findRoundTripMs);
  }

  private void updateConfiguration() {
    NetworkConfiguration latest = client.getReachableConfiguration(peer.getConfiguration());
    if (latest.getNumber() != configurationNumber) {
      int sourceId = selector.getSourceId();
      setConfiguration(latest);
      if (selector.getSourceId() != sourceId) {
        listener.onChange(sourceId, Reason.PREFERRED, "the configuration has changed");
        openStream(0);
      }
    }
  }

  private void resumePolling() {
    if (!isPolling && !isIdle()) {
      isPolling = true;
      boolean isNewStall = stalledPollCount > 0 && stalledPollCount < FAST_POLL_COUNT;
      scheduler.schedule(
          isNewStall ? INTERVAL_MS / 2 : INTERVAL_MS,
          () -> {
            isPolling = false;
            pollNeighbor();
          });
    }
  }

  /**
   * Asks one more neighbor for each interval of a stall, so that the children of a failed node
   * reach its parent before their own children take the spare streams there.
   */
  private void pollNeighbor() {
    updateConfiguration();
    compareSource();
    long height = peer.getReceivedHeight();
    boolean isWaiting = peer.getWaitedMs() - polledWaitedMs >= INTERVAL_MS / 2;
    boolean isStalled = isWaiting && (height == polledHeight || height < polledKnownHeight);
    polledWaitedMs = peer.getWaitedMs();
    stalledPollCount = isStalled && !isIdle() ? stalledPollCount + 1 : 0;
    polledHeight = height;
    polledKnownHeight = peer.getKnownHeight();
    long nowMs = scheduler.getTimeMs();
    boolean isQuiet =
        !isStalled && (!isWaiting || nowMs - peer.getLastBlockTimeMs() < INTERVAL_MS / 2);
    if (!isQuiet || nowMs - lastNeighborPollMs >= QUIET_INTERVAL_MS) {
      lastNeighborPollMs = nowMs;
      sources.listNeighborIds().stream()
          .filter(nodeId -> nodeId != selector.getSourceId())
          .limit(stalledPollCount + 1L)
          .forEach(this::requestHead);
    }
    unansweredPollCount = isStalled ? unansweredPollCount + 1 : 0;
    // A neighbor that answers may be stalled too, and one that is ahead may have no spare stream.
    if ((height < polledKnownHeight ? stalledPollCount : unansweredPollCount)
        >= FALLBACK_POLL_COUNT) {
      sources.fallbackIds().forEach(this::requestHead);
    }
    resumePolling();
  }

  private void pollPreferredSource() {
    if (!isPolling) {
      pollNeighbor();
    }
    List<Integer> preferredIds = sources.listPreferredIds(selector.getSourceId());
    if (!preferredIds.isEmpty()) {
      requestHead(preferredIds.get(preferredIndex++ % preferredIds.size()));
    }
    if (!sources.ordererIds().contains(selector.getSourceId()) && !isIdle()) {
      requestHead(selector.getSourceId());
    }
    scheduler.schedule(SLOW_INTERVAL_MS, this::pollPreferredSource);
  }

  private void requestHead(int nodeId) {
    long levelHeight = peer.getReceivedHeight() - MAX_LEVEL_GAP_BLOCKS;
    poller.requestHead(
        nodeId,
        HeadRequest.newBuilder().setNeedsReceivedHead(true),
        head -> {
          unansweredPollCount = 0;
          recordHead(nodeId, head);
          if (head.height() >= levelHeight
              && head.response().getSourceId() != peerId
              && head.response().getIsCurrent()
              && head.response().getFirstHeight() <= peer.getReceivedHeight() + 1
              && !selector.isInBackoff(nodeId)
              && !selector.isCatchingUp()
              && !prober.isProbeNeeded()
              && isPreferred(nodeId)) {
            changeSource(Reason.PREFERRED, nodeId, "is preferred and current");
          }
        });
  }

  /**
   * Relaying takes CPU time from validation, so a peer leaves a parent that lags for its standby.
   */
  private boolean isPreferred(int nodeId) {
    int sourceId = selector.getSourceId();
    long parentBacklogMs = selector.getBacklogMs(sources.getParentId());
    long standbyBacklogMs = sources.standbyId().map(selector::getBacklogMs).orElse(0L);
    if (sources.isStandby(sourceId)) {
      return nodeId == sources.getParentId()
          && (isIdle() || parentBacklogMs <= standbyBacklogMs + BACKLOG_MARGIN_MS / 2);
    }
    if (sourceId == sources.getParentId()) {
      return sources.isStandby(nodeId)
          && !isIdle()
          && parentBacklogMs > 2 * standbyBacklogMs + BACKLOG_MARGIN_MS;
    }
    return sources.listPreferredIds(sourceId).contains(nodeId);
  }

  private void compareSource() {
    List<Integer> leadingIds = selector.listLeadingNodes();
    if (prober.isProbeNeeded()) {
      prober.probeNextNode(leadingIds);
    } else if (!leadingIds.isEmpty()) {
      changeSource(Reason.LAGGING, leadingIds.getFirst(), "is ahead of it");
    }
  }

  private void changeSource(Reason reason, int nodeId, String description) {
    listener.onChange(selector.getSourceId(), reason, "node " + nodeId + " " + description);
    selector.changeSource(reason, nodeId);
    openStream(0);
  }

  private void abandonSource(Reason reason, String description) {
    listener.onChange(selector.getSourceId(), reason, description);
    selector.changeSource(reason);
    // The first alternatives are tried at once; an outage is retried at a low rate.
    boolean isOutage =
        selector.countNodesInBackoff() > 2 || selector.isInBackoff(selector.getSourceId());
    openStream(isOutage ? INTERVAL_MS : 0);
  }

  private void openStream(long delayMs) {
    long number = ++streamNumber;
    prober.close();
    preferredIndex = 0;
    scheduleForStream(
        number,
        delayMs,
        () ->
            peer.streamFrom(
                selector.getSourceId(),
                (reason, description) ->
                    scheduleForStream(number, 0, () -> abandonSource(reason, description))));
  }

  private void scheduleForStream(long number, long delayMs, Runnable task) {
    scheduler.schedule(
        delayMs,
        () -> {
          if (streamNumber == number) {
            task.run();
          }
        });
  }
}
