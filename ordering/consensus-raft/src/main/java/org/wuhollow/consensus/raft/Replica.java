package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.ratis.protocol.RaftClientReply;
import org.apache.ratis.protocol.exceptions.ChecksumException;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.consensus.raft.RaftMessage.AppendReply;
import org.wuhollow.consensus.raft.RaftMessage.AppendRequest;
import org.wuhollow.consensus.raft.RaftMessage.CatchUpRequired;
import org.wuhollow.consensus.raft.RaftMessage.PreVoteReply;
import org.wuhollow.consensus.raft.RaftMessage.PreVoteRequest;
import org.wuhollow.consensus.raft.RaftMessage.RejoinQuestion;
import org.wuhollow.consensus.raft.RaftMessage.RejoinReply;
import org.wuhollow.consensus.raft.RaftMessage.Resignation;
import org.wuhollow.consensus.raft.RaftMessage.SlownessReport;
import org.wuhollow.consensus.raft.RaftMessage.VoteReply;
import org.wuhollow.consensus.raft.RaftMessage.VoteRequest;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.rejoin.DiskLostMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/** One Raft replica: connects its parts, and dispatches messages and timers to them. */
final class Replica {
  /** Receives the replica's output, in order, on any thread. */
  interface Listener {
    /** Takes decisions, and runs {@code onApplied} on any thread once they are applied. */
    void onDecisions(List<DecisionReader.Decision> decisions, Runnable onApplied);

    void onStatusChanged(ReplicaStatus status);

    void onCatchUpRequired();

    void onFailure(Throwable cause);
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);
  private static final long TICK_INTERVAL_MS = FollowerAppender.HEARTBEAT_INTERVAL_MS / 2;
  private static final int MAX_UNAPPLIED_BATCH_COUNT = 8;

  private final ConsensusContext context;
  private final int retainedEntryCount;
  private final ReplicaThread thread;
  private final DiskAttestor attestor;
  private final Listener listener;
  private final Membership membership;
  private final Messenger messenger;
  private final VoteCalls voteCalls;
  private final RatisDirectory directory;
  private final RaftState state;
  private final RejoinGate gate;
  private final Election election;
  private final AppendReceiver appendReceiver;
  private final Replication replication;
  private final DecisionReader decisionReader;
  private final AtomicBoolean isWakeUpQueued = new AtomicBoolean();
  private final AtomicInteger unappliedBatchCount = new AtomicInteger();

  private LogPosition reportedLogEnd = LogPosition.EMPTY;
  private long nextTickMs;
  private long scheduledElectionCheckMs;
  private @Nullable ReplicaStatus lastStatus;

  Replica(
      ConsensusContext context,
      int retainedEntryCount,
      ReplicaThread thread,
      DiskAttestor attestor,
      Listener listener)
      throws IOException {
    this.context = context;
    this.retainedEntryCount = retainedEntryCount;
    this.thread = thread;
    this.attestor = attestor;
    this.listener = listener;
    DiskLostMarker marker = DiskLostMarker.open(context.fileSystem(), context.directory());
    // The context's generator belongs to the event loop.
    RandomGenerator random = new SplittableRandom(context.random().nextLong());
    LogBase base =
        new LogBase(new AtomicFile(context.fileSystem(), context.directory().resolve("log_base")));
    membership = new Membership(context.selfId(), context.ordererIds());
    messenger =
        new Messenger(context, thread, attestor, this::findVotingState, this::getDurableCommit);
    long processNonce = context.random().nextLong();
    voteCalls = new VoteCalls(messenger, processNonce);
    directory = new RatisDirectory(context.fileSystem(), context.directory().resolve("ratis"));
    ReplacedLogEnd replacedLogEnd =
        new ReplacedLogEnd(
            new AtomicFile(context.fileSystem(), context.directory().resolve("replaced_log_end")));
    state = new RaftState(directory, base, replacedLogEnd, voteCalls, this::startServer);
    decisionReader = new DecisionReader(state, LogPosition.fromDecision(context.lastApplied()));
    gate =
        new RejoinGate(
            context.scheduler()::getMonotonicTimeMs,
            membership,
            state,
            messenger,
            marker,
            random,
            decisionReader::getLastRead);
    election =
        new Election(
            context.scheduler()::getMonotonicTimeMs,
            membership,
            state,
            gate,
            messenger,
            random,
            processNonce);
    appendReceiver = new AppendReceiver(state, gate, election, messenger);
    replication = new Replication(context.scheduler()::getMonotonicTimeMs, membership, state);
  }

