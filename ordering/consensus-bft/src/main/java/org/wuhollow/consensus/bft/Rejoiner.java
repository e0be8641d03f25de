package org.wuhollow.consensus.bft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Membership;
import org.wuhollow.consensus.bft.message.Message.RejoinRequest;
import org.wuhollow.consensus.bft.message.Message.RejoinResponse;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.orderer.rejoin.DiskLostMarker;
import org.wuhollow.orderer.rejoin.RejoinAnswer;
import org.wuhollow.orderer.rejoin.RejoinRound;
import org.wuhollow.orderer.rejoin.RejoinStatus;

/**
 * Keeps a replica from voting after a start until it cannot contradict a vote that it forgot.
 *
 * <pre>
 * QUERYING          -> FENCING      enough answers; the highest certified view is v
 * QUERYING          -> OBSERVING    the same, and no certificate for view v+1 can have existed
 * OBSERVING         -> SYNCING      a window above the highest lock is locked and decided here
 * OBSERVING         -> FENCING      the view ends, or decides nothing without this replica
 * FENCING           -> CATCHING_UP  enough answers from view v+2 or later; the highest lock is kept
 * QUERYING, FENCING -> VOUCHED      the operator vouches for the disk
 * VOUCHED           -> SYNCING      the view of the last run has ended
 * CATCHING_UP       -> SYNCING      the entries up to that lock are here
 * SYNCING           -> COMPLETE     all of that is durable
 * </pre>
 *
 * <p>Every earlier decision is at most the highest lock, and a replica votes at most one window
 * above a decision. OBSERVING thus outwaits all forgotten votes; ordering/models/resume-view.pml
 * checks it.
 */
final class Rejoiner {
  private static final long OBSERVATION_TIMEOUT_MS = 3 * Timeouts.TICK_MS;

  private enum State {
    QUERYING,
    OBSERVING,
    FENCING,
    VOUCHED,
    CATCHING_UP,
    SYNCING,
    COMPLETE
  }

  private final Environment environment;
  private final ReplicaStore store;
  private final DiskLostMarker marker;
  private final RandomGenerator random;
  private final Runnable onComplete;
  private final long initialView;
  private final boolean isNewEpoch;
  private State state = State.QUERYING;
  private RejoinRound<Certificate> round;

  /** The lowest view in which this replica may vote; 0 while that is unknown. */
  private long minView;

  /** The highest view when the query was complete. */
  private long queriedView;

  /**
   * No earlier process has wished to leave this view or a later one. A vouch sets no such bound,
   * because markers do not cover the wishes of a process that was still rejoining.
   */
  private long firstRememberedView = Long.MAX_VALUE;

  private final Map<Integer, Long> uncontestedViewsByOrderer = new TreeMap<>();
  private long maxForgottenSequence;
  private long observedSequence;
  private long stalledMs;
  private boolean arePeersChecked;
  private boolean mayLackPeerBlocks;

  /**
   * After a vouch, or a fence that neither all peers nor enough established orderers have
   * confirmed, the round goes on until its answers show which decisions precede this start. All
   * others can have old disks, and an update that they have forgotten would otherwise count as
   * fresh: this replica would then enter the next epoch without a rejoin, although it may have
   * voted there.
   */
  private boolean isLearningDecisions;

  /** Extends every decision that was made before this process started. */
  private Certificate learnedLock = Certificate.ORIGIN;

