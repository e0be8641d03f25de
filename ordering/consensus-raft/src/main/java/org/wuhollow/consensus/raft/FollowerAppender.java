package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.apache.ratis.proto.RaftProtos.AppendEntriesReplyProto;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.leader.FollowerInfo;
import org.apache.ratis.server.leader.LeaderState;
import org.apache.ratis.server.leader.LogAppenderBase;
import org.apache.ratis.util.LifeCycle;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.raft.RaftMessage.AppendReply;
import org.wuhollow.consensus.raft.RaftMessage.AppendRequest;
import org.wuhollow.consensus.raft.RaftMessage.CatchUpRequired;

/**
 * Replicates the leader's log to one follower, with many appends in flight and without a thread of
 * its own. A lost or reordered append makes the follower refuse the next one or the next heartbeat;
 * the appender then probes for the end of the common prefix, and streams from there.
 */
final class FollowerAppender extends LogAppenderBase {
  static final long HEARTBEAT_INTERVAL_MS = 200;
  private static final int MAX_IN_FLIGHT_COUNT = 64;
  private static final int MAX_IN_FLIGHT_BYTES = 2 << 20;
  private static final int TARGET_APPEND_BYTES = 256 << 10;

  private record InFlightAppend(long lastIndex, int byteCount) {}

  private final int followerId;
  private final long term;
  private final LongSupplier clockMs;
  private final RaftState state;
  private final Messenger messenger;
  private final Consumer<FollowerAppender> onStart;
  private final Runnable onWorkPending;
  private final Deque<InFlightAppend> inFlightAppends = new ArrayDeque<>();
  private volatile boolean isStopped;

  private long nextIndex;
  private boolean isProbing;
  private long nextCallId;

  /** Refusals of earlier calls say nothing about the current {@link #nextIndex}. */
  private long firstCurrentCallId;

  private long sentCommitIndex = -1;
  private long lastSendMs;
  private long lastReplyMs;

  FollowerAppender(
      LongSupplier clockMs,
      RaftServer.Division division,
      LeaderState leader,
      FollowerInfo follower,
      RaftState state,
      Messenger messenger,
      Consumer<FollowerAppender> onStart,
      Runnable onWorkPending) {
    super(division, leader, follower);
    this.followerId = Membership.toOrdererId(follower.getId());
    this.term = division.getInfo().getCurrentTerm();
    this.clockMs = clockMs;
    lastSendMs = clockMs.getAsLong();
    lastReplyMs = lastSendMs;
    this.state = state;
    this.messenger = messenger;
    this.onStart = onStart;
    this.onWorkPending = onWorkPending;
    this.nextIndex = follower.getNextIndex();
  }

  int getFollowerOrdererId() {
    return followerId;
  }

  long getLastReplyMs() {
    return lastReplyMs;
  }

  /** Sends new entries as far as the window allows, a new commit index, or a due heartbeat. */
  void sendPending() throws IOException {
    while (!isProbing && hasWindow() && nextIndex < getRaftLog().getNextIndex()) {
      sendAppend(/* includeEntries= */ true);
    }
    long commitIndex = Math.min(getRaftLog().getLastCommittedIndex(), nextIndex - 1);
    if ((!isProbing && commitIndex > sentCommitIndex)
        || clockMs.getAsLong() - lastSendMs >= HEARTBEAT_INTERVAL_MS) {
      sendAppend(/* includeEntries= */ false);
    }
  }

  void onReply(AppendReply message) throws IOException {
    if (message.requestTerm() != term) {
      return;
    }
    AppendEntriesReplyProto reply = message.reply();
    lastReplyMs = clockMs.getAsLong();
    switch (reply.getResult()) {
      case SUCCESS -> onSuccess(reply);
      case INCONSISTENCY -> onInconsistency(reply);
      case NOT_LEADER -> state.raiseTerm(reply.getTerm());
      case UNRECOGNIZED -> {}
    }
  }

