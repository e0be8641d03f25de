package org.wuhollow.client.submission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.LoadReport;

class InFlightLimitTest {
  private final InFlightLimit limit = new InFlightLimit(() -> 0);
  private long nowMs;

  @Test
  void followsCommitRateOnceVerdictsAreLate() {
    recordVerdicts(10, 300);
    assertThat(limit.getLimit()).isGreaterThan(4_000);
    recordVerdicts(10, 2_000);
    assertThat(limit.getLimit()).isBetween(665, 735);
  }

  @Test
  void allowsMoreToOrganizationWithSmallerShare() {
    recordVerdicts(1, 300);
    recordVerdicts(10, 2_000);
    int largestShareLimit = limit.getLimit();
    limit.setReport(LoadReport.newBuilder().setShareDeficitPercent(30).build());
    assertThat(limit.getLimit()).isGreaterThan(largestShareLimit * 6 / 5);
    limit.setReport(LoadReport.newBuilder().setEqualShareDeficitPercent(30).build());
    assertThat(limit.getLimit()).isGreaterThan(largestShareLimit * 5 / 2);
  }

  @Test
  void leavesRoomToGrowOnNetworkThatIsAlwaysSlow() {
    recordVerdicts(10, 1_000);
    assertThat(limit.getLimit()).isBetween(1_330, 1_470);
  }

  @Test
  void toleratesLateVerdictsWhilePeerWarmsUp() {
    limit.setReport(LoadReport.newBuilder().setIsWarmingUp(true).build());
    recordVerdicts(10, 2_000);
    assertThat(limit.getLimit()).isGreaterThan(4_000);
  }

  @Test
  void dividesMinimumAmongClientsAndForgetsOldCongestion() {
    limit.setReport(LoadReport.newBuilder().setSessionCount(16).build());
    limit.recordOverload(0);
    assertThat(limit.getLimit()).isEqualTo(16);
    limit.recordIdle(60_000);
    assertThat(limit.getLimit()).isGreaterThan(4_000);
  }

  @Test
  void toleratesBriefLatenessAtUnchangedLoad() {
    runLoad(30, 1, 300);
    runLoad(2, 1, 1_500);
    assertThat(limit.getLimit()).isGreaterThan(1_500);
    runLoad(3, 1, 1_500);
    assertThat(limit.getLimit()).isLessThan(750);
  }

  @Test
  void toleratesNoLatenessAfterLoadHasRisen() {
    runLoad(30, 1, 300);
    runLoad(1, 2, 1_500);
    assertThat(limit.getLimit()).isLessThan(750);
  }

  private void runLoad(int durationS, int arrivalsPerVerdict, long latencyMs) {
    for (int index = 0; index < durationS * 1_000; index++) {
      nowMs++;
      for (int count = 0; count < arrivalsPerVerdict; count++) {
        limit.recordArrival(nowMs);
      }
      limit.recordVerdict(nowMs - latencyMs, nowMs);
    }
  }

  /** Records 1,000 verdicts a second. */
  private void recordVerdicts(int durationS, long latencyMs) {
    runLoad(durationS, 0, latencyMs);
  }
}
