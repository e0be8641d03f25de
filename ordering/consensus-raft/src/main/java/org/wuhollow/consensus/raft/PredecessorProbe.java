package org.wuhollow.consensus.raft;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Finds out which of the replicas that would stand before this one have failed with the leader, so
 * that the election does not wait for their turns. Followers otherwise hear only the leader.
 */
final class PredecessorProbe {
  /** A probe is a pre-vote request for this term, which every replica with a leader refuses. */
  static final long TERM = 0;

  /** Above the heartbeat interval, and early enough for the replies to precede the first turn. */
  private static final long LEADER_SILENCE_MS = 300;

  private static final long REPLY_TIMEOUT_MS = 200;
  private static final long NEVER = Long.MAX_VALUE;

  private final Set<Integer> silentIds = new HashSet<>();
  private long dueTimeMs = NEVER;
  private long replyDeadlineMs;

  void recordLeaderContact(long nowMs) {
    silentIds.clear();
    dueTimeMs = nowMs + LEADER_SILENCE_MS;
  }

  void cancel() {
    silentIds.clear();
    dueTimeMs = NEVER;
  }

  boolean isDue(long nowMs) {
    return nowMs >= dueTimeMs;
  }

  void recordRequests(List<Integer> predecessorIds, long nowMs) {
    silentIds.addAll(predecessorIds);
    dueTimeMs = NEVER;
    replyDeadlineMs = nowMs + REPLY_TIMEOUT_MS;
  }

  void recordReply(int ordererId) {
    silentIds.remove(ordererId);
  }

  /** Returns {@code deadlineMs}, less {@code turnMs} for each predecessor that has not replied. */
  long skipSilentTurns(long deadlineMs, long turnMs) {
    return silentIds.isEmpty()
        ? deadlineMs
        : Math.min(deadlineMs, Math.max(replyDeadlineMs, deadlineMs - turnMs * silentIds.size()));
  }
}
