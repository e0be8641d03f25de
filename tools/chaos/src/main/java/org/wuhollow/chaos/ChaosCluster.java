package org.wuhollow.chaos;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeLauncher;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeRole;

/** The nodes of a run, with a proxy on every link. Closing it kills them. */
final class ChaosCluster implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  interface Condition {
    boolean isMet() throws IOException, InterruptedException;
  }

  private final LocalCluster observer;
  private final Supervisor supervisor;
  private final Duration timeout;
  private final Map<String, ChaosNode> nodes = new TreeMap<>();

  ChaosCluster(
      ClusterDirectory directory,
      Supervisor supervisor,
      Duration timeout,
      Consumer<String> onLaunch)
      throws IOException {
    this.observer = new LocalCluster(directory);
    this.supervisor = supervisor;
    this.timeout = timeout;
    Map<String, Integer> ports = new TreeMap<>();
    for (String name : directory.listNodeNames()) {
      ports.put(name, directory.getNode(name).loadSettings().listenPort());
    }
    var launcher = new NodeLauncher(ports.size());
    for (String name : ports.keySet()) {
      Map<String, LinkProxy> links = new TreeMap<>();
      for (var target : ports.entrySet()) {
        links.put(target.getKey(), new LinkProxy(target.getValue()));
      }
      nodes.put(
          name,
          new ChaosNode(
              name, directory.getNode(name), launcher, links, () -> onLaunch.accept(name)));
    }
  }

  Collection<ChaosNode> getNodes() {
    return nodes.values();
  }

  void startNodes() throws IOException, InterruptedException {
    for (ChaosNode node : nodes.values()) {
      node.startProcess();
    }
    waitUntilCaughtUp();
    for (ChaosNode node : nodes.values()) {
      if (nodes.size() > 1
          && node.getDirectory().loadSettings().role() == NodeRole.PEER
          && node.getLinksByTarget().values().stream().allMatch(l -> l.getForwardedBytes() == 0)) {
        throw new IllegalStateException(node.getName() + " bypasses the proxies of its links");
      }
    }
  }

  /** Maps the target names of a {@link Fault} to nodes, from the current leader. */
  Map<String, ChaosNode> resolveTargets() throws IOException, InterruptedException {
    List<NodeReport> orderers =
        observer.fetchStatus().stream().filter(node -> node.role() == NodeRole.ORDERER).toList();
    int leaderIndex = Math.max(0, orderers.stream().map(NodeReport::leader).toList().indexOf(true));
    Map<String, ChaosNode> targets = new HashMap<>(nodes);
    for (int distance = 0; distance < orderers.size(); distance++) {
      String name = orderers.get((leaderIndex + distance) % orderers.size()).name();
      targets.put(Fault.formatOrdererTarget(distance), Objects.requireNonNull(nodes.get(name)));
    }
    return targets;
  }

  /** Waits until each node is ready at the highest height that any has now, and returns that. */
  long waitUntilCaughtUp() throws IOException, InterruptedException {
    long height =
        observer.fetchStatus().stream().mapToLong(ChaosCluster::getHeight).max().orElse(0);
    List<NodeReport> lagging = new ArrayList<>();
    waitUntil(
        () -> {
          lagging.clear();
          lagging.addAll(observer.fetchStatus());
          lagging.removeIf(n -> n.state() == NodeReport.State.READY && getHeight(n) >= height);
          return lagging.isEmpty();
        },
        () ->
            String.format(
                Locale.ROOT,
                "not ready at height %d: %s",
                height,
                lagging.stream()
                    .map(node -> node.name() + " at " + node.height() + " " + node.details())
                    .toList()));
    return height;
  }

  /** Waits until {@code list} has grown by {@code count} elements. */
  void waitForGrowth(List<?> list, int count, String failure)
      throws IOException, InterruptedException {
    int expectedSize = list.size() + count;
    waitUntil(() -> list.size() >= expectedSize, () -> failure);
  }

  void waitUntil(Condition condition, Supplier<String> failure)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.isMet()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new RecoveryException("after " + timeout.toSeconds() + " s, " + failure.get());
      }
      for (ChaosNode node : nodes.values()) {
        supervisor.restartIfExited(node);
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private static long getHeight(NodeReport report) {
    return Objects.requireNonNullElse(report.height(), 0L);
  }

  @Override
  public void close() throws IOException {
    try {
      for (ChaosNode node : nodes.values()) {
        node.killProcess();
        for (LinkProxy link : node.getLinksByTarget().values()) {
          link.close();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IOException("interrupted while stopping the nodes", e);
    }
  }
}
