package org.wuhollow.peer.sync;

import static java.util.Comparator.comparingLong;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.Block;

/**
 * Tells a source that trickles a block from a slow link of this peer, without discarding the bytes
 * that have arrived. A <i>probe</i> requests the same blocks from another node while the source's
 * stream continues. It wins if it overtakes that stream, or has a much higher rate. A slow link
 * gives both streams a similar share, so the probe loses. Confined to the scheduler.
 */
final class SourceProber implements AutoCloseable {
  private static final long COMPARISON_INTERVAL_MS = 500;
  private static final int MAX_COMPARISON_COUNT = 6;

  /** Above the ratio at which two connections share one link. */
  private static final int MIN_RATE_RATIO = 4;

  private static final long MIN_DELAY_MS = 125;

  /** A probe takes half of a slow link, so probes then cost about 6% of it. */
  private static final long MAX_DELAY_MS = 4_000;

  private static final long SLOW_LINK_MEMORY_MS = 10_000;

  /** Bounds the signatures that a node can make a probe verify. */
  private static final int MAX_PROBE_BLOCKS = 16;

  private final LocalPeer peer;
  private final DeliveryClient client;
  private final SyncScheduler scheduler;
  private final IntConsumer onFasterNode;
  private final Map<Integer, Long> probeTimeMsByNodeId = new HashMap<>();
  private @Nullable Probe probe;
  private long delayMs;
  private long nextProbeTimeMs;
  private long slowLinkEndMs = Long.MIN_VALUE;

  SourceProber(
      LocalPeer peer, DeliveryClient client, SyncScheduler scheduler, IntConsumer onFasterNode) {
    this.peer = peer;
    this.client = client;
    this.scheduler = scheduler;
    this.onFasterNode = onFasterNode;
    nextProbeTimeMs = scheduler.getTimeMs();
  }

  /**
   * Returns whether a change of the source could discard bytes that took long: a block has arrived
   * in part, or a recent probe has found the link full, so that more bytes are on their way.
   */
  boolean isProbeNeeded() {
    return peer.getPartialBytes() > 0 || scheduler.getTimeMs() < slowLinkEndMs;
  }

  /**
   * Probes the least recently probed of {@code nodeIds}, the first one in a tie, so that nodes that
   * trickle together cannot hold this peer. Does nothing during a probe and the delay after it.
   */
  void probeNextNode(List<Integer> nodeIds) {
    long nowMs = scheduler.getTimeMs();
    if (probe != null || nowMs < nextProbeTimeMs) {
      return;
    }
    if (nowMs - nextProbeTimeMs > SourceSelector.MAX_BACKOFF_MS) {
      delayMs = 0;
      probeTimeMsByNodeId.clear();
    }
    nodeIds.stream()
        .min(comparingLong(nodeId -> probeTimeMsByNodeId.getOrDefault(nodeId, Long.MIN_VALUE)))
        .ifPresent(
            nodeId -> {
              probeTimeMsByNodeId.put(nodeId, nowMs);
              probe = new Probe(nodeId);
            });
  }

  /** Ends the running probe without a result. */
  @Override
  public void close() {
    if (probe != null) {
      probe.stream.close();
      probe = null;
    }
  }

  private final class Probe implements DeliveryClient.BlockObserver {
    private final int nodeId;
    private final long startSourceBytes = peer.getStreamedBytes();
    private final DeliveryClient.BlockStream stream;
    private int blockCount;
    private int comparisonCount;

    Probe(int nodeId) {
      this.nodeId = nodeId;
      stream = client.openStream(nodeId, peer.getReceivedHeight() + 1, this);
      stream.requestBlocks(1);
      long connectMs =
          SourceSelector.CONNECT_ROUND_TRIP_COUNT * client.findRoundTripMs(nodeId).orElse(0);
      scheduleStep(
          COMPARISON_INTERVAL_MS, () -> awaitFirstBytes(Math.min(connectMs, MAX_DELAY_MS)));
    }

    /** On a long link, the first bytes can take longer than one interval. */
    private void awaitFirstBytes(long connectMs) {
      long remainingMs = connectMs - COMPARISON_INTERVAL_MS;
      if (remainingMs > 0 && stream.getReceivedBytes() == 0) {
        scheduleStep(COMPARISON_INTERVAL_MS, () -> awaitFirstBytes(remainingMs));
      } else {
        compareRates();
      }
    }

    @Override
    public void onBlock(Block block) {
      scheduleStep(
          0,
          () -> {
            if (peer.isNextBlock(block)) {
              finishProbe(true);
            } else if (++blockCount < MAX_PROBE_BLOCKS) {
              stream.requestBlocks(1);
            }
          });
    }

    @Override
    public void onEnd(String reason) {
      scheduleStep(0, () -> finishProbe(false));
    }

    private void scheduleStep(long stepDelayMs, Runnable step) {
      scheduler.schedule(
          stepDelayMs,
          () -> {
            if (equals(probe)) {
              step.run();
            }
          });
    }

    private void compareRates() {
      long probeBytes = stream.getReceivedBytes();
      if (probeBytes <= MIN_RATE_RATIO * (peer.getStreamedBytes() - startSourceBytes)) {
        if (probeBytes > 0) {
          slowLinkEndMs = scheduler.getTimeMs() + SLOW_LINK_MEMORY_MS;
        }
        finishProbe(false);
      } else if (MIN_RATE_RATIO * probeBytes >= peer.getPartialBytes()
          || ++comparisonCount == MAX_COMPARISON_COUNT) {
        finishProbe(true);
      } else {
        // A lost packet can silence the source briefly, which must not discard a large part.
        scheduleStep(COMPARISON_INTERVAL_MS, this::compareRates);
      }
    }

    private void finishProbe(boolean hasWon) {
      close();
      delayMs = hasWon ? 0 : Math.clamp(2 * delayMs, MIN_DELAY_MS, MAX_DELAY_MS);
      nextProbeTimeMs = scheduler.getTimeMs() + delayMs;
      if (hasWon) {
        onFasterNode.accept(nodeId);
      }
    }
  }
}
