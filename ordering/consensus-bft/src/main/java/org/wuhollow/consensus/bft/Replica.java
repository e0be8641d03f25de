package org.wuhollow.consensus.bft;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.bft.LeaderMonitor.Suspicion;
import org.wuhollow.consensus.bft.message.Certificate;
import org.wuhollow.consensus.bft.message.EntryId;
import org.wuhollow.consensus.bft.message.Message.Certified;
import org.wuhollow.consensus.bft.message.Message.Equivocation;
import org.wuhollow.consensus.bft.message.Message.FetchResponse;
import org.wuhollow.consensus.bft.message.SignedVote;
import org.wuhollow.consensus.bft.store.ReplicaStore;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.ConsensusStatus.Role;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.rejoin.DiskLostMarker;

/**
 * The state machine. Its inputs are validated; each changes some state, and {@link #advance} then
 * takes every step that has become possible. The view rises only with a certificate.
 */
final class Replica {
  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final Environment environment;
  private final ReplicaStore store;
  private final Chain chain;
  private final Heartbeats heartbeats;
  private final LeaderMonitor monitor;
  private final Fetcher fetcher;
  private final DecisionPublisher publisher;
  private final DecisionSubscriber subscriber;
  private final Rejoiner rejoiner;
  private final RejoinResponder rejoinResponder;
  private ViewState viewState;
  private ConsensusStatus status;
  private long runningMs;

  /** Whether every decision that was made before this process started has been delivered. */
  private boolean isCurrent;

  Replica(Environment environment, ConsensusContext context, DiskLostMarker marker) {
    this.environment = environment;
    this.store = environment.store();
    this.chain = environment.chain();
    this.heartbeats = new Heartbeats(environment, context.scheduler());
    this.monitor = new LeaderMonitor(environment, heartbeats);
    this.fetcher = new Fetcher(environment, heartbeats);
    this.publisher = new DecisionPublisher(environment);
    this.subscriber = new DecisionSubscriber(environment);
    this.rejoinResponder = new RejoinResponder(environment);
    this.rejoiner =
        new Rejoiner(
            environment,
            marker,
            context.random(),
            context.isContinuation(),
            this::onRejoinComplete);
    this.viewState = new ViewState(environment, store.getView(), this::onOwnVote);
    this.status = createStatus(Role.REJOINING);
  }

  ViewState getViewState() {
    return viewState;
  }

  Rejoiner getRejoiner() {
    return rejoiner;
  }

  RejoinResponder getRejoinResponder() {
    return rejoinResponder;
  }

  DecisionPublisher getPublisher() {
    return publisher;
  }

  Heartbeats getHeartbeats() {
    return heartbeats;
  }

  ConsensusStatus getStatus() {
    return status;
  }

  /** An open view has decided its base, so a lock of an earlier view above that is obsolete. */
  DecisionProgress getProgress() {
    Certificate lock = store.getLock();
    long decidedSequence = chain.getDecidedSequence();
    boolean isObsolete = viewState.isOpen() && lock.getView() < viewState.getView();
    return new DecisionProgress(
        isObsolete ? decidedSequence : Math.max(decidedSequence, lock.getSequence()),
        decidedSequence);
  }

  /** Returns false if the certificate would change nothing, so that it need not be verified. */
  boolean isNew(Certificate certificate) {
    return certificate.getView() > store.getView()
        || switch (certificate.getPhase()) {
          case PREPARE -> certificate.getRank().isAbove(store.getLock().getRank());
          case COMMIT -> chain.isNewCommit(certificate);
          case WISH -> false;
        };
  }

  void addCertificate(Certificate certificate) {
    if (store.raiseView(certificate)) {
      enterView();
    }
    switch (certificate.getPhase()) {
      case PREPARE -> {
        store.raiseLock(certificate);
        Voter voter = viewState.getVoter();
        if (voter != null) {
          voter.onPrepared(certificate);
        }
      }
      case COMMIT -> chain.addCommit(certificate);
      case WISH -> {}
    }
  }

  void addVote(SignedVote vote) {
    VoteCollector collector = viewState.findCollector(vote.statement());
    if (collector == null) {
      return;
    }
    Equivocation proof = collector.findEquivocation(vote);
    if (proof != null) {
      addEquivocation(proof);
    }
    Certificate certificate = collector.add(vote);
    if (certificate != null) {
      addCertificate(certificate);
    }
  }

  void addEquivocation(Equivocation proof) {
    if (store.addEquivocation(proof)) {
      LOGGER.error(
          "Orderer {} signed both {} and {}",
          proof.getOrdererId(),
          proof.first().statement(),
          proof.second().statement());
      store.runWhenDurable(() -> environment.outbox().broadcast(proof));
    }
  }

  /** Returns whether this replica has asked {@code senderId} for entries. */
  boolean admitFetchResponse(int senderId) {
    return fetcher.admitResponse(senderId) || subscriber.isSubscribed();
  }

  void addFetchedEntries(int senderId, FetchResponse response) {
    List<EntryId> targetIds = new ArrayList<>(listFetchTargets());
    targetIds.add(chain.getPendingCommitId(response.commit().getSequence()));
    if (fetcher.onResponse(senderId, response, targetIds) && rejoiner.isComplete()) {
      subscriber.renewSubscription();
    }
  }

