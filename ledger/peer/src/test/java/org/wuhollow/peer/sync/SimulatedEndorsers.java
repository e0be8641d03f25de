package org.wuhollow.peer.sync;

import java.util.Arrays;
import java.util.List;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.peer.endorse.RootRateMeter;

/**
 * One organization's endorsement load, under the real root window. A model of the SDK sends it to
 * the lowest-numbered peer, and spills over while that peer lags.
 */
final class SimulatedEndorsers {
  private static final long SPILLOVER_LAG_MS = 400;

  /** The longest window of a release whose root rate grew with the number of signers. */
  private static final long UNSCALED_WINDOW_MS = 120;

  private final DeliverySimulation network;
  private final List<SimulatedNode> nodes;
  private final double requestsPerMs;
  private final RootRateMeter meter = new RootRateMeter();
  private final double[] maxShares;
  private final double[] shares;

  SimulatedEndorsers(DeliverySimulation network, List<SimulatedNode> nodes, double requestsPerMs) {
    this.network = network;
    this.nodes = nodes;
    this.requestsPerMs = requestsPerMs;
    shares = new double[nodes.size()];
    maxShares = new double[nodes.size()];
    Arrays.fill(maxShares, 1);
    network.events.schedule(0, this::routeRequests);
    for (int index = 0; index < nodes.size(); index++) {
      signRoot(index);
    }
  }

  double getShare(SimulatedNode node) {
    return shares[nodes.indexOf(node)];
  }

  SimulatedNode drawEndorser() {
    double remainder = network.random.nextDouble();
    int index = 0;
    while (index < nodes.size() - 1 && remainder >= shares[index]) {
      remainder -= shares[index++];
    }
    return nodes.get(index);
  }

  long getWindowMs() {
    int count = network.configuration.getOrganizations().size();
    double signerCount =
        count * Math.max(1, meter.estimateSignerCount(0, network.events.getTimeMs()));
    return network.isRootWindowUnscaled
        ? Math.min(UNSCALED_WINDOW_MS, RootWindows.computeWindowMs(network.configuration, count))
        : RootWindows.computeWindowMs(network.configuration, signerCount);
  }

  private void routeRequests() {
    double remainder = 1;
    for (int index = 0; index < nodes.size(); index++) {
      SimulatedNode node = nodes.get(index);
      double adjusted =
          network.getLagMs(node.committedHeight) > SPILLOVER_LAG_MS
              ? maxShares[index] * 0.8
              : Math.min(1, maxShares[index] + 0.02);
      maxShares[index] = adjusted;
      shares[index] = node.isReady ? Math.min(remainder, adjusted) : 0;
      remainder -= shares[index];
    }
    long readyCount = nodes.stream().filter(node -> node.isReady).count();
    for (int index = 0; index < nodes.size(); index++) {
      shares[index] += nodes.get(index).isReady ? remainder / readyCount : 0;
    }
    network.events.schedule(200, this::routeRequests);
  }

  private void signRoot(int index) {
    long windowMs = getWindowMs();
    if (network.random.nextDouble() > Math.exp(-requestsPerMs * shares[index] * windowMs)) {
      meter.recordRoot(0, nodes.get(index).getId(), network.events.getTimeMs());
      network.rootCount++;
    }
    network.events.schedule(windowMs, () -> signRoot(index));
  }
}
