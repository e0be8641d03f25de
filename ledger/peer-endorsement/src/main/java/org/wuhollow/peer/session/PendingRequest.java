package org.wuhollow.peer.session;

import org.wuhollow.protocol.SessionRequest;

/** A request that has arrived and is not yet answered. */
record PendingRequest(Session session, SessionRequest message, long arrivalNanos) {
  private static final int HEAP_BYTES_PER_ITEM = 256;

  /** Above the real size, to keep the queues short that a commit or a closed session searches. */
  private static final int BYTES_PER_REQUEST = 4_096;

  /** Returns the number of proposals, queries or transactions, and at least 1. */
  int countItems() {
    return Math.max(
        1,
        message.getEndorse().getProposalsCount()
            + message.getCollect().getEndorse().getProposalsCount()
            + message.getQuery().getQueriesCount()
            + message.getStatus().getTransactionsCount());
  }

  /** A watch is not refused for load, which would delay the verdict of work that is done. */
  boolean isWatch() {
    return message.getStatus().getWatch();
  }

  /** Returns whether no transaction waits for the answer. */
  boolean isRead() {
    return message.hasQuery() || (message.hasStatus() && !isWatch());
  }

  long estimateHeapBytes() {
    return BYTES_PER_REQUEST
        + message.getSerializedSize()
        + (long) HEAP_BYTES_PER_ITEM * countItems();
  }
}
