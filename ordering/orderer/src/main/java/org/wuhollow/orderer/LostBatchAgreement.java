package org.wuhollow.orderer;

import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.RejoinGuard.Vouch;
import org.wuhollow.orderer.catchup.StatusExchange;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.store.BlockStore;
import org.wuhollow.protocol.replication.ChainStatus.LostBatchPhase;

/**
 * Decides when the orderers give up a decided batch that none of them holds.
 *
 * <pre>
 * none      -> vouched    the batch is overdue, and the operator has chosen to continue from the peers
 * vouched   -> discarded  all orderers have vouched at this height; the consensus state is deleted
 * discarded -> none       the height rises
 * </pre>
 *
 * <p>The epoch restarts once all have discarded their state, since one remaining log would
 * replicate the decision again.
 */
final class LostBatchAgreement {
  private static final long DISCARD_TIMEOUT_MS = 30_000;
  private static final long NEVER = Long.MAX_VALUE;

  private final Scheduler scheduler;
  private final BlockStore store;
  private final StatusExchange statusExchange;
  private boolean isVouched;
  private long discardHeight = -1;
  private long restartDeadlineMs = NEVER;

  LostBatchAgreement(Scheduler scheduler, BlockStore store, StatusExchange statusExchange) {
    this.scheduler = scheduler;
    this.store = store;
    this.statusExchange = statusExchange;
  }

  void setVouched(boolean isVouchInForce) {
    isVouched = isVouchInForce;
  }

  /** Reports the phase of a running epoch, and returns whether to discard its consensus state. */
  boolean shouldDiscardState(boolean isBatchOverdue) {
    restartDeadlineMs = NEVER;
    if (isBatchOverdue && isVouched) {
      statusExchange.setLostBatchPhase(LostBatchPhase.VOUCHED);
      return statusExchange.haveAllReached(LostBatchPhase.VOUCHED);
    }
    if (isBatchOverdue || store.getHeight() != discardHeight) {
      statusExchange.setLostBatchPhase(LostBatchPhase.NONE);
    }
    return false;
  }

  void recordDiscardedState() {
    isVouched = false;
    discardHeight = store.getHeight();
    restartDeadlineMs = scheduler.getMonotonicTimeMs() + DISCARD_TIMEOUT_MS;
    statusExchange.setLostBatchPhase(LostBatchPhase.DISCARDED);
  }

  /**
   * Returns the statement under which the epoch restarts now, or null if it does not. Unless all
   * have discarded their state, this orderer rejoins as one that has lost its disk.
   */
  @Nullable Vouch pollRestart() {
    if (restartDeadlineMs == NEVER) {
      return null;
    }
    if (store.getHeight() != discardHeight || scheduler.getMonotonicTimeMs() >= restartDeadlineMs) {
      restartDeadlineMs = NEVER;
      statusExchange.setLostBatchPhase(LostBatchPhase.NONE);
      return Vouch.NONE;
    }
    if (!statusExchange.haveAllReached(LostBatchPhase.DISCARDED)) {
      return null;
    }
    restartDeadlineMs = NEVER;
    return Vouch.FOR_PEERS;
  }
}
