package org.wuhollow.consensus.raft;

import com.google.protobuf.ByteString;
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
  private final ConsensusContext context;
  private final ReplicaThread thread;
  private final DiskAttestor attestor;
  private final Supplier<@Nullable VoteMarker> stateSupplier;
  private @Nullable VoteMarker lastState;
  private VoteMarker highestState = VoteMarker.getDefaultInstance();

  /**
   * {@code stateSupplier} runs on {@code thread}, and returns null until the replica takes part.
   */
  Messenger(
      ConsensusContext context,
      ReplicaThread thread,
      DiskAttestor attestor,
      Supplier<@Nullable VoteMarker> stateSupplier) {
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
    thread.runOrExecuteTask(() -> runWhenRecorded(sendBytes, /* mayDrop= */ true));
  }

  /** Starts to record a new state before a message or a decision has to wait for it. */
  void recordState() {
    if (!Objects.equals(stateSupplier.get(), lastState)) {
      runWhenRecorded(() -> {}, /* mayDrop= */ true);
    }
  }

  /** Must be called on the replica thread. Runs {@code action} on the event loop. */
  void runWhenRecorded(Runnable action, boolean mayDrop) {
    VoteMarker state = stateSupplier.get();
    lastState = state;
    if (state == null) {
      context.scheduler().execute(action);
      return;
    }
    // A truncation lowers the state, which must not let an action overtake an earlier one.
    highestState = VoteMarkers.merge(highestState, state);
    VoteMarker marker = highestState;
    context
        .scheduler()
        .execute(
            () -> {
              if (!mayDrop || !attestor.isBacklogged()) {
                attestor.runWhenRecorded(marker, action);
              }
            });
  }
}
