package org.wuhollow.client.internal.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Selects orderers: those at the client's site first, rotated per organization to spread the load.
 */
public final class OrdererRouter {
  private static final long TOLERANCE_MS = 250;

  private final EventLoop loop;
  private final Connector connector;
  private final RandomGenerator random;
  private final List<Consumer<Orderer>> disconnectListeners = new ArrayList<>();
  private NodeSelector<Orderer> selector;

  OrdererRouter(EventLoop loop, Connector connector, RandomGenerator random) {
    this.loop = loop;
    this.connector = connector;
    this.random = random;
    this.selector = new NodeSelector<>(List.of(), TOLERANCE_MS, random);
  }

  /** {@code listener} runs in a task of its own after an orderer's stream has ended. */
  public void addDisconnectListener(Consumer<Orderer> listener) {
    disconnectListeners.add(listener);
  }

  private void reportDisconnect(Orderer orderer) {
    loop.execute(() -> disconnectListeners.forEach(listener -> listener.accept(orderer)));
  }

  /** Returns all orderers, in order of preference. */
  public List<Orderer> getOrderers() {
    return selector.getNodes();
  }

  /** Selects for a new bundle. Now and then that is the probe of another orderer. */
  public Orderer selectOrderer() {
    Orderer orderer = selectExcept(List.of());
    return Objects.requireNonNullElse(selector.selectProbe(orderer), orderer);
  }

  /** Returns the longest queue time that more than {@code maxFaultyCount} orderers report. */
  long getReportedQueueMs(int maxFaultyCount) {
    return getOrderers().stream()
        .map(Orderer::getReportedQueueMs)
        .sorted(Comparator.reverseOrder())
        .skip(maxFaultyCount)
        .findFirst()
        .orElse(0L);
  }

  /** Returns an orderer other than {@code previous}, unless the network has only that one. */
  public Orderer selectAlternative(Orderer previous) {
    return selectExcept(List.of(previous));
  }

  /** Returns an orderer that is none of {@code excludedOrderers} and has not failed, or null. */
  public @Nullable Orderer findAlternative(Collection<Orderer> excludedOrderers) {
    return selector.selectNode(0, Affinity.NONE, excludedOrderers);
  }

  private Orderer selectExcept(List<Orderer> excludedOrderers) {
    Orderer selected = selector.selectNode(0, Affinity.NONE, excludedOrderers);
    return selected != null
        ? selected
        : Collections.min(
            getOrderers(),
            Comparator.<Orderer, Boolean>comparing(excludedOrderers::contains)
                .thenComparingLong(orderer -> orderer.breaker.getLastFailureMs()));
  }

  void updateOrderers(List<NodeDefinition> definitions, String site, int indexAtSite) {
    List<Orderer> previousOrderers = getOrderers();
    List<Orderer> orderers = new ArrayList<>();
    List<Orderer> farOrderers = new ArrayList<>();
    for (NodeDefinition definition : definitions) {
      Orderer orderer =
          previousOrderers.stream()
              .filter(known -> known.getDefinition().equals(definition))
              .findFirst()
              .orElseGet(() -> new Orderer(loop, connector, definition, this::reportDisconnect));
      (definition.getSite().equals(site) ? orderers : farOrderers).add(orderer);
    }
    Collections.rotate(orderers, -indexAtSite);
    Collections.rotate(farOrderers, -indexAtSite);
    orderers.addAll(farOrderers);
    selector = new NodeSelector<>(List.copyOf(orderers), TOLERANCE_MS, random);
    previousOrderers.stream()
        .filter(orderer -> !orderers.contains(orderer))
        .forEach(orderer -> orderer.close("the configuration has changed"));
  }
}
