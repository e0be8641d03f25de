package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.BinaryOperator;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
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
 *
 * <p>No fence is needed if all others answer, and one of them leads the highest term: no process
 * then relies on a forgotten promise, and the leader's log covers every forgotten acknowledgement.
 * ordering/models/resume-term.pml is the model of that case.
 */
final class RejoinGate {
  private static final Logger LOGGER = LoggerFactory.getLogger(RejoinGate.class);
  private static final long RESEND_INTERVAL_MS = 200;
  // The only holder of the learned log end can fail before it is elected. A new attempt then learns
  // a log end that some replica still has.
  private static final long CATCH_UP_TIMEOUT_MS = 5000;

  /** The wait for the last answers to a query. It covers the delay between reconnections. */
  private static final long RESUME_WAIT_MS = 1500;

  private static final long NEVER = Long.MAX_VALUE;

  private record Attempt(RejoinQuestion question, RejoinRound<RejoinReply> round) {}

  private final Membership membership;
  private final LongSupplier clockMs;
  private final RaftState state;
  private final Messenger messenger;
  private final DiskLostMarker marker;
  private final RandomGenerator random;

  private final Supplier<LogPosition> lastDecision;
  private @Nullable Attempt attempt;

  /**
   * Asks which decisions precede this start, after a vouch or a fence that neither all peers nor
   * enough established orderers have confirmed. All others can have old disks, and an update that
   * they have forgotten would otherwise count as fresh: this replica would then enter the next
   * epoch without a rejoin, although it may have voted there.
   */
  private @Nullable Attempt decisionQuery;

  private boolean arePeersChecked;
  private boolean mayLackPeerBlocks;
  private long nextResendMs;
  private long resumeDeadlineMs = NEVER;
  private long catchUpDeadlineMs;
  private boolean isParticipating;
  private boolean isEstablished;

  /** No vote or acknowledgement is given in this term or a lower one. */
  private long fencedTerm;

  /** The highest fence that this process has confirmed. */
  private long promisedTerm;

  /** No vote is given in the term in which this replica has resumed. */
  private long resumedTerm;

  /** No vote is given to a candidate whose log ends before this position. */
  private LogPosition learnedLogEnd = LogPosition.EMPTY;

  /** No entry at or after this position existed when this process started. */
  private LogPosition firstFreshPosition = LogPosition.MAX;

  /** The commit of an entry at or after this position proves that delivery has caught up. */
  private LogPosition catchUpPosition = LogPosition.MAX;

