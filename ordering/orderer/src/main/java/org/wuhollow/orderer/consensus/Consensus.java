package org.wuhollow.orderer.consensus;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One orderer's part in the agreement of one epoch. An unchecked exception from any method, timer
 * or task stops the node, so a malformed message must be dropped without one.
 */
public interface Consensus extends AutoCloseable {
  /**
   * For this long after it has rejoined an epoch with decisions, a replica is <em>cold</em>, and
   * should tolerate a slow leader. Its own code is not compiled yet. After a power loss the same
   * holds for every other candidate, so a change of leader would only add to the backlog.
   */
  long COLD_START_MS = 20_000;

  /**
   * Recovers from disk and begins the rejoin. Called once, before any other method. If it throws,
   * the instance is only closed.
   */
  void start() throws IOException;

  /** Handles a message from {@code senderId}, an authenticated orderer of this epoch. */
  void onMessage(int senderId, ByteString message);

  /**
   * Signals that {@link ConsensusApplication#createValue} may now return a value, or that a
   * deferred proposal may now be accepted. Called possibly without cause.
   */
  void onWorkPending();

  /**
   * Signals that the blocks of all decisions up to {@code position} are final and on this node's
   * disk. The plugin may prune them; it should keep a margin for orderers that lag slightly.
   */
  void onBlocksDurable(DecisionPosition position);

  /**
   * Continues after {@code position}, which the application took from a final header that is on
   * this node's disk. Has no effect if the plugin has already delivered that decision.
   */
  void skipTo(DecisionPosition position);

  /**
   * Returns whether the decision at {@code position}, which ends the epoch, is known to have been
   * made after this process started. If so, the process cannot have forgotten a vote of the next
   * epoch. A vouch does not show that. False is always safe, and costs a rejoin.
   */
  default boolean isFreshDecision(DecisionPosition position) {
    return false;
  }

  /**
   * Calls {@code callback} on the event loop, possibly inside this call, with a progress that is
   * not older than the call. A closed plugin may omit it.
   */
  void requestProgress(Consumer<DecisionProgress> callback);

  /** Called often, so it must be cheap. */
  ConsensusStatus getStatus();

  /**
   * Records, by the operator's statement or by a {@link DiskAttestor}, that this node's disk is not
   * older than its last run.
   */
  void vouchForDisk();

  /**
   * Signals that no peer is known to hold a block above the positions that this plugin has been
   * given. If {@link DiskAttestor#checksPeers}, only established orderers complete a rejoin until
   * then. Afterwards, and after a vouch, the plugin votes only to extend those positions.
   *
   * @param isComplete whether every peer has answered, so that none can hold a later block
   */
  default void onPeersChecked(boolean isComplete) {}

  /**
   * Signals that this node is about to stop. It should keep voting, and have another orderer lead
   * without waiting for a timeout. Not called in an epoch with one orderer.
   */
  default void resign() {}

  /** Releases files and threads. Timers and completions of its scheduler no longer run. */
  @Override
  void close() throws IOException;

  /** Like {@link #close}, but files and threads may be released after this method has returned. */
  default CompletableFuture<Void> closeAsync() throws IOException {
    close();
    return CompletableFuture.completedFuture(null);
  }
}
