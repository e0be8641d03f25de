package org.wuhollow.client.internal.submission;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.RetryingCall;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.TransactionStatus;

/**
 * Ends transactions that the client's configuration has voided, without ordering anything. Such a
 * transaction has its verdict in a block before that configuration, or never commits.
 */
final class VoidAttemptCall extends RetryingCall {
  private static final long RETRY_DELAY_MS = 200;

  private final BundleSubmitter submitter;
  private final Topology topology;
  private final long configurationNumber;
  private List<Attempt> attempts;
  private int peerIndex;

  VoidAttemptCall(BundleSubmitter submitter, List<Attempt> attempts) {
    super(submitter.topology.getLoop());
    this.submitter = submitter;
    this.topology = submitter.topology;
    this.configurationNumber = topology.getConfiguration().getNumber();
    this.attempts = attempts;
  }

  @Override
  protected @Nullable SessionRequest createRequest() {
    attempts = attempts.stream().filter(Attempt::isPending).toList();
    if (attempts.isEmpty()) {
      return null;
    }
    StatusRequest.Builder request = StatusRequest.newBuilder();
    attempts.forEach(attempt -> request.addTransactions(attempt.proposal.createLocator()));
    return topology.createRequest().setStatus(request).build();
  }

  @Override
  protected PeerCall.Route createRoute() {
    return topology.createReadRoute(peerIndex++);
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    return response.getStatus().getStatusesCount() == attempts.size();
  }

  /** The tracker takes the verdicts from this response, as from any other. */
  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    // A peer reads its configuration before its height, so the statuses cover the update's block.
    if (response.getConfigurationNumber() >= configurationNumber) {
      for (int index = 0; index < attempts.size(); index++) {
        TransactionStatus status = response.getStatus().getStatuses(index);
        Attempt attempt = attempts.get(index);
        if (attempt.isPending() && status.getState() == TransactionStatus.State.PENDING) {
          submitter.tracker.handleStatus(
              attempt, status.toBuilder().setState(TransactionStatus.State.EXPIRED).build(), peer);
        }
      }
    }
    topology.getLoop().schedule(RETRY_DELAY_MS, this::start);
  }
}
