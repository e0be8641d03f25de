package org.wuhollow.orderer.rpc;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Clock;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;

class EventLoopTest {
  @Test
  void noQueuedTaskRunsAfterAnAwaitedTaskHasFailed() {
    List<String> events = new CopyOnWriteArrayList<>();
    var failure = new IllegalStateException("the start failed");

    try (var loop = new EventLoop(Clock.systemUTC(), _ -> events.add("onFailure"))) {
      Runnable failingTask =
          () -> {
            loop.execute(() -> events.add("queued before the failure"));
            throw failure;
          };
      assertThatThrownBy(() -> loop.runAndWait(failingTask)).isSameAs(failure);
      loop.execute(() -> events.add("queued after the failure"));
      loop.runAndWait(() -> events.add("cleanup"));
    }

    assertThat(events).containsExactly("cleanup");
  }
}
