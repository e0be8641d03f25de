package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.raft.RaftMessage.PreVoteReply;
import org.wuhollow.consensus.raft.RaftMessage.PreVoteRequest;
import org.wuhollow.consensus.raft.RaftMessage.Resignation;
import org.wuhollow.consensus.raft.RaftMessage.SlownessReport;
import org.wuhollow.consensus.raft.RaftMessage.VoteReply;
import org.wuhollow.consensus.raft.RaftMessage.VoteRequest;

/**
 * Decides when this replica stands for election, and answers the other candidates.
 *
 * <p>A pre-vote precedes every election. It keeps a replica that was cut off from deposing a
 * working leader, and each grant durably raises the voter to the candidate's term, which gives
 * {@link RejoinGate} its invariant. Replicas stand in the order of their IDs, counted from the last
 * leader, so that votes rarely split.
 */
final class Election {
  private static final Logger LOGGER = LoggerFactory.getLogger(Election.class);
  private static final long LEADER_TIMEOUT_MS = 500;
  // Shorter than the first candidate's timeout by more than a heartbeat interval, so that it finds
  // the others ready to vote.
  private static final long LEADER_LIVENESS_MS = 400;
  // Longer than a pre-vote plus the delay of a vote request, between sites 60 ms apart.
  private static final long RANK_STEP_MS = 150;
  private static final long RETRY_INTERVAL_MS = ElectionBackoff.RETRY_INTERVAL_MS;
  private static final long SLOWNESS_REPORT_VALIDITY_MS = 1000;

  private final Membership membership;
  private final LongSupplier clockMs;
  private final RaftState state;
  private final RejoinGate gate;
  private final Messenger messenger;
  private final RandomGenerator random;
  private final long processNonce;
  private final ElectionBackoff backoff = new ElectionBackoff();
  private final PredecessorProbe probe = new PredecessorProbe();
  private final Map<Integer, Long> slownessReportTimesMs = new HashMap<>();
  private final Set<Integer> preVoterIds = new HashSet<>();

  private long observedTerm = -1;
  private long deadlineMs;

  private int lastLeaderId;
  private long lastLeaderTerm = -1;
  private long firstLeaderContactMs;
  private long lastLeaderContactMs;
  private long suspectedTerm = -1;
  private boolean hasResigned;

  /** Whether the deadline ends a wait for a leader or for votes, which a stall can explain. */
  private boolean isAwaitingOthers;

  Election(
      LongSupplier clockMs,
      Membership membership,
      RaftState state,
      RejoinGate gate,
      Messenger messenger,
      RandomGenerator random,
      long processNonce) {
    this.processNonce = processNonce;
    this.membership = membership;
    this.clockMs = clockMs;
    this.state = state;
    this.gate = gate;
    this.messenger = messenger;
    this.random = random;
    this.lastLeaderId = membership.ordererIds().getFirst();
  }

  /** Returns the leader of {@code term}, or 0 if none is known. */
  int getLeaderId(long term) {
    if (state.isLeader()) {
      return membership.selfId();
    }
    return lastLeaderTerm == term && lastLeaderId != membership.selfId() ? lastLeaderId : 0;
  }

  /** Records an append of the leader of the current term. */
  void onLeaderContact(int leaderId, long term) {
    observedTerm = term;
    lastLeaderId = leaderId;
    if (lastLeaderTerm != term) {
      firstLeaderContactMs = clockMs.getAsLong();
    }
    lastLeaderTerm = term;
    if (term != suspectedTerm) {
      preVoterIds.clear();
      lastLeaderContactMs = clockMs.getAsLong();
      probe.recordLeaderContact(lastLeaderContactMs);
      isAwaitingOthers = true;
      deadlineMs =
          lastLeaderContactMs
              + LEADER_TIMEOUT_MS
              + backoff.getSilenceExtensionMs()
              + getRankDelayMs();
    }
  }

  /** Records the term of the last delivered decision. A leader that is only heard has not won. */
  void recordDecisionTerm(long term) {
    if (term == lastLeaderTerm && term == state.getTerm()) {
      backoff.onDecidingTerm(Math.max(0, lastLeaderContactMs - firstLeaderContactMs));
    }
  }

