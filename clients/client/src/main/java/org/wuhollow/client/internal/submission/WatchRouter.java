package org.wuhollow.client.internal.submission;

import java.util.List;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.protocol.SessionResponse;

/**
 * Selects the own peer that watches new bundles. Blocks reach a site's last peer first, and its
 * first peer last, so the last one has each verdict a few hops sooner. But the client's next
 * requests then wait for the first peer, so that pays only while that peer has no backlog.
 */
final class WatchRouter implements Peer.Listener {
  private static final int MIN_HOP_COUNT = 2;
  // A short-lived client gains less than the handshake costs.
  private static final int MIN_BUNDLE_COUNT = 256;
  private static final double MAX_BACKLOG_AGE_MS = 10;
  private static final double SMOOTHING_SAMPLE_COUNT = 16;

  private final Topology topology;
  private double backlogAgeMs;
  private long bundleCount;
  private int peerIndex;

  WatchRouter(Topology topology) {
    this.topology = topology;
  }

  /** Returns where the route of a new bundle's watch starts. */
  int selectPeerIndex() {
    PeerGroup group = topology.getOwnGroup();
    List<Peer> chain = group.listPeersAtSite();
    peerIndex = 0;
    if (chain.size() > MIN_HOP_COUNT && backlogAgeMs < MAX_BACKLOG_AGE_MS) {
      Peer head = chain.getLast();
      if (++bundleCount >= MIN_BUNDLE_COUNT && head.isConnected()) {
        peerIndex = group.getIndex(head);
      } else if (bundleCount % MIN_BUNDLE_COUNT == 0) {
        group.probePeer(head);
      }
    }
    return peerIndex;
  }

  /** Returns the last selection. */
  int getPeerIndex() {
    return peerIndex;
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    if (response.hasEndorse()) {
      backlogAgeMs += (response.getBacklogAgeMs() - backlogAgeMs) / SMOOTHING_SAMPLE_COUNT;
    }
  }
}
