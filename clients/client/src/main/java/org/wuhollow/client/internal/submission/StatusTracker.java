package org.wuhollow.client.internal.submission;

import com.google.common.collect.Lists;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.internal.routing.Affinity;
import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.RetryingCall;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.TransactionStatus;

/** Watches the pending transactions at the client's own peers until each has a final status. */
final class StatusTracker implements Peer.Listener {
  private static final int MAX_LOCATORS_PER_REQUEST = 250;

  private final Topology topology;
  private final ConfigurationFollower follower;
  private final WatchRouter router;
  private final BiConsumer<Attempt, TransactionStatus> finalStatusConsumer;
  private final Map<Hash, Attempt> pendingAttempts = new LinkedHashMap<>();
  private final Set<Peer> watchingPeers = new HashSet<>();

  StatusTracker(
      Topology topology,
      ConfigurationFollower follower,
      BiConsumer<Attempt, TransactionStatus> finalStatusConsumer) {
    this.topology = topology;
    this.follower = follower;
    this.router = new WatchRouter(topology);
    this.finalStatusConsumer = finalStatusConsumer;
  }

  int getPendingCount() {
    return pendingAttempts.size();
  }

  List<PendingBundle> listBundles() {
    Set<PendingBundle> bundles = new LinkedHashSet<>();
    for (Attempt attempt : pendingAttempts.values()) {
      if (attempt.bundle != null) {
        bundles.add(attempt.bundle);
      }
    }
    return List.copyOf(bundles);
  }

  void track(List<Attempt> attempts, Consumer<Peer> callback) {
    attempts.forEach(this::addAttempt);
    watch(attempts, router.selectPeerIndex(), callback);
  }

  /** Returns the index of the own peer that watches new bundles. */
  int getWatchingPeerIndex() {
    return router.getPeerIndex();
  }

  /** Accepts the attempt's final status from any own peer, without asking for it. */
  void addAttempt(Attempt attempt) {
    attempt.isTracked = true;
    pendingAttempts.put(attempt.proposal.transactionId(), attempt);
  }

  /**
   * Also watches at a peer other than {@code watchingPeer}, if the budget allows. A lagging peer
   * answers at once, so only another peer's height shows the lag. Requests then wait for that
   * height at the lagging peer, which raises its score.
   */
  void hedgeWatch(List<Attempt> attempts, Peer watchingPeer) {
    PeerGroup group = topology.getOwnGroup();
    Peer peer =
        group.selectHedge(List.of(watchingPeer), 2 * group.getToleranceMs(), Affinity.PREFERRED);
    if (peer != null) {
      attempts.forEach(attempt -> attempt.operation.getTrace().countEvents(Event.WATCH_HEDGE, 1));
      watch(attempts, group.getIndex(peer), answeringPeer -> {});
    }
  }

  /** Stops watching {@code attempt}, and resubmitting for it. */
  void forget(Attempt attempt) {
    attempt.isTracked = false;
    pendingAttempts.remove(attempt.proposal.transactionId());
    if (attempt.bundle != null) {
      attempt.bundle.removeAttempt(attempt);
    }
  }

  /** Runs {@code callback} once a peer has answered, unless no attempt is pending before that. */
  void watch(List<Attempt> attempts, int peerIndex, Consumer<Peer> callback) {
    new RetryingCall(topology.getLoop()) {
      @Override
      protected @Nullable SessionRequest createRequest() {
        StatusRequest.Builder request =
            StatusRequest.newBuilder().setWatch(true).setOmitsPending(true);
        for (Attempt attempt : attempts) {
          if (attempt.isPending()) {
            request.addTransactions(attempt.proposal.createLocator());
          }
        }
        return request.getTransactionsCount() == 0
            ? null
            : topology.createRequest().setStatus(request).build();
      }

      @Override
      protected PeerCall.Route createRoute() {
        return topology.createReadRoute(peerIndex);
      }

      @Override
      protected void onRetry(Failure failure) {
        follower.refreshInBackground();
      }

      @Override
      public void onSuccess(Peer peer, SessionResponse response) {
        watchingPeers.add(peer);
        callback.accept(peer);
      }
    }.start();
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    router.onMessage(peer, response);
    for (TransactionStatus status : response.getStatus().getStatusesList()) {
      if (status.getTransactionId().size() == Hash.BYTES) {
        Attempt attempt = pendingAttempts.get(Hash.fromBytes(status.getTransactionId()));
        if (attempt != null) {
          handleStatus(attempt, status, peer);
        }
      }
    }
  }

  @Override
  public void onDisconnect(Peer peer) {
    if (watchingPeers.remove(peer)) {
      watchInChunks(List.copyOf(pendingAttempts.values()), chunk -> {});
    }
  }

  /** Passes each chunk to {@code callback} once a peer has answered for it. */
  void watchInChunks(List<Attempt> attempts, Consumer<List<Attempt>> callback) {
    for (List<Attempt> chunk : Lists.partition(attempts, MAX_LOCATORS_PER_REQUEST)) {
      watch(chunk, 0, answeringPeer -> callback.accept(chunk));
    }
  }

  void handleStatus(Attempt attempt, TransactionStatus status, Peer peer) {
    attempt.operation.notifyListener(listener -> listener.onStatus(status));
    boolean isDecided =
        status.getState() == TransactionStatus.State.DECIDED
            && ValidityFlags.isFinal(status.getFlag());
    if (isDecided && attempt.bundle != null) {
      attempt.bundle.recordCommit();
    }
    if (isDecided || status.getState() == TransactionStatus.State.EXPIRED) {
      attempt.operation.getTrace().setPeer(peer.getDefinition().getName());
      forget(attempt);
      finalStatusConsumer.accept(attempt, status);
    }
  }
}
