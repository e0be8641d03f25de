package org.wuhollow.consensus.bft;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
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
import org.wuhollow.orderer.rejoin.Standing;

/**
 * Keeps a replica from voting after a start until it cannot contradict a vote that it forgot.
 *
 * <pre>
 * QUERYING          -> FENCING      enough answers; the highest certified view is v
 * FENCING           -> CATCHING_UP  enough answers from view v+2 or later; the highest lock is kept
 * QUERYING, FENCING -> VOUCHED      the operator vouches for the disk
 * VOUCHED           -> SYNCING      the view of the last run has ended
 * CATCHING_UP       -> SYNCING      the entries up to that lock are here
 * SYNCING           -> COMPLETE     all of that is durable
 * </pre>
 */
final class Rejoiner {
  private enum State {
    QUERYING,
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
    this.round = createRound(environment.membership(), random);
    this.isNewEpoch = isContinuation && marker.getInitialStanding() == Standing.DISK_LOST;
    if (isNewEpoch) {
      // The directory is empty because the epoch is new, so there is no vote to forget.
      state = State.CATCHING_UP;
    }
  }

  boolean isComplete() {
    return state == State.COMPLETE;
  }

  boolean isNewEpoch() {
    return isNewEpoch;
  }

  boolean isFreshDecision(long sequence) {
    return isComplete() && sequence > learnedLock.getSequence();
  }

  Standing getStanding() {
    return isComplete() ? Standing.ESTABLISHED : marker.getInitialStanding();
  }

  boolean needsNextView() {
    return store.getView() < minView;
  }

  /** Returns the entry whose ancestors this replica must fetch before it votes. */
  EntryId getTargetId() {
    return state == State.CATCHING_UP ? learnedLock.getEntryId() : EntryId.ORIGIN;
  }

  List<Integer> listAwaitedOrdererIds() {
    return isCollectingAnswers() ? round.getWaitingForOrdererIds() : List.of();
  }

  boolean isExpected(RejoinResponse response) {
    return isCollectingAnswers() && response.nonce() == round.getNonce();
  }

  /** The store must already hold the response's certificates, or higher ones. */
  void addResponse(int senderId, RejoinResponse response) {
    if (Math.max(Membership.FIRST_VIEW, response.viewCertificate().getView()) >= minView) {
      // Only a verified lock proves a decision, and the store holds the highest one.
      round.addAnswer(
          senderId,
          response.nonce(),
          new RejoinAnswer<>(response.standing(), false, response.lock()));
    }
  }

  void vouchForDisk() {
    if (isCollectingAnswers()) {
      state = State.VOUCHED;
      minView = initialView + 1;
      sendRequests();
    }
  }

  void sendRequests() {
    RejoinRequest request = new RejoinRequest(round.getNonce(), minView);
    if (isCollectingAnswers()) {
      round.getMissingOrdererIds().forEach(id -> environment.outbox().send(id, request));
    } else if (state == State.VOUCHED) {
      environment.outbox().broadcast(request);
    }
  }

  void advance() {
    if (state == State.QUERYING && isRoundComplete()) {
      state = State.FENCING;
      minView = store.getView() + 2;
      round = createRound(environment.membership(), random);
      sendRequests();
    }
    if (state == State.FENCING && !needsNextView() && isRoundComplete()) {
      state = State.CATCHING_UP;
      learnedLock = store.getLock();
    }
    if ((state == State.CATCHING_UP && hasLearnedEntries())
        || (state == State.VOUCHED && !needsNextView())) {
      state = State.SYNCING;
      store.runWhenDurable(this::complete);
    }
  }

  private boolean isCollectingAnswers() {
    return state == State.QUERYING || state == State.FENCING;
  }

  private boolean isRoundComplete() {
    boolean provesDecision =
        store.getLock().getSequence() > 0
            || environment.chain().getHighestCommit().getSequence() > 0
            || environment.chain().getDecidedSequence() > 0;
    return round.isComplete(new RejoinAnswer<>(getStanding(), provesDecision, store.getLock()));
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
