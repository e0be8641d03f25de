package org.wuhollow.consensus.raft;

import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.storage.LocalFileSystem;

/** Orderer 2 of three runs alone, on a clock that only the test advances. */
abstract class SingleReplicaTestBase implements Scheduler, Replica.Listener {
  final List<RaftMessage> sentMessages = new CopyOnWriteArrayList<>();
  final List<Runnable> heldActions = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Void> failure = new CompletableFuture<>();
  final ReplicaThread thread = new ReplicaThread("raft-test", this::onFailure);
  volatile long nowMs;

  void receiveMessage(Replica replica, RaftMessage message) {
    runAndWait(() -> replica.onMessage(1, RaftMessageCodec.encodeMessage(message)));
    runAndWait(replica::advance);
  }

  static RaftMessage createHeartbeat(long term) {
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

  ConsensusContext createContext(Path directory, boolean isContinuation) {
    return createContext(directory, isContinuation, List.of(1, 2, 3));
  }

  ConsensusContext createContext(Path directory, boolean isContinuation, List<Integer> ordererIds) {
    return new ConsensusContext(
        0,
        ordererIds,
        ordererIds.size() / 2 + 1,
        2,
        null,
        LocalFileSystem.INSTANCE,
        directory,
        this,
        (_, bytes) -> sentMessages.add(RaftMessageCodec.decodeMessage(bytes)),
        new SplittableRandom(1),
        DecisionPosition.START,
        isContinuation);
  }

  void runAndWait(ReplicaThread.Task task) {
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
