package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.LocalFileSystem;

/** Orderer 2 of three runs alone, on a clock that only the test advances. */
class ElectionTimeoutTest implements Scheduler, Replica.Listener {
  private final List<RaftMessage> sentMessages = new CopyOnWriteArrayList<>();
  private final List<Runnable> heldActions = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  private final ReplicaThread thread = new ReplicaThread("raft-test", this::onFailure);
  private volatile long nowMs;

  @Test
  void preVoteStartsAfterTheRankDelayAndWaitsForItsMarker(@TempDir Path directory)
      throws IOException {
    DiskAttestor attestor =
        new DiskAttestor() {
          @Override
          public void runWhenRecorded(
              VoteMarker state, VoteMarker requiredMarker, Runnable action) {
            heldActions.add(action);
          }
        };
    Replica replica = new Replica(createContext(directory), 16, thread, attestor, this);
    try {
      runAndWait(replica::start);
      runAndWait(replica::advance);
      nowMs = 149;
      runAndWait(replica::advance);
      heldActions.forEach(Runnable::run);
      heldActions.clear();
      assertThat(sentMessages).isEmpty();

      nowMs = 150;
      runAndWait(replica::advance);
      assertThat(sentMessages).isEmpty();
      heldActions.forEach(Runnable::run);
      assertThat(sentMessages).hasSize(2).hasOnlyElementsOfType(RaftMessage.PreVoteRequest.class);
    } finally {
      thread.stopAfter(replica::close).join();
    }
  }

  @Test
  void leaderMayBeSilentLongerAfterManyTermsWithoutADecision(@TempDir Path directory)
      throws Exception {
    Replica replica =
        new Replica(createContext(directory), 16, thread, new DiskAttestor() {}, this);
    try {
      runAndWait(replica::start);
      for (long term = 1; term <= 9; term++) {
        receiveMessage(replica, new RaftMessage.VoteRequest(1, term, LogPosition.EMPTY));
        receiveMessage(replica, createHeartbeat(term));
      }

      // A jump of the clock counts as a stall, which extends a timeout by at most 20 s.
      nowMs = 30_000;
      runAndWait(replica::advance);
      assertThat(sentMessages).doesNotHaveAnyElementsOfTypes(RaftMessage.PreVoteRequest.class);

      nowMs = 60_000;
      runAndWait(replica::advance);
      assertThat(sentMessages).hasAtLeastOneElementOfType(RaftMessage.PreVoteRequest.class);
    } finally {
      thread.stopAfter(replica::close).join();
    }
  }

  private void receiveMessage(Replica replica, RaftMessage message) {
    runAndWait(() -> replica.onMessage(1, RaftMessageCodec.encodeMessage(message)));
    runAndWait(replica::advance);
  }

  private static RaftMessage createHeartbeat(long term) {
    return new RaftMessage.AppendRequest(
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(Membership.toPeerId(1).toByteString())
                    .setReplyId(Membership.toPeerId(2).toByteString())
                    .setRaftGroupId(
                        RaftGroupIdProto.newBuilder().setId(RatisServer.GROUP_ID.toByteString())))
            .setLeaderTerm(term)
            .setLeaderCommit(-1)
            .build());
  }

  private ConsensusContext createContext(Path directory) {
    return new ConsensusContext(
        0,
        List.of(1, 2, 3),
        2,
        2,
        null,
        LocalFileSystem.INSTANCE,
        directory,
        this,
        (_, bytes) -> sentMessages.add(RaftMessageCodec.decodeMessage(bytes)),
        new SplittableRandom(1),
        DecisionPosition.START,
        /* isContinuation= */ true);
  }

  private void runAndWait(ReplicaThread.Task task) {
    CompletableFuture<Void> completion = new CompletableFuture<>();
    thread.executeTask(task);
    thread.executeTask(() -> completion.complete(null));
    CompletableFuture.anyOf(completion, failure).join();
  }

  @Override
  public long getMonotonicTimeMs() {
    return nowMs;
  }

  @Override
  public long getWallTimeMs() {
    return nowMs;
  }

  @Override
  public void execute(Runnable task) {
    task.run();
  }

  @Override
  public Scheduler.Timer schedule(long delayMs, Runnable task) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void executeBlocking(Scheduler.BlockingOperation operation, Runnable onComplete) {
    throw new UnsupportedOperationException();
  }

  @Override
  public void onDecisions(List<DecisionReader.Decision> decisions, Runnable onApplied) {}

  @Override
  public void onStatusChanged(ReplicaStatus status) {}

  @Override
  public void onCatchUpRequired() {}

  @Override
  public void onFailure(Throwable cause) {
    failure.completeExceptionally(cause);
  }
}
