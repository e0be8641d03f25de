package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.Consensus;
import org.wuhollow.orderer.consensus.ConsensusApplication;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.consensus.DecisionPosition;
import org.wuhollow.orderer.consensus.DecisionProgress;
import org.wuhollow.storage.DiskErrors;

/** The plugin's part on the orderer's event loop: hands work to the {@link Replica} and back. */
final class RaftConsensus implements Consensus {
  private static final int MAX_UNDECIDED_VALUE_COUNT = 32;
  private static final long MAX_QUEUED_MESSAGE_BYTES = 32 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 1024;
  private static final long PROGRESS_CHECK_INTERVAL_MS = 100;
  private static final long SLOW_PENDING_AGE_MS = 300;

  /** Outlasts an election, also if the leader decides in bursts. */
  private static final long SUSPICION_DURATION_MS = 700;

  private static final long MAX_PENDING_AGE_MS = 4000;

  private final ConsensusContext context;
  private final ConsensusApplication application;
  private final int retainedEntryCount;
  private final ReplicaThread thread;
  private final SlownessBackoff slownessBackoff = new SlownessBackoff();
  private final AtomicLong queuedMessageBytes = new AtomicLong();

  /** The values that this replica proposed in the current term and that await their decision. */
  private final Deque<ByteString> undecidedValues = new ArrayDeque<>();

  private @Nullable Replica replica;
  private ReplicaStatus status =
      new ReplicaStatus(
          new ConsensusStatus(ConsensusStatus.Role.REJOINING, 0, 0, false, List.of(), List.of()),
          false,
          LogPosition.MAX);
  private boolean isLeaderSuspected;
  private long slowTerm = -1;
  private long suspicionEndMs;
  private long coldEndMs = Long.MIN_VALUE;
  private long lastPurgeRequestIndex;
  private boolean isClosed;
  private CompletableFuture<Void> closure = CompletableFuture.completedFuture(null);

  RaftConsensus(
      ConsensusContext context, ConsensusApplication application, int retainedEntryCount) {
    this.context = context;
    this.application = application;
    this.retainedEntryCount = retainedEntryCount;
    this.thread = new ReplicaThread("raft-" + context.selfId(), this::stopNode);
  }

  @Override
  public void start() throws IOException {
    Replica newReplica =
        new Replica(
            context,
            retainedEntryCount,
            thread,
            application.getDiskAttestor(),
            new EventLoopListener());
    replica = newReplica;
    thread.setAfterEachTask(newReplica::advance);
    thread.executeTask(newReplica::start);
    context.scheduler().schedule(PROGRESS_CHECK_INTERVAL_MS, this::checkLeaderProgress);
  }

  @Override
  public void onMessage(int senderId, ByteString message) {
    long byteCount = (long) message.size() + MESSAGE_OVERHEAD_BYTES;
    if (queuedMessageBytes.get() + byteCount > MAX_QUEUED_MESSAGE_BYTES) {
      // The replica is stalled on its disk. Senders retransmit.
      return;
    }
    queuedMessageBytes.addAndGet(byteCount);
    thread.executeTask(
        () -> {
          queuedMessageBytes.addAndGet(-byteCount);
          getReplica().onMessage(senderId, message);
        });
  }

  @Override
  public void onWorkPending() {
    while (!isClosed && status.canPropose() && undecidedValues.size() < MAX_UNDECIDED_VALUE_COUNT) {
      ByteString value = application.createValue(List.copyOf(undecidedValues));
      if (value == null) {
        return;
      }
      undecidedValues.addLast(value);
      long term = getStatus().view();
      thread.executeTask(() -> getReplica().proposeValue(term, value));
    }
  }

  @Override
  public void onBlocksDurable(DecisionPosition position) {
    if (position.sequence() - lastPurgeRequestIndex >= retainedEntryCount) {
      lastPurgeRequestIndex = position.sequence();
      thread.executeTask(() -> getReplica().purgeLog(position.sequence()));
    }
  }

  @Override
  public void skipTo(DecisionPosition position) {
    thread.executeTask(() -> getReplica().skipTo(LogPosition.fromDecision(position)));
  }

  @Override
  public void requestProgress(Consumer<DecisionProgress> callback) {
    thread.executeTask(
        () -> {
          DecisionProgress progress = getReplica().getProgress();
          getReplica().runAfterDecisions(() -> executeOnEventLoop(() -> callback.accept(progress)));
        });
  }

  @Override
  public ConsensusStatus getStatus() {
    return status.consensusStatus();
  }

  @Override
  public boolean isFreshDecision(DecisionPosition position) {
    return !LogPosition.fromDecision(position).isBefore(status.firstFreshPosition());
  }

