package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.raft.RaftMessage.RejoinPhase;
import org.wuhollow.consensus.raft.RaftMessage.RejoinQuestion;
import org.wuhollow.consensus.raft.RaftMessage.RejoinReply;
import org.wuhollow.orderer.rejoin.DiskLostMarker;
import org.wuhollow.orderer.rejoin.RejoinAnswer;
import org.wuhollow.orderer.rejoin.RejoinRound;
import org.wuhollow.orderer.rejoin.RejoinStatus;

/**
 * Runs the rejoin rule for this replica, answers the rejoins of the others, and decides which votes
 * and acknowledgements are allowed. ordering/models/rejoin-raft.pml is its model.
 *
 * <p>The rule rests on one invariant: a replica holds term T only after a quorum has durably held
 * T-1. If v is the highest term among enough answers, this replica therefore did nothing above v+1
 * before it started. The RAISE round keeps the invariant when the fence creates term v+1.
 */
final class RejoinGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(RejoinGate.class);
  private static final long RESEND_INTERVAL_MS = 200;
  // The only holder of the learned log end can fail before it is elected. A new attempt then learns
  // a log end that some replica still has.
  private static final long CATCH_UP_TIMEOUT_MS = 5000;

  private record Attempt(RejoinQuestion question, RejoinRound<RejoinReply> round) {}

  private final Membership membership;
  private final LongSupplier clockMs;
  private final RaftState state;
  private final Messenger messenger;
  private final DiskLostMarker marker;
  private final RandomGenerator random;

  private @Nullable Attempt attempt;
  private long nextResendMs;
  private long catchUpDeadlineMs;
  private boolean isParticipating;
  private boolean isEstablished;

  /** No vote or acknowledgement is given in this term or a lower one. */
  private long fencedTerm;

  /** No vote is given to a candidate whose log ends before this position. */
  private LogPosition learnedLogEnd = LogPosition.EMPTY;

  /** No entry of this term or a higher one existed when this process started. */
  private long firstFreshTerm = Long.MAX_VALUE;

  /** The commit of an entry of this term or a higher one proves that delivery has caught up. */
  private long firstActiveTerm = Long.MAX_VALUE;

  RejoinGate(
      LongSupplier clockMs,
      Membership membership,
      RaftState state,
      Messenger messenger,
      DiskLostMarker marker,
      RandomGenerator random) {
    this.membership = membership;
    this.clockMs = clockMs;
    this.state = state;
    this.messenger = messenger;
    this.marker = marker;
    this.random = random;
  }

  void start(boolean isContinuation) throws IOException {
    // A fence never exceeds the durable term, so this restores every promise that the disk knows.
    fencedTerm = state.getTerm();
    if (isContinuation) {
      firstActiveTerm = 0;
    }
    if (isContinuation || membership.getOtherIds().isEmpty()) {
      trustDisk();
    } else {
      startRound(RejoinPhase.QUERY, 0);
    }
  }

  /** Ends the rejoin on the ground that this disk holds everything this replica ever promised. */
  void trustDisk() throws IOException {
    if (!isEstablished) {
      isParticipating = true;
      firstFreshTerm = 0;
      firstActiveTerm = Math.min(firstActiveTerm, fencedTerm + 1);
      becomeEstablished();
    }
  }

  boolean isEstablished() {
    return isEstablished;
  }

  /** Returns whether the replica votes, and {@code lastDelivered} covers all earlier decisions. */
  boolean isRejoinComplete(LogPosition lastDelivered) {
    return isEstablished && lastDelivered.term() >= firstActiveTerm;
  }

  /** Returns whether the fence is in place, so that appends may reach Ratis. */
  boolean isParticipating() {
    return isParticipating;
  }

  boolean isFenced(long term) {
    return term <= fencedTerm;
  }

  boolean mayVoteFor(long term, LogPosition candidateLogEnd) {
    return isParticipating
        && !isFenced(term)
        && !candidateLogEnd.isBefore(learnedLogEnd)
        && !candidateLogEnd.isBefore(state.getLogEnd());
  }

  /** Returns the log end that a disk must hold in order to replace this rejoin. */
  LogPosition getRequiredLogEnd() {
    return Collections.max(List.of(state.getDurableLogEnd(), learnedLogEnd));
  }

  long getFirstFreshTerm() {
    return firstFreshTerm;
  }

  List<Integer> getAwaitedOrdererIds() {
    return attempt == null ? List.of() : attempt.round().getWaitingForOrdererIds();
  }

  void onLeaderContact() {
    catchUpDeadlineMs = clockMs.getAsLong() + CATCH_UP_TIMEOUT_MS;
  }

  void onTick() throws IOException {
    long nowMs = clockMs.getAsLong();
    if (attempt != null && nowMs >= nextResendMs) {
      sendQuestion(attempt);
    } else if (attempt == null && !isEstablished && nowMs >= catchUpDeadlineMs) {
      startRound(RejoinPhase.QUERY, 0);
    }
  }

  /** Completes the rejoin once the disk holds the learned log end. */
  void checkCatchUp() throws IOException {
    if (isParticipating && !isEstablished && !state.getDurableLogEnd().isBefore(learnedLogEnd)) {
      becomeEstablished();
    }
  }

  void onQuestion(int senderId, RejoinQuestion question) throws IOException {
    messenger.sendMessage(senderId, answerQuestion(question));
  }

  void onReply(int senderId, RejoinReply reply) throws IOException {
    Attempt current = attempt;
    if (current == null || !current.round().addAnswer(senderId, reply.nonce(), toAnswer(reply))) {
      return;
    }
    RejoinReply localReply = answerQuestion(current.question());
    if (!current.round().isComplete(toAnswer(localReply))) {
      return;
    }
    List<RejoinReply> replies = new ArrayList<>(current.round().getContents());
    replies.add(localReply);
    long term = current.question().term();
    switch (current.question().phase()) {
      case QUERY ->
          startRound(
              RejoinPhase.RAISE, replies.stream().mapToLong(RejoinReply::term).max().orElseThrow());
      case RAISE -> startRound(RejoinPhase.FENCE, term + 1);
      case FENCE ->
          startParticipating(
              term, Collections.max(replies.stream().map(RejoinReply::logEnd).toList()));
    }
  }

  private RejoinReply answerQuestion(RejoinQuestion question) throws IOException {
    state.raiseTerm(question.term());
    if (question.phase() == RejoinPhase.FENCE && question.term() > fencedTerm) {
      fencedTerm = question.term();
      if (state.getTerm() == fencedTerm) {
        // A candidate or leader of the fenced term would count its own vote or log.
        state.yieldToTerm(fencedTerm);
      }
    }
    RejoinStatus rejoinStatus =
        isEstablished ? RejoinStatus.ESTABLISHED : marker.getInitialRejoinStatus();
    return new RejoinReply(question.nonce(), rejoinStatus, state.getTerm(), state.getLogEnd());
  }

  private void startRound(RejoinPhase phase, long term) {
    long nonce = random.nextLong();
    attempt =
        new Attempt(
            new RejoinQuestion(nonce, phase, term),
            new RejoinRound<>(
                membership.selfId(),
                membership.ordererIds(),
                membership.getQuorumSize(),
                0,
                nonce));
    sendQuestion(attempt);
  }

  private void sendQuestion(Attempt current) {
    nextResendMs = clockMs.getAsLong() + RESEND_INTERVAL_MS;
    messenger.sendMessage(current.round().getMissingOrdererIds(), current.question());
  }

  private void startParticipating(long fenceTerm, LogPosition highestLogEnd) {
    LOGGER.info(
        "Orderer {} takes part from term {}, with the log end {}",
        membership.selfId(),
        fenceTerm + 1,
        highestLogEnd);
    attempt = null;
    isParticipating = true;
    learnedLogEnd = highestLogEnd;
    firstFreshTerm = Math.min(firstFreshTerm, fenceTerm + 1);
    firstActiveTerm = Math.min(firstActiveTerm, fenceTerm + 1);
    catchUpDeadlineMs = clockMs.getAsLong() + CATCH_UP_TIMEOUT_MS;
  }

  private void becomeEstablished() throws IOException {
    marker.clear();
    attempt = null;
    isEstablished = true;
    // From here on the own log, which holds every entry that could commit, bounds the votes.
    learnedLogEnd = LogPosition.EMPTY;
  }

  private static RejoinAnswer<RejoinReply> toAnswer(RejoinReply reply) {
    // A crash-tolerant replica cannot tell whether an entry committed, so any entry counts.
    return new RejoinAnswer<>(reply.rejoinStatus(), !reply.logEnd().isEmpty(), reply);
  }
}
