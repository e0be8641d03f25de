package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.raft.RaftMessage.AppendReply;

/** The follower's side of replication: passes appends through the gate and into Ratis. */
final class AppendReceiver {
  private static final Logger LOGGER = LoggerFactory.getLogger(AppendReceiver.class);

  private final RaftState state;
  private final RejoinGate gate;
  private final Election election;
  private final Messenger messenger;

  /** Completes when every append so far has been written, or has failed. */
  private CompletableFuture<?> earlierAppends = CompletableFuture.completedFuture(null);

  private @Nullable RatisServer earlierAppendsServer;

  AppendReceiver(RaftState state, RejoinGate gate, Election election, Messenger messenger) {
    this.state = state;
    this.gate = gate;
    this.election = election;
    this.messenger = messenger;
  }

  void onRequest(int leaderId, AppendEntriesRequestProto request) throws IOException {
    if (!gate.isParticipating()
        || !request
            .getServerRequest()
            .getRequestorId()
            .equals(Membership.toPeerId(leaderId).toByteString())) {
      return;
    }
    long leaderTerm = request.getLeaderTerm();
    if (gate.isFenced(leaderTerm)) {
      // A quorum elected this leader, so the next term may exist. Ratis's refusal deposes it.
      state.raiseTerm(leaderTerm + 1);
    } else if (leaderTerm >= state.getTerm()) {
      // Inside an append, Ratis would adopt the term without making it durable.
      state.raiseTerm(leaderTerm);
      state.yieldToTerm(leaderTerm);
      election.onLeaderContact(leaderId, leaderTerm);
      gate.onLeaderContact();
    }
    try {
      replyWhenDurable(leaderId, request, state.appendEntries(request));
    } catch (IOException e) {
      // A failure of the disk reaches the node through the state machine instead.
      LOGGER.warn("Ratis refused an append of orderer {}: {}", leaderId, e.toString());
    }
  }

  /**
   * Ratis confirms a heartbeat or a repeated append at once, although the entries it refers to may
   * still await their fsync. Replying in order makes every success an acknowledgement.
   */
  private void replyWhenDurable(
      int leaderId,
      AppendEntriesRequestProto request,
      CompletableFuture<AppendEntriesReplyProto> result) {
    if (!state.getServer().equals(earlierAppendsServer)) {
      // The appends of a closed server may never complete.
      earlierAppendsServer = state.getServer();
      earlierAppends = CompletableFuture.completedFuture(null);
    }
    long previousIndex = request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    long matchIndex = previousIndex + request.getEntriesCount();
    long leaderTerm = request.getLeaderTerm();
    earlierAppends =
        earlierAppends
            .thenCompose(_ -> result)
            .thenAccept(
                reply ->
                    messenger.sendMessage(
                        leaderId,
                        new AppendReply(
                            leaderTerm, reply.toBuilder().setMatchIndex(matchIndex).build())))
            .exceptionally(
                failure -> {
                  LOGGER.warn("An append of orderer {} failed: {}", leaderId, failure.toString());
                  return null;
                });
  }
}
