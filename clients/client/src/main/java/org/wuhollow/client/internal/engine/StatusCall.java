package org.wuhollow.client.internal.engine;

import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.RetryingCall;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.TransactionLocator;
import org.wuhollow.protocol.TransactionStatus;

/** Asks an own peer for a transaction's status, and all others if that one does not know it. */
final class StatusCall extends RetryingCall {
  private static final long OTHER_PEERS_TIMEOUT_MS = 2_000;

  private final Topology topology;
  private final ConfigurationFollower follower;
  private final TransactionLocator locator;
  private final OpenCall<TransactionStatus> call;
  private int peerIndex;
  private int awaitedCount;
  private TransactionStatus unknownStatus = TransactionStatus.getDefaultInstance();

  StatusCall(
      Topology topology,
      ConfigurationFollower follower,
      int peerIndex,
      TransactionLocator locator,
      OpenCall<TransactionStatus> call) {
    super(topology.getLoop());
    this.topology = topology;
    this.follower = follower;
    this.peerIndex = peerIndex;
    this.locator = locator;
    this.call = call;
  }

  @Override
  protected @Nullable SessionRequest createRequest() {
    StatusRequest request = StatusRequest.newBuilder().addTransactions(locator).build();
    return call.isOpen() ? topology.createRequest().setStatus(request).build() : null;
  }

  @Override
  protected PeerCall.Route createRoute() {
    return topology.createReadRoute(peerIndex++);
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    return response.getStatus().getStatusesCount() == 1;
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    recordStatus(response.getStatus().getStatuses(0));
    SessionRequest request = createRequest();
    if (request != null) {
      awaitedCount = topology.getOwnGroup().sendToOthers(peer, request, this::handleOtherResponse);
      topology
          .getLoop()
          .schedule(
              awaitedCount == 0 ? 0 : OTHER_PEERS_TIMEOUT_MS, () -> call.complete(unknownStatus));
    }
  }

  @Override
  protected void onRetry(Failure failure) {
    follower.refreshInBackground();
    call.handleFailure(failure, 0);
  }

  private void handleOtherResponse(SessionResponse response) {
    response.getStatus().getStatusesList().forEach(this::recordStatus);
    if (--awaitedCount == 0) {
      call.complete(unknownStatus);
    }
  }

  private void recordStatus(TransactionStatus status) {
    if (status.getState() != TransactionStatus.State.UNKNOWN) {
      call.complete(status);
    } else if (!unknownStatus.getIsSearchComplete()) {
      unknownStatus = status;
    }
  }
}