  RejoinGate(
      LongSupplier clockMs,
      Membership membership,
      RaftState state,
      Messenger messenger,
      DiskLostMarker marker,
      RandomGenerator random,
      Supplier<LogPosition> lastDecision) {
    this.lastDecision = lastDecision;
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
      catchUpPosition = LogPosition.EMPTY;
      firstFreshPosition = LogPosition.EMPTY;
      isParticipating = true;
      becomeEstablished();
    } else {
      startRound(RejoinPhase.QUERY, 0);
    }
  }

  void onPeersChecked(boolean isComplete) throws IOException {
    arePeersChecked = true;
    mayLackPeerBlocks = !isComplete;
    if (membership.getOtherIds().isEmpty()) {
      trustDisk();
    } else if (attempt != null) {
      advanceAttempt(attempt);
    }
  }

  /** Ends the rejoin on the ground that this disk holds everything this replica ever promised. */
  void trustDisk() throws IOException {
    // During that wait the rejoin has enough answers, and can still keep the leader.
    if (isEstablished || resumeDeadlineMs != NEVER) {
      return;
    }
    extendLogToLastDecision();
    if (!isParticipating) {
      isParticipating = true;
      catchUpPosition = LogPosition.atStartOfTerm(fencedTerm + 1);
      startDecisionQuery();
    }
    becomeEstablished();
    finishDecisionQuery();
  }

  /** Final blocks can be ahead of every log, and no election may then choose a log without them. */
  private void extendLogToLastDecision() throws IOException {
    state.skipTo(lastDecision.get());
  }

  private void startDecisionQuery() {
    startRound(RejoinPhase.QUERY, 0);
    decisionQuery = attempt;
    attempt = null;
  }

  private void finishDecisionQuery() {
    if (decisionQuery != null && decisionQuery.round().isCompleteWithLocalDisk()) {
      LogPosition highestLogEnd =
          decisionQuery.round().getContents().stream()
              .map(RejoinReply::logEnd)
              .reduce(state.getLogEnd(), BinaryOperator.maxBy(Comparator.naturalOrder()));
      decisionQuery = null;
      firstFreshPosition = new LogPosition(highestLogEnd.term(), highestLogEnd.index() + 1);
      catchUpPosition = Collections.max(List.of(catchUpPosition, highestLogEnd));
    }
  }

  boolean isEstablished() {
    return isEstablished;
  }

  /** Returns whether the replica votes, and {@code lastDelivered} covers all earlier decisions. */
  boolean isRejoinComplete(LogPosition lastDelivered) {
    return isEstablished && decisionQuery == null && !lastDelivered.isBefore(catchUpPosition);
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
        && term > resumedTerm
        && !candidateLogEnd.isBefore(learnedLogEnd)
        && !candidateLogEnd.isBefore(state.getLogEnd());
  }

  /** Returns the log end that this replica still has to reach, or the empty one. */
  LogPosition getLearnedLogEnd() {
    return learnedLogEnd;
  }

  LogPosition getFirstFreshPosition() {
    return firstFreshPosition;
  }

  List<Integer> getAwaitedOrdererIds() {
    return attempt == null
        ? List.of()
        : attempt.round().getWaitingForOrdererIds(toAnswer(createReply(attempt.question())));
  }

  void onLeaderContact() {
    catchUpDeadlineMs = clockMs.getAsLong() + CATCH_UP_TIMEOUT_MS;
  }

  void onTick() throws IOException {
    long nowMs = clockMs.getAsLong();
    if (attempt != null && nowMs >= resumeDeadlineMs) {
      advanceAttempt(attempt);
    }
    if (nowMs >= nextResendMs) {
      Stream.of(decisionQuery, attempt).filter(Objects::nonNull).forEach(this::sendQuestion);
    }
    if (attempt == null && !isEstablished && nowMs >= catchUpDeadlineMs) {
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
    if (decisionQuery != null
        && decisionQuery.round().addAnswer(senderId, reply.nonce(), toAnswer(reply))) {
      finishDecisionQuery();
    }
    Attempt current = attempt;
    if (current != null && current.round().addAnswer(senderId, reply.nonce(), toAnswer(reply))) {
      advanceAttempt(current);
    }
  }

  private void advanceAttempt(Attempt current) throws IOException {
    boolean isConfirmed = current.round().isConfirmedByOthers();
    if (!isConfirmed && arePeersChecked && current.round().haveAllAnswered()) {
      extendLogToLastDecision();
    }
    RejoinReply localReply = answerQuestion(current.question());
    if (!(isConfirmed || arePeersChecked) || !current.round().isComplete(toAnswer(localReply))) {
      resumeDeadlineMs = NEVER;
      return;
    }
    List<RejoinReply> replies = new ArrayList<>(current.round().getContents());
    replies.add(localReply);
    long term = current.question().term();
    switch (current.question().phase()) {
      case QUERY -> finishQuery(replies);
      case RAISE -> {
        // Its own answers must show this term before it can rely on another replica's fence.
        state.raiseTerm(term + 1);
        startRound(RejoinPhase.FENCE, term + 1);
      }
      case FENCE -> {
        boolean areDecisionsKnown = !mayLackPeerBlocks || current.round().isCompleteWithLocalDisk();
        LogPosition nextTermStart = LogPosition.atStartOfTerm(term + 1);
        startParticipating(
            Collections.max(replies.stream().map(RejoinReply::logEnd).toList()),
            nextTermStart,
            areDecisionsKnown ? nextTermStart : LogPosition.MAX);
        if (!areDecisionsKnown) {
          startDecisionQuery();
        }
      }
    }
  }

  private void finishQuery(List<RejoinReply> replies) throws IOException {
    long term = replies.stream().mapToLong(RejoinReply::term).max().orElseThrow();
    LogPosition leaderLogEnd =
        replies.stream()
            .filter(RejoinReply::isLeader)
            .map(RejoinReply::logEnd)
            .filter(logEnd -> logEnd.term() == term)
            .findAny()
            .orElse(null);
    long nowMs = clockMs.getAsLong();
    boolean isAnswerMissing = replies.size() < membership.ordererIds().size();
    if (isAnswerMissing && nowMs < resumeDeadlineMs) {
      resumeDeadlineMs = Math.min(resumeDeadlineMs, nowMs + RESUME_WAIT_MS);
    } else if (isAnswerMissing || leaderLogEnd == null || term <= promisedTerm) {
      startRound(RejoinPhase.RAISE, term);
    } else {
      state.raiseTerm(term);
      fencedTerm = term - 1;
      resumedTerm = term;
      startParticipating(
          leaderLogEnd, leaderLogEnd, new LogPosition(term, leaderLogEnd.index() + 1));
    }
  }

  private RejoinReply answerQuestion(RejoinQuestion question) throws IOException {
    state.raiseTerm(question.term());
    if (question.phase() == RejoinPhase.FENCE) {
      promisedTerm = Math.max(promisedTerm, question.term());
    }
    if (question.phase() == RejoinPhase.FENCE && question.term() > fencedTerm) {
      fencedTerm = question.term();
      if (state.getTerm() == fencedTerm) {
        // A candidate or leader of the fenced term would count its own vote or log.
        state.yieldToTerm(fencedTerm);
      }
    }
    return createReply(question);
  }

  private RejoinReply createReply(RejoinQuestion question) {
    RejoinStatus rejoinStatus =
        isEstablished ? RejoinStatus.ESTABLISHED : marker.getInitialRejoinStatus();
    return new RejoinReply(
        question.nonce(), rejoinStatus, state.getTerm(), state.getLogEnd(), state.isLeader());
  }

  private void startRound(RejoinPhase phase, long term) {
    resumeDeadlineMs = NEVER;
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

  private void startParticipating(
      LogPosition highestLogEnd, LogPosition newCatchUpPosition, LogPosition freshPosition) {
    LOGGER.info(
        "Orderer {} takes part from term {}, with the log end {}",
        membership.selfId(),
        freshPosition.term(),
        highestLogEnd);
    resumeDeadlineMs = NEVER;
    attempt = null;
    isParticipating = true;
    learnedLogEnd = highestLogEnd;
    firstFreshPosition = Collections.min(List.of(firstFreshPosition, freshPosition));
    catchUpPosition = Collections.min(List.of(catchUpPosition, newCatchUpPosition));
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
