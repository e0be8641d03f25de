package org.wuhollow.orderer.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.replication.BatchDescriptor;

class HolderRankingTest {
  private static final BatchDescriptor BATCH = BatchDescriptor.getDefaultInstance();

  private final HolderRanking ranking = new HolderRanking();

  @Test
  void holderThatAnsweredLateRanksAboveOneThatNeverAnswered() {
    ranking.recordRequest(1, BATCH, 290);
    recordExchange(2, 0, 300);
    ranking.recordTimeout(2);

    assertThat(ranking.sortByResponseTime(List.of(1, 2), 300)).containsExactly(2, 1);
  }

  @Test
  void fewFastAnswersDoNotCancelATimeout() {
    recordExchange(2, 0, 60);
    ranking.recordTimeout(1);
    for (long timeMs = 1_000; timeMs <= 10_000; timeMs += 1_000) {
      recordExchange(1, timeMs, 0);
    }

    assertThat(ranking.sortByResponseTime(List.of(1, 2), 10_000)).containsExactly(2, 1);
  }

  @Test
  void unansweredRequestLowersTheRankBeforeItsTimeout() {
    recordExchange(1, 0, 10);
    recordExchange(2, 0, 40);
    ranking.recordRequest(1, BATCH, 100);

    assertThat(ranking.sortByResponseTime(List.of(1, 2), 130)).containsExactly(1, 2);
    assertThat(ranking.sortByResponseTime(List.of(1, 2), 150)).containsExactly(2, 1);
  }

  private void recordExchange(int ordererId, long requestTimeMs, long responseDelayMs) {
    ranking.recordRequest(ordererId, BATCH, requestTimeMs);
    ranking.recordResponse(ordererId, BATCH, requestTimeMs + responseDelayMs);
  }
}
