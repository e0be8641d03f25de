package org.wuhollow.audit;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.PeerLedger;

/**
 * Finds damage in the blocks up to a checkpoint: each must be intact, and link to its predecessor.
 */
record CheckpointedBlocks(long checkpointHeight, Findings findings, Executor executor) {
  void checkPeer(PeerLedger peer) {
    Header previous = null;
    for (BlockLog log : peer.logs()) {
      long height = log.getFirstHeight();
      try (var reader =
          new ParallelBlockReader<>(
              log,
              height,
              checkpointHeight,
              (_, stored) -> Header.decode(stored.getBlock()),
              executor)) {
        for (Header header = reader.takeResult(); header != null; header = reader.takeResult()) {
          header.requirePosition(height, previous);
          previous = header;
          height++;
        }
      } catch (BadDataException | IOException e) {
        findings.addFailure(
            peer.name(),
            height,
            e instanceof IOException ? "cannot be read: " + e : String.valueOf(e.getMessage()));
        return;
      }
    }
  }
}
