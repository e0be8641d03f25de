package org.wuhollow.consensus.bft;

import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.wuhollow.consensus.bft.message.Message.RejoinRequest;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.orderer.rejoin.RejoinStatus;

/**
 * Answers rejoining replicas. Its fence is a view change: having durably entered a view, a replica
 * never votes in a lower one.
 *
 * <p>Any view change serves every waiting replica, so one rate limit on view changes bounds the
 * harm of false requests without starving a true one.
 */
final class RejoinResponder {
  /** Once the burst is spent, requests cause one view change per this interval. */
  private static final long VIEW_CHANGE_COST_MS = 5_000;

  private static final long MAX_CREDIT_MS = 30 * VIEW_CHANGE_COST_MS;

  private final ReplicaStore store;
  private final Outbox outbox;
  private final Durability durability;

  /** The last unanswered request of each orderer. */
  private final Map<Integer, RejoinRequest> requests = new TreeMap<>();

  /** Orderers with a response that waits for an fsync. */
  private final Set<Integer> syncingOrdererIds = new HashSet<>();

  private long creditMs = MAX_CREDIT_MS;

  RejoinResponder(Environment environment) {
    this.store = environment.store();
    this.outbox = environment.outbox();
    this.durability = environment.durability();
  }

  void onTick() {
    creditMs = Math.min(MAX_CREDIT_MS, creditMs + Timeouts.TICK_MS);
  }

  void onViewEntered() {
    creditMs = Math.max(0, creditMs - VIEW_CHANGE_COST_MS);
  }

  void addRequest(int senderId, RejoinRequest request) {
    // A correct sender of a higher minView is in a later view, and sends its certificate too.
    if (request.minView() <= store.getView() + 2) {
      requests.put(senderId, request);
    }
  }

  boolean needsNextView() {
    return creditMs >= VIEW_CHANGE_COST_MS
        && !requests.isEmpty()
        && requests.values().stream().anyMatch(request -> request.minView() > store.getView());
  }

  void sendResponses(RejoinStatus rejoinStatus, boolean isViewUncontested) {
    requests
        .entrySet()
        .removeIf(
            item -> tryRespond(item.getKey(), item.getValue(), rejoinStatus, isViewUncontested));
  }

  private boolean tryRespond(
      int ordererId, RejoinRequest request, RejoinStatus rejoinStatus, boolean isViewUncontested) {
    if (request.minView() > store.getView() || !syncingOrdererIds.add(ordererId)) {
      return false;
    }
    RejoinResponse response =
        new RejoinResponse(
            request.nonce(),
            rejoinStatus,
            store.getViewCertificate(),
            store.getLock(),
            isViewUncontested);
    Runnable sendResponse =
        () -> {
          syncingOrdererIds.remove(ordererId);
          outbox.send(ordererId, response);
        };
    if (rejoinStatus == RejoinStatus.ESTABLISHED) {
      durability.runWhenLockRecorded(sendResponse);
    } else {
      store.runWhenDurable(sendResponse);
    }
    return true;
  }
}