  void onWorkPending() {
    Voter voter = viewState.getVoter();
    if (voter != null) {
      voter.retryDeferredProposal();
    }
    Leader leader = viewState.getLeader();
    if (leader != null) {
      leader.onWorkPending();
      leader.proposeValues();
    }
  }

  void skipTo(DecisionPosition position) {
    chain.skipTo(position);
    advance();
  }

  void onTick() {
    heartbeats.onTick();
    fetcher.onTick();
    publisher.onTick();
    subscriber.onTick();
    if (viewState.checkOverdueCommit()) {
      subscriber.renewSubscription();
    }
    rejoinResponder.onTick();
    rejoiner.onTick();
    if (runningMs % Timeouts.HEARTBEAT_INTERVAL_MS == 0) {
      heartbeats.sendHeartbeats(rejoiner.isComplete() && !environment.application().isFarBehind());
      viewState.retransmit(heartbeats.isStalled());
      rejoiner.sendRequests();
    }
    runningMs += Timeouts.TICK_MS;
    if (rejoiner.isComplete()) {
      suspectLeader(monitor.checkTimeouts(viewState));
    }
    advance();
    onWorkPending();
  }

  void advance() {
    chain.applyCommits();
    publisher.sendNewDecisions();
    rejoiner.advance();
    rejoinResponder.sendResponses(
        rejoiner.getRejoinStatus(), rejoiner.remembersWishesOfView() && !viewState.hasWished());
    if (rejoiner.needsNextView() || rejoinResponder.needsNextView()) {
      viewState.wishForNextView();
    }
    if (rejoiner.isComplete()) {
      suspectLeader(monitor.findKnownFault(viewState));
    }
    viewState.advance();
    fetcher.fetchAncestors(listFetchTargets());
    updateStatus();
  }

  private void enterView() {
    int previousLeaderId = viewState.getLeaderId();
    viewState = new ViewState(environment, store.getView(), this::onOwnVote);
    monitor.onViewEntered(previousLeaderId, viewState.getLeaderId());
    rejoinResponder.onViewEntered();
    // On an ordered link, the certificate then precedes this replica's messages of the view.
    environment.outbox().broadcast(new Certified(store.getViewCertificate()));
    if (rejoiner.isComplete()) {
      viewState.startVoting(this::advance);
    } else {
      rejoiner.sendRequests();
    }
  }

  private void onRejoinComplete() {
    isCurrent = rejoiner.isNewEpoch();
    environment.durability().runWhenLockRecorded(() -> {});
    heartbeats.onRejoinComplete(!rejoiner.isNewEpoch() && store.getLock().getSequence() > 0);
    viewState.startVoting(this::advance);
    advance();
  }

  private void onOwnVote(SignedVote vote) {
    addVote(vote);
    advance();
  }

  private void suspectLeader(@Nullable Suspicion suspicion) {
    if (suspicion != null
        && !environment.application().isFarBehind()
        && viewState.wishForNextView()) {
      LOGGER.info(
          "Asking to replace leader {} of view {}: {}",
          viewState.getLeaderId(),
          viewState.getView(),
          suspicion);
    }
  }

  private List<EntryId> listFetchTargets() {
    // One commit per round trip would fall behind a leader that withholds its proposals.
    EntryId highestId = chain.getHighestCommit().getEntryId();
    boolean fitsOneResponse =
        highestId.sequence() - chain.getDecidedSequence()
            <= environment.settings().fetchEntryCount();
    return List.of(
        fitsOneResponse ? highestId : EntryId.ORIGIN,
        chain.getNextCommitId(),
        viewState.getTipId(),
        rejoiner.getTargetId());
  }

  private Role getRole() {
    if (!rejoiner.isComplete()) {
      return Role.REJOINING;
    }
    if (!viewState.isOpen()) {
      return Role.CANDIDATE;
    }
    return viewState.getLeader() == null ? Role.FOLLOWER : Role.LEADER;
  }

  private void updateStatus() {
    Role role = getRole();
    isCurrent |= viewState.isOpen();
    if (role != status.role()
        || viewState.getView() != status.view()
        || store.getEquivocations().size() != status.equivocationProofs().size()
        || !rejoiner.listAwaitedOrdererIds().equals(status.awaitedOrdererIds())) {
      status = createStatus(role);
      environment.application().onStatusChanged();
    }
  }

  private ConsensusStatus createStatus(Role role) {
    return new ConsensusStatus(
        role,
        viewState.getLeaderId(),
        viewState.getView(),
        isCurrent,
        rejoiner.listAwaitedOrdererIds(),
        store.getEquivocations().values().stream().map(Replica::describeProof).toList());
  }

  private static ConsensusStatus.EquivocationProof describeProof(Equivocation proof) {
    return new ConsensusStatus.EquivocationProof(
        proof.getOrdererId(),
        proof.first().statement().view(),
        encodeVote(proof.first()),
        encodeVote(proof.second()));
  }

  private static ByteString encodeVote(SignedVote vote) {
    ByteWriter writer = new ByteWriter();
    vote.encode(writer);
    return writer.toByteString();
  }
}
