package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.consensus.ConsensusContext;
import org.wuhollow.orderer.consensus.DiskAttestor;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Sends messages to the other replicas, through the orderer's event loop, once the marker holders
 * have the state that they may depend on.
 */
final class Messenger {
  /** What an action depends on, besides the term. */
  private enum Dependency {
    COMMITTED_LOG,
    WHOLE_LOG
  }

  private final ConsensusContext context;
  private final ReplicaThread thread;
  private final DiskAttestor attestor;
  private final Supplier<@Nullable VoteMarker> stateSupplier;
  private final Supplier<LogPosition> commitSupplier;
  private @Nullable VoteMarker lastState;
  private LogPosition highestCommit = LogPosition.EMPTY;
  private VoteMarker highestState = VoteMarker.getDefaultInstance();

  /**
   * Both suppliers run on {@code thread}. {@code stateSupplier} returns null until the replica
   * takes part, and {@code commitSupplier} the last entry that is committed and durable.
   */
  Messenger(
      ConsensusContext context,
      ReplicaThread thread,
      DiskAttestor attestor,
      Supplier<@Nullable VoteMarker> stateSupplier,
      Supplier<LogPosition> commitSupplier) {
    this.commitSupplier = commitSupplier;
    this.thread = thread;
    this.attestor = attestor;
    this.stateSupplier = stateSupplier;
    this.context = context;
  }

  /** Thread-safe. */
  void sendMessage(int ordererId, RaftMessage message) {
    sendMessage(List.of(ordererId), message);
  }

  /** Thread-safe. */
  void sendMessage(List<Integer> ordererIds, RaftMessage message) {
    ByteString bytes = RaftMessageCodec.encodeMessage(message);
    Runnable sendBytes = () -> ordererIds.forEach(id -> context.network().send(id, bytes));

    // The leader's own log counts only toward the commit index of an append.
    Dependency dependency =
        message instanceof RaftMessage.AppendRequest
            ? Dependency.COMMITTED_LOG
            : Dependency.WHOLE_LOG;
    thread.runOrExecuteTask(() -> runWhenRecorded(sendBytes, dependency, /* mayDrop= */ true));
  }

  /** Starts to record a new state before a message or a decision has to wait for it. */
  void recordState() {
    if (!Objects.equals(stateSupplier.get(), lastState)) {
      runWhenRecorded(() -> {}, Dependency.WHOLE_LOG, /* mayDrop= */ true);
    }
  }

  /** Must be called on the replica thread. Runs the actions on the event loop, in order. */
  void runWhenCommitRecorded(Runnable action) {
    runWhenRecorded(action, Dependency.COMMITTED_LOG, /* mayDrop= */ false);
  }

  private void runWhenRecorded(Runnable action, Dependency dependency, boolean mayDrop) {
    // Read before the state, which then covers it.
    highestCommit = Collections.max(List.of(highestCommit, commitSupplier.get()));
    VoteMarker state = stateSupplier.get();
    lastState = state;
    if (state == null) {
      context.scheduler().execute(action);
      return;
    }
    // A truncation lowers the state, which must not let an action overtake an earlier one.
    highestState = VoteMarkers.merge(highestState, state);
    VoteMarker marker = highestState;
    VoteMarker requiredMarker =
        dependency == Dependency.WHOLE_LOG
            ? marker
            : highestCommit.toMarker(marker.getEpoch(), marker.getView());
    context
        .scheduler()
        .execute(
            () -> {
              if (!mayDrop || !attestor.isBacklogged()) {
                attestor.runWhenRecorded(marker, requiredMarker, action);
              }
            });
  }
}
