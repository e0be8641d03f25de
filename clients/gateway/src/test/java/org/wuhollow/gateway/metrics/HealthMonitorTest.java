package org.wuhollow.gateway.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class HealthMonitorTest {
  @Test
  void peerThatIsWarmingUpIsCurrentButNotReady() throws InterruptedException {
    try (var monitor = new HealthMonitor(() -> false, () -> {})) {
      monitor.start(() -> {});
      while (!monitor.hasCurrentPeer()) {
        Thread.sleep(10);
      }
      assertThat(monitor.findUnreadyReason())
          .contains("every current peer of the organization is warming up");
    }
  }

  @Test
  void readyNeedsACurrentPeerAndTheWarmUp() throws InterruptedException {
    var answer = new CompletableFuture<Boolean>();
    var warmUp = new CompletableFuture<Void>();
    try (var monitor = new HealthMonitor(answer::join, () -> {})) {
      monitor.start(warmUp::join);
      assertThat(monitor.findUnreadyReason().orElseThrow()).contains("no peer");
      answer.complete(true);
      while (!monitor.hasCurrentPeer()) {
        Thread.sleep(10);
      }
      assertThat(monitor.findUnreadyReason().orElseThrow()).contains("warming up");
      warmUp.complete(null);
      while (monitor.findUnreadyReason().isPresent()) {
        Thread.sleep(10);
      }
    }
  }
}
