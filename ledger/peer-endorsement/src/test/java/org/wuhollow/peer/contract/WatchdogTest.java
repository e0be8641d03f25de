package org.wuhollow.peer.contract;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  private static final Duration IDLE_CPU_BURST = Duration.ofMillis(200);

  @Test
  void killsOnlyTheProcessThatComputesBetweenCalls() throws Exception {
    Process idle = new ProcessBuilder("cat").start();
    Process calling = startLoop();
    Process looping = startLoop();
    try {
      var idleWatchdog = new Watchdog(idle.toHandle(), IDLE_CPU_BURST);
      var callWatchdog = new Watchdog(calling.toHandle(), IDLE_CPU_BURST);
      callWatchdog.startCall(new Watchdog.Limits(Duration.ofHours(1), Duration.ofHours(1)));
      var watchdog = new Watchdog(looping.toHandle(), IDLE_CPU_BURST);

      assertThat(looping.waitFor(Duration.ofMinutes(5))).isTrue();
      assertThat(watchdog.getKillReason()).isEqualTo("it kept using CPU time between its calls");
      callWatchdog.finishCall();
      assertThat(callWatchdog.getKillReason()).isNull();
      assertThat(idleWatchdog.getKillReason()).isNull();
    } finally {
      idle.destroyForcibly();
      calling.destroyForcibly();
      looping.destroyForcibly();
    }
  }

  private static Process startLoop() throws Exception {
    return new ProcessBuilder("sh", "-c", "while :; do :; done").start();
  }
}
