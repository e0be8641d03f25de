package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.apache.ratis.proto.RaftProtos.RaftRpcReplyProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteReplyProto;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.protocol.TermIndex;
import org.wuhollow.consensus.raft.RaftMessage.VoteReply;
import org.wuhollow.consensus.raft.RaftMessage.VoteRequest;

/**
 * The vote requests of the local candidate, each of which blocks a Ratis thread until its reply
 * arrives or the candidacy ends. Only the approved term's requests leave the node. Thread-safe.
 */
final class VoteCalls {
  private static final long NO_TERM = -1;

  private final Messenger messenger;
  private final long processNonce;
  private final Map<Integer, CompletableFuture<VoteReply>> repliesByVoterId = new HashMap<>();
  private long approvedTerm = NO_TERM;

  VoteCalls(Messenger messenger, long processNonce) {
    this.processNonce = processNonce;
    this.messenger = messenger;
  }

  /** Fails the calls of the previous candidacy, and lets requests for {@code term} pass. */
  synchronized void approveTerm(long term) {
    repliesByVoterId
        .values()
        .forEach(reply -> reply.completeExceptionally(new IOException("The candidacy has ended")));
    repliesByVoterId.clear();
    approvedTerm = term;
  }

  void cancelCalls() {
    approveTerm(NO_TERM);
  }

  synchronized void onReply(int voterId, VoteReply reply) {
    CompletableFuture<VoteReply> call = repliesByVoterId.get(voterId);
    if (call != null
        && reply.processNonce() == processNonce
        && reply.requestTerm() == approvedTerm) {
      call.complete(reply);
    }
  }

  RequestVoteReplyProto requestVote(RequestVoteRequestProto request) throws IOException {
    RaftRpcRequestProto header = request.getServerRequest();
    VoteReply reply;
    try {
      reply = startCall(request).get();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("The election has ended");
    } catch (ExecutionException e) {
      throw new IOException("No vote in term " + request.getCandidateTerm(), e);
    }
    // The voter's last entry stays unset. Given one, Ratis discards the votes of empty logs, which
    // would stall an election that the rejoin rule has made safe.
    return RequestVoteReplyProto.newBuilder()
        .setServerReply(
            RaftRpcReplyProto.newBuilder()
                .setRequestorId(header.getRequestorId())
                .setReplyId(header.getReplyId())
                .setSuccess(reply.isGranted()))
        .setTerm(reply.term())
        .build();
  }

  private synchronized CompletableFuture<VoteReply> startCall(RequestVoteRequestProto request)
      throws IOException {
    if (request.getPreVote() || request.getCandidateTerm() != approvedTerm) {
      throw new IOException("No election is approved for term " + request.getCandidateTerm());
    }
    int voterId =
        Membership.toOrdererId(RaftPeerId.valueOf(request.getServerRequest().getReplyId()));
    LogPosition logEnd =
        request.getCandidateLastEntry().getTerm() == 0
            ? LogPosition.EMPTY
            : LogPosition.fromTermIndex(TermIndex.valueOf(request.getCandidateLastEntry()));
    CompletableFuture<VoteReply> reply = new CompletableFuture<>();
    repliesByVoterId.put(voterId, reply);
    messenger.sendMessage(voterId, new VoteRequest(processNonce, approvedTerm, logEnd));
    return reply;
  }
}
