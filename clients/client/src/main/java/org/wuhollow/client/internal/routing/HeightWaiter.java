package org.wuhollow.client.internal.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.wuhollow.protocol.SessionResponse;

/**
 * Holds back calls that ask for a height that the client has not seen. Such a height may not exist
 * yet, so it must neither delay the rest of a batch nor count against a peer.
 */
public final class HeightWaiter implements Peer.Listener {
  private static final long POLL_INTERVAL_MS = 250;

  private record Waiter(BooleanSupplier isNeeded, Runnable callback) {}

  private final Topology topology;
  private final NavigableMap<Long, List<Waiter>> waitersByHeight = new TreeMap<>();

  public HeightWaiter(Topology topology) {
    this.topology = topology;
  }

  /** Runs {@code callback} once an own peer has reported {@code height}: at once if one has. */
  public void awaitHeight(long height, BooleanSupplier isNeeded, Runnable callback) {
    if (height <= topology.getHeight()) {
      callback.run();
      return;
    }
    List<Waiter> waiters = waitersByHeight.computeIfAbsent(height, key -> new ArrayList<>());
    waiters.add(new Waiter(isNeeded, callback));
    if (waiters.size() == 1) {
      poll(height, 0);
    }
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    while (!waitersByHeight.isEmpty() && waitersByHeight.firstKey() <= topology.getHeight()) {
      for (Waiter waiter : waitersByHeight.pollFirstEntry().getValue()) {
        if (waiter.isNeeded().getAsBoolean()) {
          waiter.callback().run();
        }
      }
    }
  }

  private void poll(long height, int pollCount) {
    List<Waiter> waiters = waitersByHeight.get(height);
    if (waiters == null) {
      return;
    }
    waiters.removeIf(waiter -> !waiter.isNeeded().getAsBoolean());
    if (waiters.isEmpty()) {
      waitersByHeight.remove(height);
      return;
    }
    Peer peer = topology.getOwnGroup().selectPeer(pollCount, Affinity.PREFERRED);
    if (peer != null) {
      peer.requestHeight(height, topology.getConfiguration().getNumber());
    }
    topology.getLoop().schedule(POLL_INTERVAL_MS, () -> poll(height, pollCount + 1));
  }
}
