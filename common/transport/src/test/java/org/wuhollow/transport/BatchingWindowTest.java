package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchingWindowTest {
  private record Task(long dueNanos, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
  private final List<String> flushes = new ArrayList<>();
  private long nowNanos;
  private final BatchingWindow<Integer> window =
      new BatchingWindow<>(
          (action, delayNanos) -> tasks.add(new Task(nowNanos + delayNanos, action)),
          () -> nowNanos,
          Duration.ofNanos(10),
          3,
          7,
          batch -> flushes.add(nowNanos + ":" + batch));

  @Test
  void idleWindowFlushesAtOnceAndLeavesNoTimer() {
    window.add(1);
    advanceTo(50);
    window.add(2);
    advanceTo(50);

    assertThat(flushes).containsExactly("0:[1]", "50:[2]");
    assertThat(tasks).isEmpty();
  }

  @Test
  void loadedWindowFlushesOncePerInterval() {
    for (int time = 0; time <= 16; time += 4) {
      window.add(time);
      advanceTo(time + 4);
    }

    assertThat(flushes).containsExactly("0:[0]", "10:[4, 8]", "20:[12, 16]");
  }

  @Test
  void fullBatchSkipsTheIntervalAndRestartsIt() {
    window.add(0);
    advanceTo(2);
    IntStream.rangeClosed(1, 4).forEach(window::add);
    advanceTo(100);

    assertThat(flushes).containsExactly("0:[0]", "2:[1, 2, 3]", "12:[4]");
  }

  @Test
  void itemsPastTheBoundAreRefused() {
    assertThat(IntStream.range(0, 9).filter(window::add).max()).hasValue(6);
    advanceTo(100);

    assertThat(flushes).containsExactly("0:[0, 1, 2]", "0:[3, 4, 5]", "10:[6]");
  }

  private void advanceTo(long endNanos) {
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().run();
    }
    nowNanos = endNanos;
  }
}
