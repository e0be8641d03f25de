package org.wuhollow.peer.session;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.endorse.RequestFailure;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.protocol.StatusResponse;
import org.wuhollow.protocol.TransactionLocator;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Answers status requests, and notifies the sessions that watch a transaction of its final status.
 */
final class StatusWatcher {
  /** A watch ends one to two intervals after its last request. */
  static final Duration SWEEP_INTERVAL = Duration.ofMinutes(1);

  private static final int WATCH_BYTES = 160;
  private static final long MAX_WATCHES =
      Math.min(500_000, Runtime.getRuntime().maxMemory() / 8 / WATCH_BYTES);

  private record Watch(Session session, long expiryHeight, int sweepNumber) {}

  private final LedgerView ledger;
  private final Map<Hash, List<Watch>> watchesById = new HashMap<>();
  private int watchCount;
  private int sweepNumber;

  /** At most the lowest expiry height of any watch. */
  private long minExpiryHeight = Long.MAX_VALUE;

  StatusWatcher(LedgerView ledger) {
    this.ledger = ledger;
  }

  /** Can read from disk. A notification can overtake or repeat the response. */
  SessionResponse.Builder getStatuses(Session session, StatusRequest request) {
    List<Hash> ids = new ArrayList<>(request.getTransactionsCount());
    for (TransactionLocator locator : request.getTransactionsList()) {
      if (locator.getTransactionId().size() != Hash.BYTES || locator.getExpiryHeight() < 0) {
        throw new RequestFailure(
            Failure.Code.INVALID_REQUEST,
            "a transaction ID has 32 bytes, and expiry_height is below 2^63");
      }
      ids.add(Hash.fromBytes(locator.getTransactionId()));
    }
    // Watches come first: a block above statusHeight is then published, and announced, after them.
    addWatches(session, request, ids);
    long statusHeight = ledger.getHeight();
    StatusResponse.Builder response = StatusResponse.newBuilder();
    for (int i = 0; i < ids.size(); i++) {
      TransactionStatus status =
          ledger.getTransactionStatus(
              ids.get(i), request.getTransactions(i).getExpiryHeight(), statusHeight);
      boolean isPending = status.getState() == TransactionStatus.State.PENDING;
      if (request.getWatch() && !isPending) {
        removeWatch(ids.get(i), session);
      }
      if (!isPending || !request.getOmitsPending()) {
        response.addStatuses(status);
      }
    }
    return SessionResponse.newBuilder().setHeight(statusHeight).setStatus(response);
  }

  /** Returns the notifications that {@code block} causes. */
  synchronized Map<Session, StatusResponse.Builder> collectNotifications(CommittedBlock block) {
    Map<Session, StatusResponse.Builder> notifications = new HashMap<>();
    for (int i = 0; i < block.transactions().size() && watchCount > 0; i++) {
      CommittedTransaction transaction = block.transactions().get(i);
      List<Watch> watches =
          transaction.flag() == ValidityFlag.DUPLICATE
              ? null
              : watchesById.remove(transaction.id());
      if (watches != null) {
        watchCount -= watches.size();
        TransactionStatus status =
            TransactionStatus.newBuilder()
                .setTransactionId(transaction.id().toByteString())
                .setState(TransactionStatus.State.DECIDED)
                .setFlag(transaction.flag())
                .setHeight(block.height())
                .setIndex(transaction.index())
                .setFlagSubject(transaction.subject())
                .build();
        watches.forEach(watch -> addNotification(notifications, watch, status));
      }
    }
    if (minExpiryHeight <= block.height()) {
      collectExpired(notifications, block.height());
    }
    return notifications;
  }

  synchronized void removeSession(Session session) {
    removeWatches((_, watch) -> watch.session().equals(session));
  }

  /** Without blocks no watch expires, although its client may have stopped waiting. */
  synchronized void removeStaleWatches() {
    removeWatches((_, watch) -> watch.sweepNumber() != sweepNumber);
    sweepNumber++;
  }

  synchronized int size() {
    return watchCount;
  }

  private synchronized void addWatches(Session session, StatusRequest request, List<Hash> ids) {
    if (!request.getWatch() || session.isClosed()) {
      return;
    }
    if (watchCount + ids.size() > MAX_WATCHES) {
      throw new RequestFailure(
          Failure.Code.OVERLOADED,
          "the peer watches its limit of " + MAX_WATCHES + " transactions");
    }
    for (int i = 0; i < ids.size(); i++) {
      long expiryHeight = request.getTransactions(i).getExpiryHeight();
      Watch watch =
          new Watch(session, expiryHeight == 0 ? Long.MAX_VALUE : expiryHeight, sweepNumber);
      List<Watch> watches = watchesById.computeIfAbsent(ids.get(i), _ -> new ArrayList<>(1));
      removeMatching(
          watches,
          old -> old.session().equals(session) && old.expiryHeight() == watch.expiryHeight());
      watches.add(watch);
      watchCount++;
      minExpiryHeight = Math.min(minExpiryHeight, watch.expiryHeight());
    }
  }

  private synchronized void removeWatch(Hash id, Session session) {
    List<Watch> watches = watchesById.get(id);
    if (watches != null && removeMatching(watches, watch -> watch.session().equals(session))) {
      watchesById.remove(id);
    }
  }

  private void collectExpired(Map<Session, StatusResponse.Builder> notifications, long height) {
    minExpiryHeight = Long.MAX_VALUE;
    removeWatches(
        (id, watch) -> {
          if (watch.expiryHeight() > height) {
            minExpiryHeight = Math.min(minExpiryHeight, watch.expiryHeight());
            return false;
          }
          addNotification(
              notifications, watch, readExpiredStatus(id, watch.expiryHeight(), height));
          return true;
        });
  }

  /** Runs on the commit thread, where an exception would stop the peer. */
  private TransactionStatus readExpiredStatus(Hash id, long expiryHeight, long height) {
    try {
      return ledger.getTransactionStatus(id, expiryHeight, height);
    } catch (UncheckedIOException e) {
      return TransactionStatus.newBuilder()
          .setTransactionId(id.toByteString())
          .setState(TransactionStatus.State.UNKNOWN)
          .build();
    }
  }

  private void removeWatches(BiPredicate<Hash, Watch> filter) {
    watchesById
        .entrySet()
        .removeIf(
            entry -> removeMatching(entry.getValue(), watch -> filter.test(entry.getKey(), watch)));
  }

  /** Returns whether {@code watches} is empty afterwards. */
  private boolean removeMatching(List<Watch> watches, Predicate<Watch> filter) {
    watchCount -= watches.size();
    watches.removeIf(filter);
    watchCount += watches.size();
    return watches.isEmpty();
  }

  private static void addNotification(
      Map<Session, StatusResponse.Builder> notifications, Watch watch, TransactionStatus status) {
    notifications
        .computeIfAbsent(watch.session(), _ -> StatusResponse.newBuilder())
        .addStatuses(status);
  }
}