  void start() throws IOException {
    try {
      state.open();
    } catch (IOException | RuntimeException e) {
      // Moving the files discards the votes, so only proven damage gets that advice.
      boolean isDamaged =
          Stream.<Throwable>iterate(e, Objects::nonNull, Throwable::getCause)
              .anyMatch(
                  cause ->
                      cause instanceof DamagedFileException || cause instanceof ChecksumException);
      String advice =
          isDamaged
              ? "Move %s away, and the orderer rejoins as one that has lost its disk"
              : "Keep the files in %s, which hold the orderer's votes, and start it again once that cause is removed";
      throw new IllegalStateException(
          "cannot open the log: " + e.getMessage() + ". " + advice.formatted(context.directory()),
          e);
    }
    state.skipTo(decisionReader.getLastRead());
    VoteMarker recoveredState = createMarker();
    context.scheduler().execute(() -> attestor.reportRecoveredState(recoveredState));
    gate.start(context.isContinuation());
    if (!attestor.checksPeers()) {
      gate.onPeersChecked(/* isComplete= */ true);
    }
    nextTickMs = context.scheduler().getMonotonicTimeMs();
    onTick();
  }

  void close() throws IOException {
    state.close();
  }

  void onMessage(int senderId, ByteString bytes) throws IOException {
    RaftMessage message;
    try {
      message = RaftMessageCodec.decodeMessage(bytes);
    } catch (MalformedDataException e) {
      LOGGER.debug("Dropped a message of orderer {}: {}", senderId, e.getMessage());
      return;
    }
    switch (message) {
      case AppendRequest append -> appendReceiver.onRequest(senderId, append.request());
      case AppendReply reply -> replication.onReply(senderId, reply);
      case PreVoteRequest request -> election.onPreVoteRequest(senderId, request);
      case PreVoteReply reply -> election.onPreVoteReply(senderId, reply);
      case VoteRequest request -> election.onVoteRequest(senderId, request);
      case VoteReply reply -> voteCalls.onReply(senderId, reply);
      case Resignation(long term) -> election.onResignation(senderId, term);
      case SlownessReport(long term) -> election.onSlownessReport(senderId, term);
      case RejoinQuestion question -> gate.onQuestion(senderId, question);
      case RejoinReply reply -> gate.onReply(senderId, reply);
      case CatchUpRequired(long purgedIndex) -> onCatchUpRequired(purgedIndex);
    }
  }

  /** Appends {@code value}, unless the leadership of {@code term} has ended. */
  void proposeValue(long term, ByteString value) throws IOException {
    if (!state.isLeader() || state.getTerm() != term) {
      return;
    }
    CompletableFuture<RaftClientReply> reply = state.getServer().submitValue(value);
    if (reply.isDone() && !reply.join().isSuccess()) {
      // Later values of this term build on this one, so the term must end.
      LOGGER.warn("Ratis refused a value in term {}: {}", term, reply.join());
      state.becomeFollower(term);
    }
  }

  /** The listener has been given every decision that the result counts as delivered. */
  DecisionProgress getProgress() {
    long deliveredIndex = Math.max(0, decisionReader.getLastRead().index());
    return new DecisionProgress(
        Math.max(deliveredIndex, state.getLogEnd().index()), deliveredIndex);
  }

  void setLeaderSuspected(long term, boolean isSuspected) {
    election.setLeaderSuspected(term, isSuspected);
  }

  void reportSlowLeader(long term) {
    election.reportSlowLeader(term);
  }

  void resign() {
    election.resign();
  }

  void purgeLog(long finalIndex) {
    state.purgeLog(Math.min(finalIndex, decisionReader.getLastRead().index()), retainedEntryCount);
  }

  /** Skips delivery only. The log is replaced later, and only if the leader cannot extend it. */
  void skipTo(LogPosition position) {
    // A leader matches each of its own values with a delivered decision, so it skips none of them.
    if (!state.isLeader() || position.term() != state.getTerm()) {
      decisionReader.skipTo(position);
    }
  }

  void vouchForDisk() throws IOException {

    gate.trustDisk();
  }

  void onPeersChecked(boolean isComplete) throws IOException {
    gate.onPeersChecked(isComplete);
  }

  /** Does whatever the last task has made possible. */
  void advance() throws IOException {
    if (state.isLeader() && state.getLogEnd().index() < decisionReader.getLastRead().index()) {
      // Its next entries would get the indexes of decisions whose final blocks it has fetched.
      state.skipTo(decisionReader.getLastRead());
    }
    gate.checkCatchUp();
    replication.sendPending();
    messenger.recordState();
    deliverDecisions();
    election.recordDecisionTerm(decisionReader.getLastRead().term());
    election.recordStall(context.scheduler().getMonotonicTimeMs() - nextTickMs);
    long electionDeadlineMs = election.checkDeadline();
    if (electionDeadlineMs < nextTickMs && electionDeadlineMs != scheduledElectionCheckMs) {
      scheduledElectionCheckMs = electionDeadlineMs;
      thread.scheduleTask(electionDeadlineMs - context.scheduler().getMonotonicTimeMs(), () -> {});
    }
    publishStatus();
  }

