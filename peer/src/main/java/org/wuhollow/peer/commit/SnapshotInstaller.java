package org.wuhollow.peer.commit;

import java.io.IOException;
import java.util.function.LongFunction;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.protocol.OrderedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;

/**
 * Puts a verified snapshot into the data directory of a closed ledger. After a crash, installing
 * the snapshot again completes it. No stored block is removed.
 */
public final class SnapshotInstaller {
  private SnapshotInstaller() {}

  /** {@code windowBlocks} returns the manifest's window blocks by height. */
  public static void installSnapshot(
      LedgerEnvironment environment,
      SnapshotManifest manifest,
      LongFunction<StoredBlock> windowBlocks,
      StateStoreFactory.RowSource rows)
      throws IOException {
    try (BlockLog log = new BlockLog(environment)) {
      long firstHeight = manifest.getHeight() - manifest.getWindowBlocksCount() + 1;
      if (log.getLastHeight() + 1 < firstHeight) {
        log.skipTo(firstHeight);
      }
      for (long height = log.getLastHeight() + 1; height <= manifest.getHeight(); height++) {
        log.appendBlock(height, windowBlocks.apply(height));
      }
      log.sync();
    }
    try (ConfigurationHistory history = ConfigurationHistory.open(environment, 0)) {
      for (OrderedConfigurationUpdate update : manifest.getConfigurationUpdatesList()) {
        history.appendUpdate(
            update.getHeight(),
            update.getUpdate(),
            history.getLatest().applyUpdate(update.getUpdate()));
      }
    }
    var savepoint =
        new Savepoint(
            environment.genesisConfiguration().getNetworkId(),
            manifest.getHeight(),
            manifest.getConfigurationUpdatesCount(),
            Hash.fromBytes(manifest.getCommitHash()));
    environment.stateStoreFactory().create(rows, savepoint.encode()).close();
  }
}
