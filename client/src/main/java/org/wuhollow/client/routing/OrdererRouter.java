package org.wuhollow.client.routing;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.connection.Connector;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Chooses orderers: those at the client's site first, rotated per organization to spread the load.
 * An orderer can accept a bundle and then drop or delay it, so only commits count in its favor.
 */
public final class OrdererRouter {
  /** Above this commit latency, an orderer is compared with the others. */
  private static final long SLOW_COMMIT_MS = 500;

  private static final long COMPARISON_INTERVAL_MS = 2_000;

  private final EventLoop loop;
  private final Connector connector;
  private List<Orderer> orderers = List.of();
  private long comparisonTimeMs;
  private int comparisonCount;

  OrdererRouter(EventLoop loop, Connector connector) {
    this.loop = loop;
    this.connector = connector;
  }

  /** Returns all orderers, in order of preference. */
  public List<Orderer> getOrderers() {
    return orderers;
  }

  /** Chooses for a new bundle. Now and then that is a trial of another orderer. */
  public Orderer selectOrderer() {
    for (Orderer orderer : orderers) {
      if (orderer.getHealth().tryStartProbe(loop.getTimeMs())) {
        return orderer;
      }
      if (!orderer.getHealth().isSuspended()) {
        return isComparisonDue(orderer) ? selectForComparison(orderer) : orderer;
      }
    }
    return selectLeastRecentlyFailed(orderers);
  }

  /** Returns an orderer other than {@code previous}, unless the network has only that one. */
  public Orderer selectAlternative(Orderer previous) {
    List<Orderer> others = orderers.stream().filter(orderer -> orderer != previous).toList();
    Orderer healthyOrderer = findFirstHealthy(others);
    if (healthyOrderer != null) {
      return healthyOrderer;
    }
    return selectLeastRecentlyFailed(others.isEmpty() ? orderers : others);
  }

  /**
   * Records the commit of a bundle whose last copy went to {@code orderer} at {@code sendTimeMs}.
   */
  public void recordCommit(Orderer orderer, long sendTimeMs) {
    long latencyMs = loop.getTimeMs() - sendTimeMs;
    Orderer current = findFirstHealthy(orderers);
    long currentLatencyMs = current == null ? 0 : current.getCommitLatency().getSmoothedMs();
    boolean isCompetitive =
        current == null || latencyMs <= Math.max(SLOW_COMMIT_MS, currentLatencyMs * 3 / 2);
    if (isCompetitive && sendTimeMs >= orderer.getHealth().getLastFailureMs()) {
      orderer.getHealth().recordSuccess();
    }
    if (current != null
        && current != orderer
        && currentLatencyMs > Math.max(SLOW_COMMIT_MS, 2 * latencyMs)) {
      current.suspend();
    }
    orderer.recordCommit(sendTimeMs);
  }

  /** If so, an older bundle waits in its own orderer's queue and not in that of the network. */
  public boolean hasCommittedBundleSentAfter(long timeMs) {
    return orderers.stream().anyMatch(orderer -> orderer.hasCommittedBundleSentAfter(timeMs));
  }

  void updateOrderers(List<NodeDefinition> definitions, String site, int indexAtSite) {
    List<Orderer> nearOrderers = new ArrayList<>();
    List<Orderer> farOrderers = new ArrayList<>();
    for (NodeDefinition definition : definitions) {
      Orderer orderer =
          orderers.stream()
              .filter(known -> known.getDefinition().equals(definition))
              .findFirst()
              .orElseGet(() -> new Orderer(loop, connector, definition));
      (definition.getSite().equals(site) ? nearOrderers : farOrderers).add(orderer);
    }
    Collections.rotate(nearOrderers, -indexAtSite);
    Collections.rotate(farOrderers, -indexAtSite);
    nearOrderers.addAll(farOrderers);
    List<Orderer> previousOrderers = orderers;
    orderers = List.copyOf(nearOrderers);
    previousOrderers.stream()
        .filter(orderer -> !orderers.contains(orderer))
        .forEach(orderer -> orderer.close("the configuration has changed"));
  }

  private boolean isComparisonDue(Orderer orderer) {
    return orderer.getCommitLatency().getSmoothedMs() > SLOW_COMMIT_MS
        && loop.getTimeMs() >= comparisonTimeMs;
  }

  private Orderer selectForComparison(Orderer current) {
    comparisonTimeMs = loop.getTimeMs() + COMPARISON_INTERVAL_MS;
    List<Orderer> others =
        orderers.stream()
            .filter(orderer -> orderer != current && !orderer.getHealth().isSuspended())
            .toList();
    return others.isEmpty() ? current : others.get(Math.floorMod(comparisonCount++, others.size()));
  }

  private static @Nullable Orderer findFirstHealthy(List<Orderer> candidates) {
    for (Orderer orderer : candidates) {
      if (!orderer.getHealth().isSuspended()) {
        return orderer;
      }
    }
    return null;
  }

  private static Orderer selectLeastRecentlyFailed(List<Orderer> candidates) {
    return Collections.min(
        candidates, Comparator.comparingLong(orderer -> orderer.getHealth().getLastFailureMs()));
  }
}
