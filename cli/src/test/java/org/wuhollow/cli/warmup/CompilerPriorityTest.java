package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class CompilerPriorityTest {
  private static final long INTERVAL_NANOS = 250_000_000;

  private static final class FakeScheduler implements CompilerPriority.Scheduler {
    long idleNanos;
    long compilerNanos;
    boolean isLowered;

    @Override
    public long readIdleNanos() {
      return idleNanos;
    }

    @Override
    public long takeCompilerNanos() {
      return compilerNanos;
    }

    @Override
    public void setCompilerLowered(boolean isLowered) {
      this.isLowered = isLowered;
    }
  }

  private final FakeScheduler scheduler = new FakeScheduler();
  private final CompilerPriority priority = new CompilerPriority(scheduler, 0);
  private long nowNanos;

  CompilerPriorityTest() throws IOException {}

  @Test
  void staysLoweredWhileTheCompilerUsesAllIdleTime() throws IOException {
    runInterval(0.8, 0);
    assertThat(scheduler.isLowered).isTrue();

    runInterval(0, 0.8);
    assertThat(scheduler.isLowered).isTrue();
  }

  @Test
  void starvedCompilerHasNormalPriorityUntilTheMachineIsIdleAgain() throws IOException {
    runInterval(0.8, 0);

    runInterval(0, 0.05);
    assertThat(scheduler.isLowered).isFalse();

    runInterval(0, 0.5);
    assertThat(scheduler.isLowered).isFalse();

    runInterval(0.5, 0);
    assertThat(scheduler.isLowered).isTrue();
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void readsTheIdleTimeOfLinux() throws IOException {
    assertThat(new LinuxScheduler().readIdleNanos()).isPositive();
  }

  private void runInterval(double idleCores, double compilerCores) throws IOException {
    nowNanos += INTERVAL_NANOS;
    scheduler.idleNanos += (long) (idleCores * INTERVAL_NANOS);
    scheduler.compilerNanos = (long) (compilerCores * INTERVAL_NANOS);
    priority.updatePriority(nowNanos);
  }
}
