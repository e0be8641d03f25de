package org.wuhollow.consensus.raft;

import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.wuhollow.orderer.rejoin.RejoinStatus;

/**
 * What replicas send to each other. A {@code requestTerm} ties a reply to its request, and a {@code
 * processNonce} to the process that sent it: a later one can be in the same term again.
 */
sealed interface RaftMessage {
  /** The rounds of a rejoin, in order. */
  enum RejoinPhase {
    /** Asks for the responder's term. */
    QUERY,
    /** Makes the responder hold the highest term learned, so that the next term may exist. */
    RAISE,
    /** Makes the responder hold the next term and cease to vote or acknowledge up to it. */
    FENCE
  }

  record RejoinQuestion(long nonce, RejoinPhase phase, long term) implements RaftMessage {}

  record RejoinReply(
      long nonce, RejoinStatus rejoinStatus, long term, LogPosition logEnd, boolean isLeader)
      implements RaftMessage {}

  /** Asks whether the sender, which holds {@code term}, may stand for the next term. */
  record PreVoteRequest(long processNonce, long term, LogPosition logEnd) implements RaftMessage {}

  record PreVoteReply(long processNonce, long requestTerm, long term, boolean isGranted)
      implements RaftMessage {}

  record VoteRequest(long processNonce, long term, LogPosition logEnd) implements RaftMessage {}

  record VoteReply(long processNonce, long requestTerm, long term, boolean isGranted)
      implements RaftMessage {}

  /** The sender has ceased to lead in {@code term}, so that another may. */
  record Resignation(long term) implements RaftMessage {}

  /** The sender finds that the leader of {@code term} orders more slowly than another would. */
  record SlownessReport(long term) implements RaftMessage {}

  record AppendRequest(AppendEntriesRequestProto request) implements RaftMessage {}

  /** On success, the reply's match index is set for heartbeats too, and is durable. */
  record AppendReply(long requestTerm, AppendEntriesReplyProto reply) implements RaftMessage {}

  /**
   * Tells a follower that the leader has purged the entries it needs, up to {@code purgedIndex}.
   */
  record CatchUpRequired(long purgedIndex) implements RaftMessage {}
}
