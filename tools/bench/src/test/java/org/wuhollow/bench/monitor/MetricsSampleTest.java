package org.wuhollow.bench.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.bench.report.PeerUsage;

class MetricsSampleTest {
  @Test
  void countsOnlyValidTransactions() {
    String text =
        """
        # HELP wuhollow_height Committed height
        wuhollow_height 17.0
        wuhollow_transactions_total{flag="VALID"} 1.2E3
        wuhollow_transactions_total{flag="DUPLICATE"} 50.0
        wuhollow_ledger_bytes 480000.0
        process_cpu_time_ns_total 2.5E9
        """;
    assertThat(MetricsSample.parseText(text)).isEqualTo(new MetricsSample(17, 1200, 480_000, 2.5));
  }

  @Test
  void leavesOutTheIntervalOfARestart() {
    var before = new MetricsSample(10, 1000, 400_000, 9);
    assertThat(new MetricsSample(12, 1100, 440_000, 10).computeUsageSince(before, 3))
        .isEqualTo(new PeerUsage(100, 40_000, 1, 3, 0));
    assertThat(new MetricsSample(12, 5, 440_000, 1).computeUsageSince(before, 3))
        .isEqualTo(new PeerUsage(0, 0, 0, 3, 0));
  }

  @Test
  void subtractsTheBytesThatAnIndexMergeFrees() {
    var before = new MetricsSample(10, 1000, 400_000, 9);
    assertThat(new MetricsSample(12, 1100, 390_000, 10).computeUsageSince(before, 3))
        .isEqualTo(new PeerUsage(100, -10_000, 1, 3, 0));
  }

  @Test
  void lagStartsWhenAHigherBlockWasFirstSeen() {
    var timeline = new HeadTimeline();
    timeline.recordHeight(5, 1_000_000);
    timeline.recordHeight(8, 4_000_000);
    assertThat(timeline.computeLagMs(4, 10_000_000)).isEqualTo(9);
    assertThat(timeline.computeLagMs(5, 10_000_000)).isEqualTo(6);
    assertThat(timeline.computeLagMs(8, 10_000_000)).isZero();
  }

  @Test
  void peerThatOpensItsLedgerGivesNoSample() {
    String text = "process_cpu_time_ns_total 2.5E9\n";
    assertThat(MetricsSample.parseText(text)).isNull();
    assertThat(MetricsSample.parseText(text + "wuhollow_height 0.0"))
        .isEqualTo(new MetricsSample(0, 0, 0, 2.5));
  }
}
