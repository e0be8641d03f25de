package org.wuhollow.client.internal.engine;

import java.util.List;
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
  private final List<TransactionLocator> locators;
  private final OpenCall<TransactionStatus> call;
  private int peerIndex;
  private int awaitedCount;
  private TransactionStatus unknownStatus = TransactionStatus.getDefaultInstance();

  StatusCall(
      Topology topology,
      ConfigurationFollower follower,
      int peerIndex,
      TransactionLocator locator,
      boolean trustsExpiry,
      OpenCall<TransactionStatus> call) {
    super(topology.getLoop());
    this.topology = topology;
    this.follower = follower;
    this.peerIndex = peerIndex;
    // A peer searches only the window of an expiry height, and one without a handle can be wrong.
    this.locators =
        trustsExpiry || locator.getExpiryHeight() == 0
            ? List.of(locator)
            : List.of(locator, locator.toBuilder().clearExpiryHeight().build());
    this.call = call;
  }

  @Override
  protected @Nullable SessionRequest createRequest() {
    StatusRequest request = StatusRequest.newBuilder().addAllTransactions(locators).build();
    return call.isOpen() ? topology.createRequest().setStatus(request).build() : null;
  }

  @Override
  protected PeerCall.Route createRoute() {
    return topology.createReadRoute(peerIndex++);
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    return response.getStatus().getStatusesCount() == locators.size();
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    recordStatuses(response.getStatus().getStatusesList());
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
    if (response.getStatus().getStatusesCount() == locators.size()) {
      recordStatuses(response.getStatus().getStatusesList());
    }
    if (--awaitedCount == 0) {
      call.complete(unknownStatus);
    }
  }

  private void recordStatuses(List<TransactionStatus> statuses) {
    TransactionStatus status = selectStatus(statuses.getFirst(), statuses.getLast());
    if (status.getState() != TransactionStatus.State.UNKNOWN) {
      call.complete(status);
    } else if (!unknownStatus.getIsSearchComplete()) {
      unknownStatus = status;
    }
  }

  /** An untrusted expiry height shows no expiry, and PENDING only after a search of all blocks. */
  private static TransactionStatus selectStatus(
      TransactionStatus inWindow, TransactionStatus inLedger) {
    return switch (inWindow.getState()) {
      case DECIDED -> inWindow;
      case PENDING -> inLedger.getIsSearchComplete() ? inWindow : inLedger;
      default -> inLedger;
    };
  }
}
