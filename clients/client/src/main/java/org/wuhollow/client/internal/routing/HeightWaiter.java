package org.wuhollow.client.internal.routing;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.SessionResponse;

/**
 * Holds back calls that ask for a height that the client has not seen. Such a height may not exist
 * yet, so it must neither delay the rest of a batch nor count against a peer. All waiters share one
 * sequence of requests, each for the next height.
 */
public final class HeightWaiter implements Peer.Listener {
  private static final long POLL_INTERVAL_MS = 250;

  private record Waiter(BooleanSupplier isNeeded, Runnable callback) {}

  private final Topology topology;
  private final NavigableMap<Long, List<Waiter>> waitersByHeight = new TreeMap<>();

  private final ConfigurationFollower follower;
  private long requestedHeight;
  private int pollCount;
  private EventLoop.Timer pollTimer = EventLoop.Timer.NONE;

  public HeightWaiter(Topology topology, ConfigurationFollower follower) {
    this.follower = follower;
    this.topology = topology;
  }

  /** Runs {@code callback} once an own peer has reported {@code height}: at once if one has. */
  public void awaitHeight(long height, BooleanSupplier isNeeded, Runnable callback) {
    if (height <= topology.getHeight()) {
      callback.run();
      return;
    }
    boolean isFirst = waitersByHeight.isEmpty();
    waitersByHeight
        .computeIfAbsent(height, key -> new ArrayList<>())
        .add(new Waiter(isNeeded, callback));
    if (isFirst) {
      pollCount = 0;
      requestNextHeight();
      schedulePoll();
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
    if (!waitersByHeight.isEmpty() && requestedHeight <= topology.getHeight()) {
      requestNextHeight();
    }
  }

  private void schedulePoll() {
    pollTimer.cancel();
    pollTimer = topology.getLoop().schedule(POLL_INTERVAL_MS, this::pollNextPeer);
  }

  private void pollNextPeer() {
    waitersByHeight
        .values()
        .forEach(waiters -> waiters.removeIf(waiter -> !waiter.isNeeded().getAsBoolean()));
    waitersByHeight.values().removeIf(List::isEmpty);
    if (waitersByHeight.isEmpty()) {
      return;
    }
    if (!topology.getOwnGroup().checkAvailability()) {
      follower.refreshInBackground();
    }
    pollCount++;
    requestNextHeight();
    schedulePoll();
  }

  private void requestNextHeight() {
    requestedHeight = topology.getHeight() + 1;
    Peer peer = topology.getOwnGroup().selectPeer(pollCount, Affinity.PREFERRED);
    if (peer != null) {
      peer.requestHeight(requestedHeight, topology.getConfiguration().getNumber());
    }
  }
}