  /** Treats the leader of {@code term} as dead, or as alive again. A quorum can then replace it. */
  void setLeaderSuspected(long term, boolean isSuspected) {
    if (isSuspected && suspectedTerm != term && lastLeaderTerm == term && term == state.getTerm()) {
      long nowMs = clockMs.getAsLong();
      lastLeaderContactMs = nowMs - LEADER_LIVENESS_MS;
      isAwaitingOthers = false;
      deadlineMs = Math.min(deadlineMs, nowMs + getRankDelayMs());
    }
    suspectedTerm = isSuspected ? term : -1;
  }

  /** From the next {@link #checkDeadline} on, this replica only follows and votes. */
  void resign() {
    hasResigned = true;
  }

  void reportSlowLeader(long term) {
    int leaderId = getLeaderId(term);
    if (leaderId != 0 && !state.isLeader()) {
      messenger.sendMessage(leaderId, new SlownessReport(term));
    }
  }

  /** Steps down once half of the followers agree. A single one may have a slow link itself. */
  void onSlownessReport(int followerId, long term) throws IOException {
    if (!state.isLeader() || term != state.getTerm()) {
      return;
    }
    long nowMs = clockMs.getAsLong();
    slownessReportTimesMs.put(followerId, nowMs);
    slownessReportTimesMs.values().removeIf(timeMs -> nowMs - timeMs > SLOWNESS_REPORT_VALIDITY_MS);
    if (slownessReportTimesMs.size() >= Math.max(2, membership.getQuorumSize() - 1)) {
      LOGGER.info(
          "Ceasing to lead in term {}: orderers {} report slow decisions",
          term,
          slownessReportTimesMs.keySet());
      slownessReportTimesMs.clear();
      stepDownIfLeader(term);
      // Its election timeout ends after those of all other orderers.
      deadlineMs = nowMs + LEADER_TIMEOUT_MS + membership.ordererIds().size() * RANK_STEP_MS;
    }
  }

  /** The successor of {@code leaderId} stands at once, and the others in their usual order. */
  void onResignation(int leaderId, long term) {
    if (term == state.getTerm() && getLeaderId(term) == leaderId) {
      lastLeaderTerm = -1;
      probe.cancel();
      isAwaitingOthers = false;
      deadlineMs = clockMs.getAsLong() + getRankDelayMs() - RANK_STEP_MS;
    }
  }

  /** Starts a pre-vote if one is due, and returns the time of the next one. */
  long checkDeadline() throws IOException {
    long nowMs = clockMs.getAsLong();
    long term = state.getTerm();
    if (hasResigned) {
      stepDownIfLeader(term);
      return Long.MAX_VALUE;
    }
    if (state.isLeader()) {
      onLeaderContact(membership.selfId(), term);
    } else if (term != observedTerm || !gate.isEstablished()) {
      // A fence or a pre-vote has ended the leader's term, so there is no leader to wait for.
      if (term != observedTerm || deadlineMs < nowMs + getRankDelayMs()) {
        deadlineMs = nowMs + getRankDelayMs();
      }
      observedTerm = term;
      probe.cancel();
      isAwaitingOthers = false;
      preVoterIds.clear();
    }
    if (!gate.isEstablished() || state.isLeader()) {
      return Long.MAX_VALUE;
    }
    if (nowMs >= getExtendedDeadlineMs()) {
      startPreVote(term);
    } else if (isAwaitingOthers && probe.isDue(nowMs)) {
      List<Integer> predecessorIds = listPredecessorIds();
      probe.recordRequests(predecessorIds, nowMs);
      messenger.sendMessage(
          predecessorIds,
          new PreVoteRequest(processNonce, PredecessorProbe.TERM, state.getLogEnd()));
    }
    return getExtendedDeadlineMs();
  }

  void recordStall(long delayMs) {
    backoff.recordStall(delayMs, clockMs.getAsLong());
  }

  long getStallMs() {
    return backoff.getStallMs(clockMs.getAsLong());
  }

  private long getExtendedDeadlineMs() {
    return probe.skipSilentTurns(deadlineMs, RANK_STEP_MS)
        + (isAwaitingOthers ? 2 * getStallMs() : 0);
  }

