package org.wuhollow.simulation;

import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.marker.MarkerClient;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.testsupport.EventQueue;

/** The marker services of all peers. A call takes 3 ms. */
public final class SimulatedPeers {
  private static final long REQUEST_DELAY_MS = 2;
  private static final long RESPONSE_DELAY_MS = 1;

  private final EventQueue events;

  /** By peer ID, and then by orderer ID. */
  private final Map<Integer, Map<Integer, VoteMarker>> markersByPeer = new HashMap<>();

  private final Map<Integer, Long> restartTimesMsByPeer = new HashMap<>();

  public SimulatedPeers(EventQueue events) {
    this.events = events;
  }

  public void stopPeer(int peerId, long durationMs) {
    restartTimesMsByPeer.put(peerId, events.getTimeMs() + durationMs);
  }

  public void startAllPeers() {
    restartTimesMsByPeer.clear();
  }

  public void eraseMarker(int peerId) {
    markersByPeer.remove(peerId);
  }

  public MarkerClient createClient(int ordererId, Scheduler scheduler) {
    return (peerId, request, callback) ->
        events.schedule(
            REQUEST_DELAY_MS,
            () -> {
              OptionalMarker response = exchangeMarker(ordererId, peerId, request);
              scheduler.schedule(RESPONSE_DELAY_MS, () -> callback.accept(response));
            });
  }

  private @Nullable OptionalMarker exchangeMarker(
      int ordererId, int peerId, OptionalMarker request) {
    if (events.getTimeMs() < restartTimesMsByPeer.getOrDefault(peerId, 0L)) {
      return null;
    }
    Map<Integer, VoteMarker> markers = markersByPeer.computeIfAbsent(peerId, _ -> new HashMap<>());
    VoteMarker marker =
        request.hasMarker()
            ? markers.merge(ordererId, request.getMarker(), VoteMarkers::merge)
            : markers.get(ordererId);
    return marker == null
        ? OptionalMarker.getDefaultInstance()
        : OptionalMarker.newBuilder().setMarker(marker).build();
  }
}
