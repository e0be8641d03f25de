package org.wuhollow.core.config;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Selects the two peers that keep a member's history by default. The history takes over half a core
 * at peak, so it avoids the two peers that an operation waits for: the first one, which endorses
 * most, and the last one in its site, which heads the {@link DeliveryTree delivery chain}, reports
 * verdicts and collects.
 */
public final class HistoryKeepers {
  private static final int KEEPER_COUNT = 2;

  private HistoryKeepers() {}

  public static boolean isDefaultKeeper(List<NodeDefinition> memberPeers, int peerId) {
    return rankPeers(memberPeers).stream()
        .limit(KEEPER_COUNT)
        .anyMatch(peer -> peer.getId() == peerId);
  }

  /**
   * Returns all of {@code memberPeers}, the default keepers first. Those are in two sites if the
   * member has them, so that the history survives the loss of one.
   */
  public static List<NodeDefinition> rankPeers(List<NodeDefinition> memberPeers) {
    List<NodeDefinition> peers = new ArrayList<>(memberPeers);
    peers.sort(Comparator.comparingInt(NodeDefinition::getId).reversed());
    if (peers.size() <= KEEPER_COUNT) {
      return peers;
    }
    NodeDefinition firstPeer = peers.removeLast();
    peers.stream()
        .filter(peer -> peer.getSite().equals(firstPeer.getSite()))
        .findFirst()
        .ifPresent(head -> movePeer(peers, head, peers.size() - 1));
    peers.add(firstPeer);
    peers.stream()
        .filter(peer -> !peer.getSite().equals(peers.getFirst().getSite()))
        .findFirst()
        .ifPresent(remotePeer -> movePeer(peers, remotePeer, 1));
    return peers;
  }

  private static void movePeer(List<NodeDefinition> peers, NodeDefinition peer, int index) {
    peers.remove(peer);
    peers.add(index, peer);
  }
}
