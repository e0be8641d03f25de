package org.wuhollow.peer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

class SnapshotLeaseTest {
  private static final int MAX_MINUTES = 600;

  private int minute;
  private final SnapshotLease lease = new SnapshotLease(() -> Duration.ofMinutes(minute).toNanos());

  @Test
  void downloadThatAdvancesKeepsItsSnapshot() {
    assertThat(measureLifetimeMinutes(IntUnaryOperator.identity())).isEqualTo(MAX_MINUTES);
  }

  @Test
  void repeatedRequestsDoNotKeepASnapshot() {
    assertThat(measureLifetimeMinutes(_ -> 0)).isEqualTo(31);
  }

  private int measureLifetimeMinutes(IntUnaryOperator chunkIndexByMinute) {
    for (; minute < MAX_MINUTES && !lease.isExpired(); minute++) {
      lease.recordRequest();
      lease.recordChunkRead(chunkIndexByMinute.applyAsInt(minute));
    }
    return minute;
  }
}
