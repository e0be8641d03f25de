package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadinessTrackerTest {
  private long nowNanos;
  private final ReadinessTracker tracker = new ReadinessTracker(() -> nowNanos, 0, 2);

  private void recordQuorum(long height) {
    tracker.recordAnswer(tracker.getRound(), 1, 0);
    tracker.recordAnswer(tracker.getRound(), 2, height);
  }

  @Test
  void peerMustReachTheHighestAnswer() {
    recordQuorum(10);

    assertThat(tracker.updateProgress(9, 10)).isFalse();
    assertThat(tracker.updateProgress(10, 12)).isTrue();
  }

  @Test
  void oneOrdererCountsOnce() {
    tracker.recordAnswer(tracker.getRound(), 1, 0);
    tracker.recordAnswer(tracker.getRound(), 1, 0);

    assertThat(tracker.updateProgress(0, 0)).isFalse();
  }

  @Test
  void longCatchUpNeedsFreshAnswers() {
    recordQuorum(10);
    nowNanos += ReadinessTracker.MAX_ANSWER_AGE.toNanos() + 1;

    assertThat(tracker.updateProgress(10, 10)).isFalse();
    recordQuorum(10);
    assertThat(tracker.updateProgress(10, 10)).isTrue();
  }

  @Test
  void answersUnderAnEarlierConfigurationDoNotCount() {
    long earlierRound = tracker.getRound();
    recordQuorum(10);
    tracker.setConfiguration(1, 2);
    tracker.recordAnswer(earlierRound, 1, 10);
    tracker.recordAnswer(earlierRound, 2, 10);

    assertThat(tracker.updateProgress(10, 10)).isFalse();
  }

  @Test
  void peerThatFallsFarBehindIsNotReady() {
    recordQuorum(0);
    assertThat(tracker.updateProgress(0, 500)).isTrue();
    nowNanos += ReadinessTracker.MAX_READY_LAG.toNanos();
    assertThat(tracker.updateProgress(100, 900)).isTrue();
    nowNanos++;

    assertThat(tracker.updateProgress(101, 900)).isFalse();
  }

  @Test
  void answerIsSettledOnceItsHeadCoversWhatTheOrdererHadAccepted() {
    long round = tracker.getRound();
    assertThat(tracker.isSettled(round, 1, 8, 7)).isFalse();
    assertThat(tracker.isSettled(round, 1, 12, 8)).as("under constant load").isTrue();
    assertThat(tracker.isSettled(round, 2, 9, 7)).isFalse();
    assertThat(tracker.isSettled(round, 2, 7, 7)).as("after a truncation").isTrue();

    tracker.setConfiguration(5, 2);
    assertThat(tracker.isSettled(round, 1, 3, 3)).as("in an earlier round").isFalse();
    assertThat(tracker.isSettled(tracker.getRound(), 1, 12, 8)).isFalse();
  }

  @Test
  void catchUpContinuesUntilTheLagIsSmall() {
    assertThat(finishPass(4_000)).isFalse();
    assertThat(finishPass(1_000)).isFalse();
    assertThat(finishPass(250)).isTrue();
  }

  @Test
  void catchUpEndsOnceTheLagStopsFalling() {
    assertThat(finishPass(1_000)).isFalse();
    assertThat(finishPass(1_000)).isTrue();
  }

  private boolean finishPass(long durationMs) {
    recordQuorum(10);
    nowNanos += durationMs * 1_000_000;
    return tracker.updateProgress(10, 10);
  }
}
