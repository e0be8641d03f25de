package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.management.ManagementFactory;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;

class CpuSamplerTest {
  private static final long WORK_NANOS = 100_000_000;

  @Test
  void onlyTheSamplingThreadCountsAsHistoryAndNoTimeCountsTwice() throws Exception {
    var sampler = new CpuSampler();
    try (ExecutorService ledger = Executors.newSingleThreadExecutor()) {
      consumeCpuTime();
      assertThat(sampler.takeSample().historyNanos()).isGreaterThanOrEqualTo(WORK_NANOS);

      ledger.submit(CpuSamplerTest::consumeCpuTime).get();
      CpuSampler.Sample sample = sampler.takeSample();

      assertThat(sample.ledgerNanos()).isGreaterThanOrEqualTo(WORK_NANOS);
      assertThat(sample.historyNanos()).isLessThan(WORK_NANOS);
    }
    assertThat(sampler.takeSample().ledgerNanos()).isNotNegative();
  }

  private static void consumeCpuTime() {
    var threads = ManagementFactory.getThreadMXBean();
    long endNanos = threads.getCurrentThreadCpuTime() + WORK_NANOS;
    while (threads.getCurrentThreadCpuTime() < endNanos) {
      Thread.onSpinWait();
    }
  }
}
