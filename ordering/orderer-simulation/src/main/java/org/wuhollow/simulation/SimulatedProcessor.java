package org.wuhollow.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.wuhollow.testsupport.EventQueue;

/**
 * The core that runs one event loop. While it is busy, local tasks go first and the other sources
 * take turns, as on the real loop. With the default cost factor of 0, computing takes no time.
 */
public final class SimulatedProcessor {
  static final int LOCAL_SOURCE_ID = 0;

  private static final double MESSAGE_MICROS = 30;
  private static final double MICROS_PER_BYTE = 0.005;

  private final EventQueue events;
  private final SequencedMap<Integer, Deque<Runnable>> tasksBySource = new LinkedHashMap<>();
  private double costFactor;
  private double idleTimeMicros;
  private double chargedMicros;

  SimulatedProcessor(EventQueue events) {
    this.events = events;
  }

  /** 1 is a warm process with a core of its own. */
  public void setCostFactor(double newCostFactor) {
    costFactor = newCostFactor;
  }

  public void chargeMessage(int sizeBytes) {
    chargeMicros(MESSAGE_MICROS + MICROS_PER_BYTE * sizeBytes);
  }

  public void chargeMicros(double durationMicros) {
    chargedMicros += durationMicros;
    suspend(durationMicros * costFactor / 1000);
  }

  /** Runs no task for {@code durationMs}, and keeps their order. */
  public void suspend(double durationMs) {
    idleTimeMicros = Math.max(idleTimeMicros, 1000.0 * events.getTimeMs()) + 1000 * durationMs;
  }

  /** Returns the work so far, at a cost factor of 1. */
  public long getChargedMs() {
    return (long) (chargedMicros / 1000);
  }

  void runTask(int sourceId, Runnable task) {
    if (tasksBySource.isEmpty() && getBusyMs() <= 0) {
      task.run();
      return;
    }
    if (tasksBySource.isEmpty()) {
      events.schedule(getBusyMs(), this::runQueuedTasks);
    }
    tasksBySource.computeIfAbsent(sourceId, _ -> new ArrayDeque<>()).add(task);
  }

  private void runQueuedTasks() {
    while (!tasksBySource.isEmpty() && getBusyMs() <= 0) {
      Deque<Runnable> localTasks = tasksBySource.remove(LOCAL_SOURCE_ID);
      Map.Entry<Integer, Deque<Runnable>> source =
          localTasks == null
              ? tasksBySource.pollFirstEntry()
              : Map.entry(LOCAL_SOURCE_ID, localTasks);
      Runnable task = source.getValue().remove();
      if (!source.getValue().isEmpty()) {
        tasksBySource.putLast(source.getKey(), source.getValue());
      }
      task.run();
    }
    if (!tasksBySource.isEmpty()) {
      events.schedule(getBusyMs(), this::runQueuedTasks);
    }
  }

  private long getBusyMs() {
    return (long) (idleTimeMicros / 1000) - events.getTimeMs();
  }
}
