package org.wuhollow.peer.state.runs;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;

/** The runs of one manifest, newest first. Their tables stay mapped while it has references. */
final class RunSet {
  private static final AtomicLong LAST_ID = new AtomicLong();

  private final List<Run> runs;
  private final Run[] nonEmptyRuns;
  private final long minBaseHeight;
  private final Executor unmapExecutor;
  private final long id = LAST_ID.incrementAndGet();
  private final AtomicInteger referenceCount = new AtomicInteger(1);

  RunSet(List<Run> runs, long minBaseHeight, Executor unmapExecutor) {
    nonEmptyRuns = runs.stream().filter(run -> !run.getTables().isEmpty()).toArray(Run[]::new);
    this.minBaseHeight = minBaseHeight;
    this.runs = List.copyOf(runs);
    this.unmapExecutor = unmapExecutor;
    listTables().forEach(Table::retain);
  }

  List<Run> getRuns() {
    return runs;
  }

  /** The caller must not modify the array. */
  Run[] getNonEmptyRuns() {
    return nonEmptyRuns;
  }

  long getMinBaseHeight() {
    return minBaseHeight;
  }

  /** Returns a number that no other set in this process has. */
  long getId() {
    return id;
  }

  List<Table> listTables() {
    return runs.stream().flatMap(run -> run.getTables().stream()).toList();
  }

  boolean tryRetain() {
    return referenceCount.getAndUpdate(count -> count == 0 ? 0 : count + 1) > 0;
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      unmapExecutor.execute(() -> listTables().forEach(Table::release));
    }
  }
}