  void onPreVoteRequest(int candidateId, PreVoteRequest request) throws IOException {
    boolean isGranted =
        request.term() >= state.getTerm()
            && gate.mayVoteFor(request.term() + 1, request.logEnd())
            && (request.term() > state.getTerm() || !hasLiveLeaderOtherThan(candidateId));
    if (isGranted) {
      probe.cancel();
      state.raiseTerm(request.term());
      observedTerm = request.term();
      deadlineMs =
          Math.max(deadlineMs, clockMs.getAsLong() + RANK_STEP_MS + random.nextLong(RANK_STEP_MS));
    }
    messenger.sendMessage(
        candidateId,
        new PreVoteReply(request.processNonce(), request.term(), state.getTerm(), isGranted));
  }

  void onPreVoteReply(int voterId, PreVoteReply reply) throws IOException {
    probe.recordReply(voterId);
    state.raiseTerm(reply.term());
    long term = state.getTerm();
    if (reply.isGranted()
        && reply.processNonce() == processNonce
        && reply.requestTerm() == term
        && term == observedTerm
        && !preVoterIds.isEmpty()) {
      preVoterIds.add(voterId);
      startElectionIfGranted(term);
    }
  }

  void onVoteRequest(int candidateId, VoteRequest request) throws IOException {
    boolean isGranted = false;
    if (gate.mayVoteFor(request.term(), request.logEnd())) {
      if (request.term() > state.getTerm()) {
        state.yieldToTerm(request.term());
      }
      isGranted = state.getServer().requestVote(candidateId, request);
    }
    if (isGranted) {
      awaitElection(request.term());
    }
    messenger.sendMessage(
        candidateId,
        new VoteReply(request.processNonce(), request.term(), state.getTerm(), isGranted));
  }

  private void stepDownIfLeader(long term) throws IOException {
    if (state.isLeader()) {
      messenger.sendMessage(membership.getOtherIds(), new Resignation(term));
      state.becomeFollower(term);
    }
  }

  private void startPreVote(long term) throws IOException {
    if (state.getServer().getInfo().isCandidate()) {
      state.becomeFollower(term);
    }
    deadlineMs = clockMs.getAsLong() + RETRY_INTERVAL_MS + random.nextLong(RETRY_INTERVAL_MS);
    probe.cancel();
    isAwaitingOthers = false;
    // Grants to an earlier request of this term stay valid, so a slow network still elects.
    preVoterIds.add(membership.selfId());
    messenger.sendMessage(
        membership.getOtherIds(), new PreVoteRequest(processNonce, term, state.getLogEnd()));
    startElectionIfGranted(term);
  }

  private void startElectionIfGranted(long term) throws IOException {
    if (preVoterIds.size() >= membership.getQuorumSize()) {
      state.startElectionAfter(term);
      awaitElection(term + 1);
    }
  }

  /** Gives the election of {@code term} time to end: the more have failed, the longer. */
  private void awaitElection(long term) {
    observedTerm = term;
    preVoterIds.clear();
    probe.cancel();
    long intervalMs = backoff.startElection();
    isAwaitingOthers = true;
    deadlineMs = clockMs.getAsLong() + intervalMs + random.nextLong(intervalMs);
  }

  private boolean hasLiveLeaderOtherThan(int candidateId) {
    int leaderId = getLeaderId(state.getTerm());
    return leaderId != 0
        && leaderId != candidateId
        && clockMs.getAsLong() - lastLeaderContactMs < LEADER_LIVENESS_MS;
  }

  private long getRankDelayMs() {
    return getRank(membership.selfId()) * RANK_STEP_MS;
  }

  private List<Integer> listPredecessorIds() {
    return membership.getOtherIds().stream()
        .filter(id -> id != lastLeaderId && getRank(id) < getRank(membership.selfId()))
        .toList();
  }

  private int getRank(int ordererId) {
    List<Integer> ordererIds = membership.ordererIds();
    int distance = ordererIds.indexOf(ordererId) - ordererIds.indexOf(lastLeaderId);
    return Math.floorMod(distance, ordererIds.size());
  }
}
