package org.wuhollow.orderer.marker;

import java.util.List;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Who holds one orderer's markers in one configuration, and how many of them must answer.
 *
 * @param recorderCount other orderers that record a suspension before a vote leaves without marker
 * @param readerCount other orderers that deny a suspension before the orderer vouches for itself
 */
record MarkerQuorums(
    List<Integer> peerIds, List<Integer> otherOrdererIds, int recorderCount, int readerCount) {
  static final MarkerQuorums NONE = new MarkerQuorums(List.of(), List.of(), 0, 0);

  private static final int MAX_PEER_COUNT = 4;

  static MarkerQuorums of(NetworkConfiguration configuration, int selfId) {
    NodeDefinition self = configuration.findOrderer(selfId);
    List<Integer> otherIds =
        configuration.getOrderers().stream()
            .map(NodeDefinition::getId)
            .filter(id -> id != selfId)
            .sorted()
            .toList();
    if (self == null || otherIds.isEmpty()) {
      return NONE;
    }
    List<Integer> peerIds =
        configuration.getPeers(self.getOrganizationId()).stream()
            .map(NodeDefinition::getId)
            .sorted()
            .limit(MAX_PEER_COUNT)
            .toList();
    int restOfQuorum = configuration.getOrdererQuorum() - 1;
    // Shares a correct orderer with the rest of any quorum.
    int intersectingCount =
        otherIds.size() - restOfQuorum + configuration.getHeaderSignatureThreshold();
    if (peerIds.size() > 1) {
      return new MarkerQuorums(peerIds, otherIds, intersectingCount, restOfQuorum);
    }
    // The failure of a single peer must not stop a quorum of orderers.
    return new MarkerQuorums(
        peerIds,
        otherIds,
        restOfQuorum,
        configuration.isByzantine() ? restOfQuorum : intersectingCount);
  }

  int getPeerWriteCount() {
    return (peerIds.size() + 1) / 2;
  }

  int getPeerReadCount() {
    return peerIds.size() - getPeerWriteCount() + 1;
  }
}
