package org.wuhollow.client.internal.routing;

import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Ordered spillover: selects the first node whose breaker is closed and whose score is near the
 * best. All clients use the same order, so few nodes serve them until those are slow.
 */
final class NodeSelector<N extends Node> {
  /** The predicted wait at which a peer refuses requests. */
  static final long FULL_QUEUE_MS = 500;

  // All clients see a change at the same moment. A chance per request spreads their handshakes.
  private static final int MEAN_REQUESTS_PER_PROBE = 8;

  private final List<N> nodes;
  private final long toleranceMs;
  private final RandomGenerator random;

  /** A node is slow if its score exceeds the best by {@code toleranceMs}. */
  NodeSelector(List<N> nodes, long toleranceMs, RandomGenerator random) {
    this.nodes = nodes;
    this.toleranceMs = toleranceMs;
    this.random = random;
  }

  List<N> getNodes() {
    return nodes;
  }

  long getToleranceMs() {
    return toleranceMs;
  }

  /**
   * Searches from {@code startIndex}, modulo the node count. A request spills over only to a node
   * with a sample, so that it waits for no handshake.
   *
   * @return null if every node is excluded or has an open breaker
   */
  @Nullable N selectNode(int startIndex, Affinity affinity, Collection<N> excludedNodes) {
    long maxLatencyMs =
        getMaxNormalLatencyMs()
            + (affinity == Affinity.PINNED || affinity == Affinity.DEBIT
                ? FULL_QUEUE_MS + findMinimum(Node::getLatencyMs, excludedNodes)
                : 0);
    long maxCostMs = findMinimum(Node::getCostMs, excludedNodes) + toleranceMs;
    N fallback = null;
    double shareSum = 0;
    for (int offset = 0; offset < nodes.size(); offset++) {
      N node = nodes.get(Math.floorMod((long) startIndex + offset, nodes.size()));
      if (!isCandidate(node, excludedNodes) || (fallback != null && !node.score.hasSample())) {
        continue;
      }
      boolean isSlow = node.getLatencyMs() > maxLatencyMs && node.getCostMs() > maxCostMs;
      if (!isSlow && (affinity != Affinity.NONE || random.nextDouble() < node.getShare())) {
        return node;
      }
      // What no node keeps is divided by share, or the last node would get all of it.
      shareSum += isSlow ? 0 : node.getShare();
      if (fallback == null || (!isSlow && random.nextDouble() * shareSum <= node.getShare())) {
        fallback = node;
      }
    }
    return fallback;
  }

  /** Returns the lowest {@code metric} of a candidate that is in use, or 0 if there is none. */
  long findMinimum(ToLongFunction<Node> metric, Collection<N> excludedNodes) {
    long bestMs = Long.MAX_VALUE;
    for (N node : nodes) {
      long latencyMs = node.getLatencyMs();
      if (isCandidate(node, excludedNodes) && (node.score.hasSample() || latencyMs > toleranceMs)) {
        bestMs = Math.min(bestMs, metric.applyAsLong(node));
      }
    }
    return bestMs == Long.MAX_VALUE ? 0 : bestMs;
  }

  /**
   * Returns a node to probe now, or null: one that precedes {@code selectedNode}, or a later one
   * that could relieve it.
   */
  @Nullable N selectProbe(N selectedNode) {
    long maxNormalMs = getMaxNormalLatencyMs();
    // Open requests show a queue before the latency does, and a handshake takes four round trips.
    boolean isBusy = selectedNode.getCostMs() > maxNormalMs;
    if (!isBusy && random.nextInt(MEAN_REQUESTS_PER_PROBE) != 0) {
      return null;
    }
    boolean isSlow = selectedNode.getLatencyMs() > maxNormalMs;
    int selectedIndex = nodes.indexOf(selectedNode);
    for (int index = 0; index < nodes.size(); index++) {
      N node = nodes.get(index);
      boolean isNextToConnect = index == selectedIndex + 1 && selectedNode.getShare() < 1;
      boolean isUnfit = node.breaker.isOpen() || node.getLatencyMs() > maxNormalMs;
      boolean needsProbe =
          isUnfit
              ? index < selectedIndex || isSlow || node.isProbeCheap()
              : !node.score.hasSample() && (isBusy || isNextToConnect);
      if (index != selectedIndex && needsProbe && node.tryStartProbe()) {
        return node;
      }
    }
    return null;
  }

  /** The bound keeps a node that was slow from the start from counting as normal. */
  private long getMaxNormalLatencyMs() {
    long baseMs = toleranceMs;
    for (N node : nodes) {
      baseMs = Math.min(baseMs, node.score.getMinLatencyMs());
    }
    return baseMs + toleranceMs;
  }

  private boolean isCandidate(N node, Collection<N> excludedNodes) {
    return !node.breaker.isOpen() && !excludedNodes.contains(node);
  }
}
