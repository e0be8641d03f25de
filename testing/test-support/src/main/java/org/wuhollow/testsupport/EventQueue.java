package org.wuhollow.testsupport;

import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/**
 * Simulated time. Tasks run on the caller's thread, by time and then in the order of scheduling.
 */
public final class EventQueue {
  private record Event(long timeMs, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      return timeMs != other.timeMs
          ? Long.compare(timeMs, other.timeMs)
          : Long.compare(number, other.number);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long timeMs;
  private long scheduledCount;

  public long getTimeMs() {
    return timeMs;
  }

  public long getScheduledCount() {
    return scheduledCount;
  }

  public void schedule(long delayMs, Runnable task) {
    events.add(new Event(timeMs + Math.max(0, delayMs), scheduledCount++, task));
  }

  public void runFor(long durationMs) {
    runUntil(() -> false, durationMs);
  }

  /** Checks the condition after each task. Returns false if {@code timeoutMs} passes first. */
  public boolean runUntil(BooleanSupplier condition, long timeoutMs) {
    long deadlineMs = timeMs + timeoutMs;
    while (!condition.getAsBoolean()) {
      Event event = events.peek();
      if (event == null || event.timeMs > deadlineMs) {
        timeMs = deadlineMs;
        return false;
      }
      events.remove();
      timeMs = event.timeMs;
      event.task.run();
    }
    return true;
  }
}