  @Override
  public void vouchForDisk() {
    thread.executeTask(() -> getReplica().vouchForDisk());
  }

  @Override
  public void onPeersChecked(boolean isComplete) {
    thread.executeTask(() -> getReplica().onPeersChecked(isComplete));
  }

  @Override
  public void resign() {
    thread.executeTask(() -> getReplica().resign());
  }

  @Override
  public void close() throws IOException {
    try {
      closeAsync().join();
    } catch (CompletionException e) {
      throw new IOException("Cannot stop the Raft replica", e);
    }
  }

  /** Ratis takes up to a second to close, for which the next epoch must not wait. */
  @Override
  public CompletableFuture<Void> closeAsync() {
    if (!isClosed && replica != null) {
      isClosed = true;
      closure = thread.stopAfter(replica::close);
    }
    return closure;
  }

  private Replica getReplica() {
    return Objects.requireNonNull(replica, "start was not called");
  }

  /**
   * Treats a slow leader as dead, since it may be too slow to step down. Also asks it to, since no
   * candidate's log is complete while it keeps appending.
   */
  private void checkLeaderProgress() {
    boolean isFollower = getStatus().role() == ConsensusStatus.Role.FOLLOWER;
    long pendingAgeMs = isFollower ? application.getOldestPendingAgeMs() : 0;
    long term = getStatus().view();
    long nowMs = context.scheduler().getMonotonicTimeMs();
    boolean isSlow = pendingAgeMs > SLOW_PENDING_AGE_MS || application.isLeaderUnfit();
    if (isFollower && nowMs >= coldEndMs && slownessBackoff.shouldReport(term, isSlow, nowMs)) {
      slowTerm = term;
      suspicionEndMs = nowMs + SUSPICION_DURATION_MS;
      thread.executeTask(() -> getReplica().reportSlowLeader(term));
    }
    boolean isOverdue =
        pendingAgeMs > Math.max(MAX_PENDING_AGE_MS, slownessBackoff.getGracePeriodMs())
            || (term == slowTerm && nowMs < suspicionEndMs);
    if (isOverdue || isLeaderSuspected) {
      isLeaderSuspected = isOverdue;
      thread.executeTask(() -> getReplica().setLeaderSuspected(term, isOverdue));
    }
    context.scheduler().schedule(PROGRESS_CHECK_INTERVAL_MS, this::checkLeaderProgress);
  }

  private void applyDecisions(List<DecisionReader.Decision> decisions) {
    slownessBackoff.recordDecision();
    for (DecisionReader.Decision decision : decisions) {
      if (isClosed) {
        return;
      }
      if (decision.position().term() == getStatus().view()) {
        undecidedValues.pollFirst();
      }
      application.onDecided(decision.position().toDecision(), decision.value());
    }
    onWorkPending();
  }

  private void applyStatus(ReplicaStatus newStatus) {
    if (!newStatus.canPropose() || newStatus.consensusStatus().view() != getStatus().view()) {
      undecidedValues.clear();
    }
    if (!getStatus().isRejoinComplete()
        && !context.isContinuation()
        && context.lastApplied().sequence() > 0) {
      coldEndMs = context.scheduler().getMonotonicTimeMs() + COLD_START_MS;
    }
    status = newStatus;
    application.onStatusChanged();
    onWorkPending();
  }

  private void stopNode(Throwable cause) {
    executeOnEventLoop(
        () -> {
          // Ratis opens no socket, so each of its I/O errors comes from the disk.
          if (cause instanceof IOException || cause instanceof UncheckedIOException) {
            throw new UncheckedIOException(
                "Cannot access the Raft log", DiskErrors.attachPath(context.directory(), cause));
          }
          throw new IllegalStateException(
              "The Raft replica in "
                  + context.directory()
                  + " failed: "
                  + Objects.requireNonNullElse(cause.getMessage(), cause),
              cause);
        });
  }

  private void executeOnEventLoop(Runnable task) {
    context
        .scheduler()
        .execute(
            () -> {
              if (!isClosed) {
                task.run();
              }
            });
  }

  private final class EventLoopListener implements Replica.Listener {
    @Override
    public void onDecisions(List<DecisionReader.Decision> decisions, Runnable onApplied) {
      executeOnEventLoop(
          () -> {
            applyDecisions(decisions);
            onApplied.run();
          });
    }

    @Override
    public void onStatusChanged(ReplicaStatus newStatus) {
      executeOnEventLoop(() -> applyStatus(newStatus));
    }

    @Override
    public void onCatchUpRequired() {
      executeOnEventLoop(application::requestCatchUp);
    }

    @Override
    public void onFailure(Throwable cause) {
      stopNode(cause);
    }
  }
}
