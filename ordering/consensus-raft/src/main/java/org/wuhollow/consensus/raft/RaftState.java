package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.RaftLog;
import org.jspecify.annotations.Nullable;

/** A replica's durable Raft state and role, held by a Ratis server. */
final class RaftState implements AutoCloseable {
  /** Starts a Ratis server on the replica's storage directory. */
  interface ServerStarter {
    RatisServer startServer(LogBase base) throws IOException;
  }

  private final RatisDirectory directory;
  private final LogBase base;
  private final ReplacedLogEnd replacedLogEnd;
  private final VoteCalls voteCalls;
  private final ServerStarter serverStarter;
  private @Nullable RatisServer server;

  RaftState(
      RatisDirectory directory,
      LogBase base,
      ReplacedLogEnd replacedLogEnd,
      VoteCalls voteCalls,
      ServerStarter serverStarter) {
    this.directory = directory;
    this.base = base;
    this.replacedLogEnd = replacedLogEnd;
    this.voteCalls = voteCalls;
    this.serverStarter = serverStarter;
  }

  void open() throws IOException {
    base.load();
    replacedLogEnd.loadFile();
    if (base.isLogObsolete()) {
      directory.deleteSegments();
      base.save(base.getPosition(), /* isObsolete= */ false);
    }
    directory.prepareStart(getBaseIndex());
    server = serverStarter.startServer(base);
    raiseTerm(base.getPosition().term());
  }

  RatisServer getServer() {
    return Objects.requireNonNull(server, "The Ratis server is not running");
  }

  long getTerm() {
    return getServer().getDurableTerm();
  }

  boolean isLeader() {
    return getServer().getInfo().isLeader();
  }

  /** Returns the position of the last entry, which may not be on disk yet. */
  LogPosition getLogEnd() {
    TermIndex lastEntry = getServer().getLog().getLastEntryTermIndex();
    return lastEntry == null ? base.getPosition() : LogPosition.fromTermIndex(lastEntry);
  }

  /** Returns the index up to which entries may have been purged. */
  long getBaseIndex() {
    return base.getPosition().index();
  }

  LogPosition getDurableLogEnd() {
    LogPosition flushed = findPosition(getServer().getLog().getFlushIndex());
    return flushed == null ? base.getPosition() : flushed;
  }

  /** Returns the durable end of the log, or a higher one whose entries have been replaced. */
  LogPosition getMarkerPosition() {
    return replacedLogEnd.getMarkerPosition(getDurableLogEnd());
  }

  CompletableFuture<AppendEntriesReplyProto> appendEntries(AppendEntriesRequestProto request)
      throws IOException {
    return getServer()
        .appendEntries(
            request, firstIndex -> replacedLogEnd.saveLogEnd(getDurableLogEnd(), firstIndex - 1));
  }

  /** Returns the last entry that is both committed and on this disk. */
  LogPosition getDurableCommit() {
    RaftLog log = getServer().getLog();
    LogPosition committed =
        findPosition(Math.min(log.getLastCommittedIndex(), log.getFlushIndex()));
    return committed == null ? base.getPosition() : committed;
  }

  /** Returns the position of the entry at {@code index}, or null if it is purged or absent. */
  @Nullable LogPosition findPosition(long index) {
    if (index == base.getPosition().index()) {
      return base.getPosition();
    }
    TermIndex termIndex = index < 0 ? null : getServer().getLog().getTermIndex(index);
    return termIndex == null ? null : LogPosition.fromTermIndex(termIndex);
  }

  /** Durably adopts {@code term}, as a follower, if it is higher than the current one. */
  void raiseTerm(long term) throws IOException {
    if (term > getTerm()) {
      becomeFollower(term);
    }
  }

  /** Ends a candidacy or leadership, and durably adopts {@code term} if it is higher. */
  void becomeFollower(long term) throws IOException {
    // Ratis waits for its election thread, which waits for these calls.
    voteCalls.cancelCalls();
    getServer().getRoleChanges().becomeFollower(term);
    var _ = getServer().getDurableTerm();
  }

  /** Prepares for a vote request or append of {@code term}, which ends any lower role. */
  void yieldToTerm(long term) throws IOException {
    if (!getServer().getInfo().isFollower()) {
      becomeFollower(term);
    }
  }

  /** Stands for election in the term after {@code term}, which a quorum must hold. */
  void startElectionAfter(long term) throws IOException {
    voteCalls.approveTerm(term + 1);
    getServer().becomeCandidateAfter(term);
  }

  /**
   * Purges the entries more than {@code retainedEntryCount} before {@code finalIndex}, in steps of
   * that size, since each step costs fsyncs.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The next start deletes what remains.
  void purgeLog(long finalIndex, int retainedEntryCount) {
    long purgeIndex =
        Math.min(finalIndex, getServer().getInfo().getLastAppliedIndex()) - retainedEntryCount;
    if (purgeIndex - base.getPosition().index() < retainedEntryCount) {
      return;
    }
    LogPosition position = findPosition(purgeIndex);
    if (position != null) {
      base.save(position, /* isObsolete= */ false);
      getServer().getLog().purge(purgeIndex);
    }
  }

  /**
   * Makes the log continue from the committed entry {@code position}. A log without that entry is
   * shorter or conflicts with it, so it holds no later entry that could commit, and is replaced.
   */
  void skipTo(LogPosition position) throws IOException {
    if (position.index() <= base.getPosition().index()
        || position.equals(findPosition(position.index()))) {
      return;
    }
    replacedLogEnd.saveLogEnd(getDurableLogEnd(), position.index());
    close();
    base.save(position, /* isObsolete= */ true);
    open();
  }

  @Override
  public void close() throws IOException {
    RatisServer runningServer = server;
    server = null;
    if (runningServer != null) {
      voteCalls.cancelCalls();
      runningServer.close();
    }
  }
}