  Rejoiner(
      Environment environment,
      DiskLostMarker marker,
      RandomGenerator random,
      boolean isContinuation,
      Runnable onComplete) {
    this.environment = environment;
    this.store = environment.store();
    this.marker = marker;
    this.random = random;
    this.onComplete = onComplete;
    this.initialView = store.getView();
    this.arePeersChecked = !environment.durability().attestor().checksPeers();
    this.round = createRound(environment.membership(), random);
    this.isNewEpoch = isContinuation && marker.getInitialRejoinStatus() == RejoinStatus.DISK_LOST;
    if (isNewEpoch) {
      // The directory is empty because the epoch is new, so there is no vote to forget.
      state = State.CATCHING_UP;
      firstRememberedView = Membership.FIRST_VIEW;
    }
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  boolean isNewEpoch() {
    return isNewEpoch;
  }

  boolean isFreshDecision(long sequence) {
    return isComplete() && !isLearningDecisions && sequence > learnedLock.getSequence();
  }

  RejoinStatus getRejoinStatus() {
    return isComplete() ? RejoinStatus.ESTABLISHED : marker.getInitialRejoinStatus();
  }

  boolean remembersWishesOfView() {
    return isComplete() && store.getView() >= firstRememberedView;
  }

  boolean needsNextView() {
    return store.getView() < minView;
  }

  /** Returns the entry whose ancestors this replica must fetch before it votes. */
  EntryId getTargetId() {
    return state == State.CATCHING_UP ? learnedLock.getEntryId() : EntryId.ORIGIN;
  }

  List<Integer> listAwaitedOrdererIds() {
    return isCollectingAnswers() ? round.getWaitingForOrdererIds(createLocalAnswer()) : List.of();
  }

  boolean isExpected(RejoinResponse response) {
    return (isCollectingAnswers() || state == State.OBSERVING || isLearningDecisions)
        && response.nonce() == round.getNonce();
  }

  /** The store must already hold the response's certificates, or higher ones. */
  void addResponse(int senderId, RejoinResponse response) {
    long view = Math.max(Membership.FIRST_VIEW, response.viewCertificate().getView());
    if (response.isViewUncontested()) {
      uncontestedViewsByOrderer.put(senderId, view);
    }
    if (view >= minView) {
      // Only a verified lock proves a decision, and the store holds the highest one.
      round.addAnswer(
          senderId,
          response.nonce(),
          new RejoinAnswer<>(response.rejoinStatus(), false, response.lock()));
    }
  }

  void onPeersChecked(boolean isComplete) {
    arePeersChecked = true;
    mayLackPeerBlocks = !isComplete;
  }

  void vouchForDisk() {
    if (isCollectingAnswers()) {
      isLearningDecisions = true;
      state = State.VOUCHED;
      minView = initialView + 1;
      sendRequests();
    }
  }

  void sendRequests() {
    RejoinRequest request = new RejoinRequest(round.getNonce(), minView);
    if (state == State.VOUCHED) {
      environment.outbox().broadcast(request);
    } else if (isCollectingAnswers() || isLearningDecisions) {
      round.getMissingOrdererIds().forEach(id -> environment.outbox().send(id, request));
    }
  }

  void advance() {
    if (isLearningDecisions && state != State.CATCHING_UP && round.isCompleteWithLocalDisk()) {
      isLearningDecisions = false;
      learnedLock = store.getLock();
    }
    if (state == State.QUERYING && isRoundComplete()) {
      queriedView = store.getView();
      firstRememberedView = queriedView + 2;
      maxForgottenSequence = store.getLock().getSequence() + environment.settings().windowSize();
      state = State.OBSERVING;
    }
    if (state == State.OBSERVING) {
      observeView();
    }
    if (state == State.FENCING && !needsNextView() && isRoundComplete()) {
      state = State.CATCHING_UP;
      learnedLock = store.getLock();
      isLearningDecisions = mayLackPeerBlocks && !round.isCompleteWithLocalDisk();
    }
    if ((state == State.CATCHING_UP && hasLearnedEntries())
        || (state == State.VOUCHED && !needsNextView())) {
      state = State.SYNCING;
      store.runWhenDurable(this::complete);
    }
  }

  void onTick() {
    long committedSequence = environment.chain().getHighestCommit().getSequence();
    boolean isAdvancing =
        committedSequence > observedSequence
            || committedSequence > environment.chain().getDecidedSequence();
    observedSequence = committedSequence;
    stalledMs =
        (state != State.OBSERVING || (isAdvancing && isViewUncontested()))
            ? 0
            : stalledMs + Timeouts.TICK_MS;
  }

  private void observeView() {
    Membership membership = environment.membership();
    if (store.getView() > queriedView
        || store.getLock().getView() < queriedView
        || !uncontestedViewsByOrderer.containsValue(queriedView)
        || membership.getLeaderId(queriedView) == membership.selfId()
        || stalledMs > OBSERVATION_TIMEOUT_MS) {
      state = State.FENCING;
      minView = queriedView + 2;
      round = createRound(membership, random);
      sendRequests();
    } else if (isViewUncontested()
        && environment.chain().getDecidedView() == queriedView
        && Math.min(environment.chain().getDecidedSequence(), store.getLock().getSequence())
            >= maxForgottenSequence) {
      state = State.SYNCING;
      learnedLock = store.getLock();
      firstRememberedView = queriedView + 1;
      store.runWhenDurable(this::complete);
    }
  }

  /** Every quorum of wishes would include a correct orderer among those that deny having wished. */
  private boolean isViewUncontested() {
    return Collections.frequency(uncontestedViewsByOrderer.values(), queriedView)
        >= round.getRequiredAnswerCount();
  }

  private boolean isCollectingAnswers() {
    return state == State.QUERYING || state == State.FENCING;
  }

  private boolean isRoundComplete() {
    return (arePeersChecked || round.isConfirmedByOthers())
        && round.isComplete(createLocalAnswer());
  }

  private RejoinAnswer<Certificate> createLocalAnswer() {
    boolean provesDecision =
        store.getLock().getSequence() > 0
            || environment.chain().getHighestCommit().getSequence() > 0
            || environment.chain().getDecidedSequence() > 0;
    return new RejoinAnswer<>(getRejoinStatus(), provesDecision, store.getLock());
  }

  /** A decision in a later view supersedes the lock, whose entries may then be gone everywhere. */
  private boolean hasLearnedEntries() {
    return environment.chain().findMissingAncestor(learnedLock.getEntryId()) == null
        || environment.chain().getDecidedView() > learnedLock.getView();
  }

  private void complete() {
    try {
      marker.clear();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    state = State.COMPLETE;
    onComplete.run();
  }

  private static RejoinRound<Certificate> createRound(
      Membership membership, RandomGenerator random) {
    return new RejoinRound<>(
        membership.selfId(),
        membership.ordererIds(),
        membership.quorumSize(),
        membership.getMaxFaultyCount(),
        random.nextLong());
  }
}
