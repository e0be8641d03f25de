package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.wuhollow.node.CatchUpMode;
import org.wuhollow.protocol.LedgerDescription;

/** A network at 12,000 tx/s on 40 million keys, in simulated time. */
class CatchUpPlannerTest {
  private static final long BLOCK_BYTES = 90_000;
  private static final long BLOCKS_PER_SECOND = 33;
  private static final long HEAD_HEIGHT = 100_000;

  private long nowSeconds;
  private long minBaseHeight;
  private final CatchUpPlanner planner =
      new CatchUpPlanner(CatchUpMode.AUTO, () -> TimeUnit.SECONDS.toNanos(nowSeconds), 2);

  @Test
  void peerWithinTheWindowReplaysHoweverSlowItHasBeen() {
    long height = replayFor(HEAD_HEIGHT - 25 * BLOCKS_PER_SECOND, 60, 0);

    assertThat(planSnapshot(height)).isEmpty();
  }

  /**
   * The window has its default of 1,000 blocks, and the cold replay runs at twice the live rate.
   */
  @Test
  void peerThatReturnsAfterAMinuteReplays() {
    long startHeight = HEAD_HEIGHT - 105 * BLOCKS_PER_SECOND;
    long height = replayFor(startHeight, 18, 2 * BLOCKS_PER_SECOND);
    LedgerDescription source =
        describeSource(height).toBuilder().setWindowBlockBytes(1_000 * BLOCK_BYTES).build();

    assertThat(planner.planSnapshot(source, height)).isEmpty();
  }

  @Test
  void farBehindPeerFetchesTheChangesAtOnceAndPausesItsReplay() {
    CatchUpPlanner.SnapshotPlan plan = planSnapshot(70_000).orElseThrow();

    assertThat(plan.firstHeight()).isEqualTo(70_001);
    assertThat(plan.shouldPauseReplay()).isTrue();
  }

  @Test
  void wholeStateIsFetchedIfTheSourceLacksDeletionsOrAnInstallationFailed() {
    minBaseHeight = 70_001;
    assertThat(planSnapshot(70_000).orElseThrow().firstHeight()).isZero();

    minBaseHeight = 0;
    planner.recordFailedInstallation();
    assertThat(planSnapshot(70_000).orElseThrow().firstHeight()).isZero();
  }

  @Test
  void slowReplayContinuesBesideTheSnapshotAndWinsOnceItRecovers() {
    long height = replayFor(90_000, 60, 10);
    CatchUpPlanner.SnapshotPlan plan = planSnapshot(height).orElseThrow();
    assertThat(plan.shouldPauseReplay()).isFalse();
    assertThat(planner.isAheadOfReplay(plan, 3_000)).isTrue();

    height = replayFor(height, 4, 600);

    assertThat(planSnapshot(height)).isEmpty();
    assertThat(planner.isAheadOfReplay(plan, 3_000)).isFalse();
  }

  @Test
  void emptyPeerStartsFromTheInitialStateOnlyWhileThatIsFaster() {
    LedgerDescription youngLedger = describeSource(HEAD_HEIGHT - 10_000);

    assertThat(planner.prefersWholeState(youngLedger, 12)).isFalse();
    assertThat(planner.prefersWholeState(youngLedger, 60)).isTrue();
    assertThat(planner.prefersWholeState(describeSource(0), 12)).isTrue();
  }

  @Test
  void replayThatLacksAnOfflineBlockYieldsToASnapshotOfAnySize() {
    long height = HEAD_HEIGHT - 5_000;
    LedgerDescription source =
        describeSource(height).toBuilder()
            .setFirstHeight(height + 500)
            .setMinBaseHeight(height + 500)
            .build();

    height = replayFor(height, 60, 1);
    assertThat(planner.planSnapshot(source, height)).isEmpty();

    replayFor(height, 20, 0);
    assertThat(planner.planSnapshot(source, height).orElseThrow().firstHeight()).isZero();
  }

  /** Returns the height reached. */
  private long replayFor(long startHeight, int durationSeconds, long blocksPerSecond) {
    for (int second = 1; second <= durationSeconds; second++) {
      nowSeconds++;
      planner.recordHeight(startHeight + second * blocksPerSecond);
    }
    return startHeight + durationSeconds * blocksPerSecond;
  }

  private Optional<CatchUpPlanner.SnapshotPlan> planSnapshot(long height) {
    return planner.planSnapshot(describeSource(height), height);
  }

  private LedgerDescription describeSource(long committedHeight) {
    return LedgerDescription.newBuilder()
        .setHeight(HEAD_HEIGHT)
        .setStateBytes(1_600_000_000)
        .setWindowBlockBytes(4_000 * BLOCK_BYTES)
        .setLaterBlockBytes((HEAD_HEIGHT - committedHeight) * BLOCK_BYTES)
        .setMinBaseHeight(minBaseHeight)
        .build();
  }

  @Test
  void snapshotModeAppliesToALedgerOfOneSegment() {
    var forced = new CatchUpPlanner(CatchUpMode.SNAPSHOT, () -> 0, 2);
    var source = LedgerDescription.newBuilder().setHeight(500).build();

    assertThat(forced.prefersWholeState(source, 0)).isTrue();
    assertThat(forced.planSnapshot(source, 100)).isPresent();
    assertThat(forced.planSnapshot(source, 499)).isEmpty();
  }
}
