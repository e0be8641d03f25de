package org.wuhollow.orderer.store;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.storage.SegmentedLog;

/** Decides when the payload log is synced. One sync runs at a time, and requests share it. */
public final class PayloadSyncer {
  /** Exceeds the default interval between votes, each of which starts a sync. */
  private static final long MAX_DEFERRAL_MS = 30;

  /** About a millisecond of disk time, which the next vote would have to wait for. */
  private static final long MAX_DEFERRED_BYTES = 128 << 10;

  private record IndexWaiter(long nextIndex, Runnable onDurable) {}

  private final SegmentedLog log;
  private final Scheduler scheduler;
  private final OrdererMetrics metrics;
  private final Deque<IndexWaiter> indexWaiters = new ArrayDeque<>();
  private List<Runnable> nextSyncWaiters = new ArrayList<>();
  private Scheduler.@Nullable Timer deferralTimer;
  private long deferredBytes;
  private boolean isSyncing;
  private boolean isNextSyncDue;

  /** The last sync that was started covers the records below this index. */
  private long syncingNextIndex;

  PayloadSyncer(SegmentedLog log, Scheduler scheduler, OrdererMetrics metrics) {
    this.log = log;
    this.scheduler = scheduler;
    this.metrics = metrics;
  }

  /** Runs {@code onDurable} once all earlier appends are durable. */
  public void requestSync(Runnable onDurable) {
    nextSyncWaiters.add(onDurable);
    startSyncWhenIdle();
  }

  /**
   * Like {@link #requestSync} for an append of {@code sizeBytes}, but waits briefly to share the
   * sync of a later request.
   */
  public void requestDeferredSync(long sizeBytes, Runnable onDurable) {
    nextSyncWaiters.add(onDurable);
    deferredBytes += sizeBytes;
    if (deferredBytes >= MAX_DEFERRED_BYTES) {
      startSyncWhenIdle();
    } else if (deferralTimer == null) {
      deferralTimer = scheduler.schedule(MAX_DEFERRAL_MS, this::startSyncWhenIdle);
    }
  }

  /**
   * Runs {@code onDurable}, possibly inside this call, once the records below {@code nextIndex} are
   * durable and the actions of all earlier calls have run.
   */
  void runWhenDurable(long nextIndex, Runnable onDurable) {
    indexWaiters.add(new IndexWaiter(nextIndex, onDurable));
    if (nextIndex > Math.max(syncingNextIndex, log.getSyncedNextIndex())) {
      startSyncWhenIdle();
    }
    releaseIndexWaiters();
  }

  private void releaseIndexWaiters() {
    while (!indexWaiters.isEmpty()
        && indexWaiters.getFirst().nextIndex() <= log.getSyncedNextIndex()) {
      indexWaiters.removeFirst().onDurable().run();
    }
  }

  private void startSyncWhenIdle() {
    isNextSyncDue = isSyncing;
    if (isSyncing) {
      return;
    }
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
    }
    List<Runnable> waiters = nextSyncWaiters;
    nextSyncWaiters = new ArrayList<>();
    deferredBytes = 0;
    syncingNextIndex = log.getNextIndex();
    isSyncing = true;
    long startTimeMs = scheduler.getMonotonicTimeMs();
    scheduler.executeBlocking(log::sync, () -> finishSync(startTimeMs, waiters));
  }

  private void finishSync(long startTimeMs, List<Runnable> waiters) {
    metrics.recordStage(OrdererMetrics.Stage.FSYNC, scheduler.getMonotonicTimeMs() - startTimeMs);
    isSyncing = false;
    if (isNextSyncDue) {
      startSyncWhenIdle();
    }
    waiters.forEach(Runnable::run);
    releaseIndexWaiters();
  }
}
