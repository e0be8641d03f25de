package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.protocol.Message;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.storage.FileInfo;
import org.apache.ratis.statemachine.SnapshotInfo;
import org.apache.ratis.statemachine.TransactionContext;
import org.apache.ratis.statemachine.impl.BaseStateMachine;
import org.jspecify.annotations.Nullable;

/**
 * A Ratis state machine without state: it signals commits, and {@link DecisionReader} reads them
 * from the log at the application's pace. Ratis calls it on threads of its own.
 */
final class SignalingStateMachine extends BaseStateMachine {
  private final LogBase base;
  private final RatisDirectory directory;
  private final Runnable onCommit;
  private final Consumer<Throwable> onLogFailure;

  SignalingStateMachine(
      LogBase base, RatisDirectory directory, Runnable onCommit, Consumer<Throwable> onLogFailure) {
    this.base = base;
    this.directory = directory;
    this.onCommit = onCommit;
    this.onLogFailure = onLogFailure;
    if (!base.getPosition().isEmpty()) {
      setLastAppliedTermIndex(base.getPosition().toTermIndex());
    }
  }

  @Override
  public @Nullable SnapshotInfo getLatestSnapshot() {
    LogPosition position = base.getPosition();
    return position.isEmpty() ? null : new EmptySnapshot(position.toTermIndex());
  }

  @Override
  public CompletableFuture<Message> applyTransaction(TransactionContext transaction) {
    LogEntryProto entry = transaction.getLogEntry();
    notifyTermIndexUpdated(entry.getTerm(), entry.getIndex());
    return CompletableFuture.completedFuture(Message.EMPTY);
  }

  @Override
  public void notifyTermIndexUpdated(long term, long index) {
    super.notifyTermIndexUpdated(term, index);
    onCommit.run();
  }

  /** Ratis counts no entry as durable before the result completes, and reports its failure. */
  @Override
  public CompletableFuture<Void> flush(long logIndex) {
    try {
      directory.syncEntriesIfSegmentIsNew();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void notifyLeaderReady() {
    onCommit.run();
  }

  @Override
  public void notifyLogFailed(Throwable cause, @Nullable LogEntryProto failedEntry) {
    onLogFailure.accept(cause);
  }

  private record EmptySnapshot(TermIndex termIndex) implements SnapshotInfo {
    @Override
    public TermIndex getTermIndex() {
      return termIndex;
    }

    @Override
    public List<FileInfo> getFiles() {
      return List.of();
    }
  }
}
