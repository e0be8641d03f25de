package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CpuSamplerTest {
  private static final long WORK_NANOS = 500_000_000;

  @Test
  void excludedThreadDoesNotCountAndNoTimeCountsTwice() throws Exception {
    var sampler = new CpuSampler();
    try (ExecutorService worker = Executors.newSingleThreadExecutor()) {
      worker.submit(CpuSamplerTest::consumeCpuTime).get();
      assertThat(sampler.takeSample().javaNanos()).isGreaterThanOrEqualTo(WORK_NANOS);

      worker.submit(sampler::excludeCurrentThread).get();
      worker.submit(CpuSamplerTest::consumeCpuTime).get();
      assertThat(sampler.takeSample().javaNanos()).isLessThan(WORK_NANOS);
    }
    assertThat(sampler.takeSample().javaNanos()).isNotNegative();
  }

  private static void consumeCpuTime() {
    var threads = ManagementFactory.getThreadMXBean();
    long endNanos = threads.getCurrentThreadCpuTime() + WORK_NANOS;
    while (threads.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
  }
}
