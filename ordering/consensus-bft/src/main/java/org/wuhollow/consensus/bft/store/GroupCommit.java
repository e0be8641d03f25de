package org.wuhollow.consensus.bft.store;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.wuhollow.orderer.consensus.Scheduler;

/** Defers actions until all earlier writes are durable, with one fsync in flight at a time. */
final class GroupCommit {
  private final Scheduler scheduler;
  private final Supplier<Scheduler.BlockingOperation> syncFactory;
  private List<Runnable> nextActions = new ArrayList<>();
  private List<Runnable> inFlightActions = new ArrayList<>();
  private boolean hasUnsyncedWrites;
  private boolean isSyncScheduled;

  /** {@code syncFactory} runs on the event loop, and its result off it. */
  GroupCommit(Scheduler scheduler, Supplier<Scheduler.BlockingOperation> syncFactory) {
    this.scheduler = scheduler;
    this.syncFactory = syncFactory;
  }

  void recordWrite() {
    hasUnsyncedWrites = true;
    scheduleSync();
  }

  /** Runs the action on the event loop, never inside this call, and after all earlier actions. */
  void runWhenDurable(Runnable action) {
    (isSyncScheduled && !hasUnsyncedWrites && nextActions.isEmpty() ? inFlightActions : nextActions)
        .add(action);
    scheduleSync();
  }

  private void scheduleSync() {
    if (!isSyncScheduled && (hasUnsyncedWrites || !nextActions.isEmpty())) {
      isSyncScheduled = true;
      // Starting after the queued tasks lets their writes share the fsync.
      scheduler.execute(this::startSync);
    }
  }

  private void startSync() {
    inFlightActions = nextActions;
    nextActions = new ArrayList<>();
    if (hasUnsyncedWrites) {
      Scheduler.BlockingOperation sync = syncFactory.get();
      hasUnsyncedWrites = false;
      scheduler.executeBlocking(sync, this::finishSync);
    } else {
      finishSync();
    }
  }

  private void finishSync() {
    List<Runnable> actions = inFlightActions;
    inFlightActions = new ArrayList<>();
    isSyncScheduled = false;
    actions.forEach(Runnable::run);
    scheduleSync();
  }
}
