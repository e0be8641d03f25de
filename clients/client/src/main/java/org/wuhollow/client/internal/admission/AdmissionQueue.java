package org.wuhollow.client.internal.admission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.wuhollow.client.internal.runtime.EventLoop;

/**
 * Holds operations back while their organization's limit is reached. Excess load waits briefly and
 * is then refused here, before it costs a signature. What a stall has held back is no excess load:
 * it forms a backlog, which gets the capacity that new items leave.
 */
public final class AdmissionQueue<T> {
  private static final long MAX_WAIT_MS = 500;
  // While some are refused, a longer wait would add latency and bursts but no throughput.
  private static final long MAX_WAIT_WHILE_SHEDDING_MS = 100;
  private static final long DEFERRAL_CHECK_INTERVAL_MS = 100;

  private record Waiter<T>(T item, long arrivalTimeMs) {}

  private final EventLoop loop;
  private final GradientLimit limit;
  private final Consumer<T> admitter;
  private final Consumer<T> backlogAdmitter;
  private final Consumer<T> refuser;
  private final LongPredicate defersRefusal;
  private final Deque<Waiter<T>> waiters = new ArrayDeque<>();
  private final SequencedSet<T> backlog = new LinkedHashSet<>();
  private final SequencedSet<T> deferredItems = new LinkedHashSet<>();
  private boolean isTimerSet;
  private boolean isServing;

  /**
   * Both admitters acquire from {@code limit}, unless their item has ended meanwhile. An overdue
   * item stays for as long as {@code defersRefusal} accepts its wait in milliseconds.
   */
  public AdmissionQueue(
      EventLoop loop,
      GradientLimit limit,
      Consumer<T> admitter,
      Consumer<T> backlogAdmitter,
      Consumer<T> refuser,
      LongPredicate defersRefusal) {
    this.loop = loop;
    this.limit = limit;
    this.admitter = admitter;
    this.backlogAdmitter = backlogAdmitter;
    this.refuser = refuser;
    this.defersRefusal = defersRefusal;
  }

  public void addItem(T item) {
    if (waiters.isEmpty() && !limit.isReached()) {
      admitter.accept(item);
    } else {
      waiters.add(new Waiter<>(item, loop.getTimeMs()));
      serveWaiters();
    }
  }

  /** Queues an item after an outage. It is never refused, and new items go first. */
  public void addToBacklog(T item) {
    backlog.add(item);
    serveWaiters();
  }

  public void removeFromBacklog(T item) {
    backlog.remove(item);
    deferredItems.remove(item);
  }

  /** Call this after releasing from the limit. */
  public void serveWaiters() {
    if (isServing || (waiters.isEmpty() && backlog.isEmpty() && deferredItems.isEmpty())) {
      return;
    }
    isServing = true;
    try {
      while (!waiters.isEmpty() && !limit.isReached()) {
        // While some must be refused, the newest go first: the oldest would all wait in full.
        admitter.accept((limit.isShedding() ? waiters.removeLast() : waiters.remove()).item());
      }
      admitFromBacklog();
      refuseOverdueWaiters();
    } finally {
      isServing = false;
    }
  }

  /** Admits one item per call, so that completions pace the backlog. */
  private void admitFromBacklog() {
    int inFlightCount = limit.getInFlightCount();
    // An item that has ended causes no completion, and so no further call.
    while (limit.getInFlightCount() == inFlightCount
        && !(backlog.isEmpty() && deferredItems.isEmpty())
        && limit.admitsBacklog()) {
      backlogAdmitter.accept((backlog.isEmpty() ? deferredItems : backlog).removeFirst());
    }
  }

  private long getNextDeadlineMs() {
    return waiters.element().arrivalTimeMs()
        + (limit.isShedding() ? MAX_WAIT_WHILE_SHEDDING_MS : MAX_WAIT_MS);
  }

  private void refuseOverdueWaiters() {
    long nowMs = loop.getTimeMs();
    while (!waiters.isEmpty() && nowMs >= getNextDeadlineMs()) {
      long arrivalTimeMs = waiters.element().arrivalTimeMs();
      if (limit.hasStalledSince(arrivalTimeMs)) {
        deferredItems.add(waiters.remove().item());
      } else if (defersRefusal.test(nowMs - arrivalTimeMs)) {
        break;
      } else {
        limit.recordShedding();
        refuser.accept(waiters.remove().item());
        // Overload leaves no capacity for the deferred items, which would wait for their timeouts.
        if (!deferredItems.isEmpty()) {
          refuser.accept(deferredItems.removeLast());
        }
      }
    }
    if (!waiters.isEmpty() && !isTimerSet) {
      isTimerSet = true;
      loop.schedule(
          nowMs < getNextDeadlineMs() ? getNextDeadlineMs() - nowMs : DEFERRAL_CHECK_INTERVAL_MS,
          () -> {
            isTimerSet = false;
            serveWaiters();
          });
    }
  }
}
