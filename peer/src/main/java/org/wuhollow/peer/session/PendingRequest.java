package org.wuhollow.peer.session;

import org.wuhollow.protocol.SessionRequest;

/** A request that has been admitted and not yet answered. */
record PendingRequest(Session session, SessionRequest message, long arrivalNanos) {
  /** Returns the number of proposals, queries or transactions, and at least 1. */
  int countItems() {
    return Math.max(
        1,
        message.getEndorse().getProposalsCount()
            + message.getQuery().getQueriesCount()
            + message.getStatus().getTransactionsCount());
  }

  /** Returns the share of the queue that the request takes: roughly its microseconds of CPU. */
  long estimateCost() {
    return 20L + (message.hasStatus() ? 2L : 70L) * countItems() + message.getSerializedSize() / 16;
  }
}