  private void onSuccess(AppendEntriesReplyProto reply) {
    long matchIndex = reply.getMatchIndex();
    if (matchIndex >= getRaftLog().getNextIndex()) {
      return;
    }
    while (!inFlightAppends.isEmpty() && inFlightAppends.getFirst().lastIndex() <= matchIndex) {
      inFlightAppends.removeFirst();
    }
    long callId = reply.getServerReply().getCallId();
    if (callId >= firstCurrentCallId) {
      isProbing = false;
    }
    if (callId == nextCallId - 1) {
      // A follower commits only what it has written, so it can have ignored an early commit index.
      sentCommitIndex = Math.min(sentCommitIndex, reply.getFollowerCommit());
    }
    getFollower().updateLastRpcResponseTime();
    if (getFollower().updateMatchIndex(matchIndex)) {
      getFollower().updateNextIndex(matchIndex + 1);
      getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    }
  }

  private void onInconsistency(AppendEntriesReplyProto reply) throws IOException {
    if (reply.getServerReply().getCallId() < firstCurrentCallId) {
      return;
    }
    // This ignores the match index on purpose: a follower's disk can have been replaced.
    long hintedIndex = Math.max(reply.getNextIndex(), reply.getFollowerCommit() + 1);
    startProbing(Math.clamp(hintedIndex, 0, getRaftLog().getNextIndex()));
    sendAppend(/* includeEntries= */ false);
  }

  private void startProbing(long index) {
    nextIndex = index;
    isProbing = true;
    inFlightAppends.clear();
    firstCurrentCallId = nextCallId;
  }

  private boolean hasWindow() {
    return inFlightAppends.size() < MAX_IN_FLIGHT_COUNT
        && inFlightAppends.stream().mapToInt(InFlightAppend::byteCount).sum() < MAX_IN_FLIGHT_BYTES;
  }

  private void sendAppend(boolean includeEntries) throws IOException {
    lastSendMs = clockMs.getAsLong();
    LogPosition previous = findPreviousPosition();
    if (previous == null) {
      // The next heartbeat finds out how far the follower has got with final blocks.
      messenger.sendMessage(followerId, new CatchUpRequired(state.getBaseIndex()));
      startProbing(getRaftLog().getNextIndex());
      return;
    }
    List<LogEntryProto> entries = includeEntries ? readEntries() : List.of();
    nextIndex += entries.size();
    // Without a previous entry, Ratis would let the follower commit one entry more than it checked.
    sentCommitIndex = Math.min(getRaftLog().getLastCommittedIndex(), nextIndex - 1);
    AppendEntriesRequestProto request =
        getLeaderState()
            .newAppendEntriesRequestProto(
                getFollower(),
                entries,
                previous.isEmpty() ? null : previous.toTermIndex(),
                nextCallId++)
            .toBuilder()
            .setLeaderCommit(sentCommitIndex)
            .clearCommitInfos()
            .build();
    if (includeEntries) {
      inFlightAppends.addLast(new InFlightAppend(nextIndex - 1, request.getSerializedSize()));
    }
    messenger.sendMessage(followerId, new AppendRequest(request));
  }

  /** Returns the position before {@link #nextIndex}, or null if the log cannot continue from it. */
  private @Nullable LogPosition findPreviousPosition() {
    if (nextIndex == 0) {
      return state.findPosition(0) == null ? null : LogPosition.EMPTY;
    }
    return state.findPosition(nextIndex - 1);
  }

  private List<LogEntryProto> readEntries() throws IOException {
    List<LogEntryProto> entries = new ArrayList<>();
    long endIndex = getRaftLog().getNextIndex();
    int byteCount = 0;
    for (long index = nextIndex; index < endIndex && byteCount < TARGET_APPEND_BYTES; index++) {
      LogEntryProto entry = getRaftLog().get(index);
      entries.add(entry);
      byteCount += entry.getSerializedSize();
    }
    return entries;
  }

  // Ratis calls the remaining methods, on any thread.

  @Override
  public void start() {
    onStart.accept(this);
  }

  @Override
  public boolean isRunning() {
    return !isStopped;
  }

  @Override
  public CompletableFuture<LifeCycle.State> stopAsync() {
    isStopped = true;
    // This queues an event, without which the deposed leader's event thread would never end.
    getLeaderState().onFollowerSuccessAppendEntries(getFollower());
    return CompletableFuture.completedFuture(LifeCycle.State.CLOSED);
  }

  @Override
  public void notifyLogAppender() {
    onWorkPending.run();
  }

  @Override
  public void run() {
    throw new IllegalStateException("FollowerAppender has no thread; call sendPending");
  }

  @Override
  public long getCallId() {
    return nextCallId;
  }

  @Override
  public Comparator<Long> getCallIdComparator() {
    return Comparator.naturalOrder();
  }
}
