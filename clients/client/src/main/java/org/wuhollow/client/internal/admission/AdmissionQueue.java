package org.wuhollow.client.internal.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.runtime.EventLoop;

/**
 * Holds operations back while their organization's limit is reached. Excess load waits briefly and
 * is then refused here, before it costs a signature. What a stall, an outage or a cold peer has
 * held back is no excess load: it forms a backlog, which gets the capacity that new items leave.
 */
public final class AdmissionQueue<T> {
  private static final long MAX_WAIT_MS = 500;
  // While some are refused, a longer wait would add latency and bursts but no throughput.
  private static final long MAX_WAIT_WHILE_SHEDDING_MS = 100;

  private record Waiter<T>(T item, long arrivalTimeMs) {}

  private final EventLoop loop;
  private final GradientLimit limit;
  private final LongSupplier membersQueueMs;
  private final Consumer<T> admitter;
  private final Consumer<T> backlogAdmitter;
  private final Consumer<T> refuser;
  private final Predicate<T> deferrer;
  private final Deque<Waiter<T>> waiters = new ArrayDeque<>();
  // Overdue waiters, which are refused if overload follows.
  private final SequencedSet<T> deferredItems = new LinkedHashSet<>();
  // By the limit of the organization that the items have waited for. No set is empty.
  private final SequencedMap<GradientLimit, SequencedSet<T>> backlogs = new LinkedHashMap<>();
  private BacklogPacer pacer = new BacklogPacer();
  private boolean isPacerScheduled;
  private boolean isTimerSet;
  private boolean isServing;

  /**
   * {@code membersQueueMs} supplies the time that the organizations report for their queues. Both
   * admitters acquire from {@code limit}, unless their item has ended meanwhile. An overdue item
   * that {@code deferrer} accepts joins the backlog instead of being refused.
   */
  public AdmissionQueue(
      EventLoop loop,
      GradientLimit limit,
      LongSupplier membersQueueMs,
      Consumer<T> admitter,
      Consumer<T> backlogAdmitter,
      Consumer<T> refuser,
      Predicate<T> deferrer) {
    this.loop = loop;
    this.limit = limit;
    this.membersQueueMs = membersQueueMs;
    this.admitter = admitter;
    this.backlogAdmitter = backlogAdmitter;
    this.refuser = refuser;
    this.deferrer = deferrer;
  }

  public void addItem(T item) {
    if (waiters.isEmpty() && !limit.isReached()) {
      admitter.accept(item);
    } else {
      waiters.add(new Waiter<>(item, loop.getTimeMs()));
      serveItems();
    }
  }

  /**
   * Queues an item until neither the network nor the organization of {@code awaitedLimit} has a
   * queue. It is never refused, and new items go first.
   */
  public void addToBacklog(T item, GradientLimit awaitedLimit) {
    backlogs.computeIfAbsent(awaitedLimit, unused -> new LinkedHashSet<>()).add(item);
    schedulePacer();
  }

  /** Returns whether the item was in the backlog. */
  public boolean removeFromBacklog(T item) {
    boolean isRemoved =
        deferredItems.remove(item) || backlogs.values().stream().anyMatch(set -> set.remove(item));
    backlogs.values().removeIf(SequencedSet::isEmpty);
    return isRemoved;
  }

  /** Call this after releasing from the limit. */
  public void serveWaiters() {
    pacer.recordCompletion();
    serveItems();
  }

  private void serveItems() {
    if (isServing || (waiters.isEmpty() && !hasBacklog())) {
      return;
    }
    isServing = true;
    try {
      while (!waiters.isEmpty() && !limit.isReached()) {
        // While some must wait long, the newest go first: the oldest would all wait in full.
        boolean isExcess = limit.isShedding() || !deferredItems.isEmpty();
        admitter.accept((isExcess ? waiters.removeLast() : waiters.remove()).item());
      }
      admitFromBacklog();
      refuseOverdueWaiters();
      scheduleDeadline();
      schedulePacer();
    } finally {
      isServing = false;
    }
  }

  private boolean hasBacklog() {
    return !(backlogs.isEmpty() && deferredItems.isEmpty());
  }

  private void admitFromBacklog() {
    while (pacer.hasPermit() && hasBacklog() && limit.admitsBacklog()) {
      T item = deferredItems.isEmpty() ? pollBacklogs() : deferredItems.removeFirst();
      if (item == null) {
        return;
      }
      int inFlightCount = limit.getInFlightCount();
      backlogAdmitter.accept(item);
      if (limit.getInFlightCount() > inFlightCount) {
        pacer.recordAdmission();
      }
    }
  }

  /** Serves the organizations in turn. Returns null if all of them have a queue. */
  private @Nullable T pollBacklogs() {
    for (GradientLimit awaitedLimit : List.copyOf(backlogs.keySet())) {
      if (awaitedLimit.admitsBacklog()) {
        SequencedSet<T> items = Objects.requireNonNull(backlogs.remove(awaitedLimit));
        T item = items.removeFirst();
        if (!items.isEmpty()) {
          backlogs.putLast(awaitedLimit, items);
        }
        return item;
      }
    }
    return null;
  }

  private long getNextDeadlineMs() {
    return waiters.element().arrivalTimeMs()
        + (limit.isShedding() ? MAX_WAIT_WHILE_SHEDDING_MS : MAX_WAIT_MS);
  }

  private void refuseOverdueWaiters() {
    while (!waiters.isEmpty() && loop.getTimeMs() >= getNextDeadlineMs()) {
      Waiter<T> waiter = waiters.remove();
      if (limit.hasStalledSince(waiter.arrivalTimeMs()) || deferrer.test(waiter.item())) {
        deferredItems.add(waiter.item());
      } else {
        limit.recordShedding();
        refuser.accept(waiter.item());
        // Overload leaves no capacity for the deferred items, which would wait for their timeouts.
        if (!deferredItems.isEmpty()) {
          refuser.accept(deferredItems.removeLast());
        }
      }
    }
  }

  private void scheduleDeadline() {
    if (!isTimerSet && !waiters.isEmpty()) {
      isTimerSet = true;
      loop.schedule(
          getNextDeadlineMs() - loop.getTimeMs(),
          () -> {
            isTimerSet = false;
            serveItems();
          });
    }
  }

  private void schedulePacer() {
    if (!isPacerScheduled && hasBacklog()) {
      isPacerScheduled = true;
      loop.schedule(
          BacklogPacer.INTERVAL_MS,
          () -> {
            isPacerScheduled = false;
            if (hasBacklog()) {
              pacer.startInterval(
                  Math.max(limit.getReportedQueueMs(), membersQueueMs.getAsLong())
                      >= GradientLimit.MAX_BACKLOG_REPORT_MS);
              serveItems();
            } else {
              pacer = new BacklogPacer();
            }
          });
    }
  }
}
