package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.LedgerEnvironment;

/**
 * The disk, network, time and randomness of recovery.
 *
 * @param archiveAfterSegments 0 if the peer does not archive
 */
record RecoveryContext(
    LedgerEnvironment environment,
    RecoverySources sources,
    RecoveryClock clock,
    RandomGenerator random,
    RecoveryProgress progress,
    int archiveAfterSegments) {
  static final Duration RETRY_DELAY = Duration.ofSeconds(2);

  /** Archives one segment. Returns false if none is due. */
  boolean archiveSegment(BlockLog log) throws IOException {
    return archiveAfterSegments > 0
        && log.getSegmentStore().archiveOldestSegment(archiveAfterSegments);
  }
}
