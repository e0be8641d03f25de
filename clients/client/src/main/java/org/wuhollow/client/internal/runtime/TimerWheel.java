package org.wuhollow.client.internal.runtime;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Timers that are nearly always cancelled, such as timeouts. Those that end within one tick share a
 * timer of the event loop, so each runs up to a tick late.
 */
public final class TimerWheel {
  private static final long TICK_MS = 20;

  private final EventLoop loop;
  private final Map<Long, Slot> slotsByTick = new HashMap<>();

  public TimerWheel(EventLoop loop) {
    this.loop = loop;
  }

  public EventLoop.Timer scheduleAt(long deadlineMs, Runnable task) {
    Slot slot = slotsByTick.computeIfAbsent(Math.ceilDiv(deadlineMs, TICK_MS), Slot::new);
    int index = slot.tasks.size();
    slot.tasks.add(task);
    slot.taskCount++;
    return () -> slot.cancelTask(index);
  }

  private final class Slot {
    private final long tick;
    private final EventLoop.Timer timer;
    private final List<@Nullable Runnable> tasks = new ArrayList<>();
    private int taskCount;

    Slot(long tick) {
      this.tick = tick;
      this.timer = loop.schedule(Math.max(0, tick * TICK_MS - loop.getTimeMs()), this::runTasks);
    }

    void cancelTask(int index) {
      if (tasks.set(index, null) != null && --taskCount == 0) {
        timer.cancel();
        slotsByTick.remove(tick, this);
      }
    }

    private void runTasks() {
      slotsByTick.remove(tick, this);
      for (int index = 0; index < tasks.size(); index++) {
        Runnable task = tasks.set(index, null);
        if (task != null) {
          SharedEventLoop.runLogged(task);
        }
      }
    }
  }
}
