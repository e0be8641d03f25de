package org.wuhollow.orderer.marker;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.protocol.replication.VoteMarker;

/** Finds out whether the state on the disk covers every vote that this orderer has sent. */
final class DiskCheck {
  private final EpochContext context;
  private final MarkerClient client;
  private final MarkerQuorums quorums;
  private final VoteMarker recoveredState;
  private final long nonce;
  private final Set<Integer> askedPeerIds = new HashSet<>();
  private final Set<Integer> denyingOrdererIds = new HashSet<>();
  private final Set<Integer> coveredPeerIds = new HashSet<>();
  private boolean isOld;

  DiskCheck(
      EpochContext context, MarkerClient client, MarkerQuorums quorums, VoteMarker recoveredState) {
    this.context = context;
    this.client = client;
    this.quorums = quorums;
    this.recoveredState = recoveredState;
    nonce = context.getEnvironment().random().nextLong();
  }

  void sendQuestions() {
    for (int peerId : quorums.listHolderIds()) {
      if (askedPeerIds.add(peerId)) {
        client.exchangeMarker(
            peerId,
            OptionalMarker.getDefaultInstance(),
            response -> acceptMarker(peerId, response));
      }
    }
    if (coversMarkers() && !isDiskCurrent()) {
      context.broadcast(
          OrdererMessage.newBuilder()
              .setSuspensionRequest(SuspensionRequest.newBuilder().setNonce(nonce)));
    }
  }

  private void acceptMarker(int peerId, @Nullable OptionalMarker response) {
    if (response == null) {
      askedPeerIds.remove(peerId);
    } else if (response.hasMarker() && VoteMarkers.covers(recoveredState, response.getMarker())) {
      coveredPeerIds.add(peerId);
    } else {
      // One peer of another organization must not be able to prevent a restart.
      isOld |= response.hasMarker() && quorums.ownPeers().peerIds().contains(peerId);
    }
  }

  void acceptResponse(int senderId, SuspensionResponse response) {
    if (response.getNonce() == nonce && response.getToken() == 0) {
      denyingOrdererIds.add(senderId);
    }
  }

  boolean coversMarkers() {
    return !isOld
        && quorums.ownPeers().hasReadQuorum(coveredPeerIds::contains)
        && quorums.foreignPeers().hasReadQuorum(coveredPeerIds::contains);
  }

  boolean isDiskCurrent() {
    return coversMarkers() && denyingOrdererIds.size() >= quorums.readerCount();
  }
}
