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
 * is then refused here, before it costs a signature.
 */
public final class AdmissionQueue<T> {
  private static final long MAX_WAIT_MS = 500;
  // While some are refused, a longer wait would add latency and bursts but no throughput.
  private static final long MAX_WAIT_WHILE_SHEDDING_MS = 100;
  private static final long DEFERRAL_CHECK_INTERVAL_MS = 100;
  // An eighth of the limit is 0.4 s of the completion rate, so a backlog adds at most that delay.
  private static final int BACKLOG_LIMIT_DIVISOR = 8;

  private record Waiter<T>(T item, long arrivalTimeMs) {}

  private final EventLoop loop;
  private final GradientLimit limit;
  private final Consumer<T> admitter;
  private final Consumer<T> refuser;
  private final LongPredicate defersRefusal;
  private final Deque<Waiter<T>> waiters = new ArrayDeque<>();
  private final SequencedSet<T> backlog = new LinkedHashSet<>();
  private long sheddingEndMs;
  private boolean isTimerSet;
  private boolean isServing;

  /**
   * The {@code admitter} acquires from {@code limit}, unless its item has ended meanwhile. An
   * overdue item stays for as long as {@code defersRefusal} accepts its wait in milliseconds.
   */
  public AdmissionQueue(
      EventLoop loop,
      GradientLimit limit,
      Consumer<T> admitter,
      Consumer<T> refuser,
      LongPredicate defersRefusal) {
    this.loop = loop;
    this.limit = limit;
    this.admitter = admitter;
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
  }

  /** Call this after releasing from the limit. */
  public void serveWaiters() {
    if (isServing || (waiters.isEmpty() && backlog.isEmpty())) {
      return;
    }
    isServing = true;
    try {
      while (!waiters.isEmpty() && !limit.isReached()) {
        // While some must be refused, the newest go first: the oldest would all wait in full.
        admitter.accept((isShedding() ? waiters.removeLast() : waiters.remove()).item());
      }
      // One per call, so that completions pace the backlog.
      if (!backlog.isEmpty()
          && limit.getInFlightCount() <= limit.getLimit() / BACKLOG_LIMIT_DIVISOR) {
        admitter.accept(backlog.removeFirst());
      }
      refuseOverdueWaiters();
    } finally {
      isServing = false;
    }
  }

  /** Returns whether an item has lately been refused. */
  public boolean isShedding() {
    return loop.getTimeMs() < sheddingEndMs;
  }

  private long getNextDeadlineMs() {
    return waiters.element().arrivalTimeMs()
        + (isShedding() ? MAX_WAIT_WHILE_SHEDDING_MS : MAX_WAIT_MS);
  }

  private void refuseOverdueWaiters() {
    long nowMs = loop.getTimeMs();
    while (!waiters.isEmpty()
        && nowMs >= getNextDeadlineMs()
        && !defersRefusal.test(nowMs - waiters.element().arrivalTimeMs())) {
      sheddingEndMs = nowMs + MAX_WAIT_MS;
      refuser.accept(waiters.remove().item());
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