  /** Runs {@code action} on the event loop, after the listener has got all decisions so far. */
  void runAfterDecisions(Runnable action) {
    messenger.runWhenCommitRecorded(action);
  }

  /** First reports a new learned log end, which must reach the attestor before the state. */
  private @Nullable VoteMarker findVotingState() {
    LogPosition learnedLogEnd = gate.getLearnedLogEnd();
    if (!learnedLogEnd.equals(reportedLogEnd)) {
      reportedLogEnd = learnedLogEnd;
      VoteMarker learnedState = learnedLogEnd.toMarker(context.epoch(), state.getTerm());
      context.scheduler().execute(() -> attestor.reportLearnedState(learnedState));
    }
    return gate.isParticipating() ? createMarker() : null;
  }

  private VoteMarker createMarker() {
    return state.getMarkerPosition().toMarker(context.epoch(), state.getTerm());
  }

  private LogPosition getDurableCommit() {
    return state.getDurableCommit();
  }

  void onTick() throws IOException {
    election.recordStall(context.scheduler().getMonotonicTimeMs() - nextTickMs);
    nextTickMs = context.scheduler().getMonotonicTimeMs() + TICK_INTERVAL_MS;
    thread.scheduleTask(TICK_INTERVAL_MS, this::onTick);
    if (!state.getServer().getInfo().isAlive()) {
      throw new IOException(
          "The Ratis server has stopped; its earlier log messages give the cause");
    }
    gate.onTick();
    replication.checkQuorum(election.getStallMs());
    if (decisionReader.isBehindLog()) {
      listener.onCatchUpRequired();
    }
  }

  private void onCatchUpRequired(long purgedIndex) throws IOException {
    if (decisionReader.getLastRead().index() >= purgedIndex) {
      state.skipTo(decisionReader.getLastRead());
    } else {
      listener.onCatchUpRequired();
    }
  }

  private void deliverDecisions() throws IOException {
    while (unappliedBatchCount.get() < MAX_UNAPPLIED_BATCH_COUNT) {
      List<DecisionReader.Decision> decisions = decisionReader.readDecisions();
      if (decisions.isEmpty()) {
        return;
      }
      unappliedBatchCount.incrementAndGet();
      // A leader's own log is part of the quorum.
      messenger.runWhenCommitRecorded(() -> listener.onDecisions(decisions, this::onBatchApplied));
    }
  }

  private void onBatchApplied() {
    if (unappliedBatchCount.getAndDecrement() == MAX_UNAPPLIED_BATCH_COUNT) {
      wakeUp();
    }
  }

  private void publishStatus() {
    long term = state.getTerm();
    int leaderId = election.getLeaderId(term);
    ConsensusStatus consensusStatus =
        new ConsensusStatus(
            getRole(leaderId),
            leaderId,
            term,
            gate.isRejoinComplete(decisionReader.getLastRead()),
            gate.getAwaitedOrdererIds(),
            List.of());
    boolean canPropose =
        state.getServer().getInfo().isLeaderReady() && decisionReader.getLastRead().term() == term;
    ReplicaStatus status =
        new ReplicaStatus(consensusStatus, canPropose, gate.getFirstFreshPosition());
    if (!status.equals(lastStatus)) {
      lastStatus = status;
      runAfterDecisions(() -> listener.onStatusChanged(status));
    }
  }

  private ConsensusStatus.Role getRole(int leaderId) {
    if (!gate.isEstablished()) {
      return ConsensusStatus.Role.REJOINING;
    }
    if (leaderId == 0) {
      return ConsensusStatus.Role.CANDIDATE;
    }
    return leaderId == membership.selfId()
        ? ConsensusStatus.Role.LEADER
        : ConsensusStatus.Role.FOLLOWER;
  }

  /** Makes {@link #advance} run soon. Thread-safe. */
  private void wakeUp() {
    if (isWakeUpQueued.compareAndSet(false, true)) {
      thread.executeTask(() -> isWakeUpQueued.set(false));
    }
  }

  private RatisServer startServer(LogBase base) throws IOException {
    return new RatisServer(
        membership,
        directory,
        RatisSettings.createProperties(directory.getRoot(), retainedEntryCount),
        new RatisTunnel(voteCalls, directory, this::createAppender),
        new SignalingStateMachine(base, directory, this::wakeUp, listener::onFailure));
  }

  private FollowerAppender createAppender(
      RaftServer.Division division, LeaderState leader, FollowerInfo follower) {
    return new FollowerAppender(
        context.scheduler()::getMonotonicTimeMs,
        division,
        leader,
        follower,
        state,
        messenger,
        appender -> thread.executeTask(() -> replication.addAppender(appender)),
        this::wakeUp);
  }
}
