package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Locale;
import java.util.function.LongFunction;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.protocol.OrderedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;

/**
 * Puts a verified snapshot into the data directory of a closed ledger. After a crash, installing
 * the snapshot again completes it. No stored block is removed.
 */
public final class SnapshotInstaller {
  private SnapshotInstaller() {}

  /**
   * Installs a whole state, or applies an incremental snapshot to the existing one.
   *
   * @param windowBlocks returns the manifest's window blocks by height
   * @throws MalformedDataException if an incremental snapshot does not continue this peer's state
   * @throws ChainMismatchException if a stored block differs from the window's; nothing is changed
   */
  public static void installSnapshot(
      LedgerEnvironment environment,
      SnapshotManifest manifest,
      LongFunction<StoredBlock> windowBlocks,
      StateStoreFactory.RowSource rows)
      throws IOException {
    byte[] savepoint = encodeSavepoint(environment, manifest);
    if (manifest.getFirstHeight() == 0) {
      installHistory(environment, manifest, windowBlocks);
      environment.stateStoreFactory().create(rows, savepoint).close();
      return;
    }
    try (StateStore store =
        environment
            .stateStoreFactory()
            .open()
            .orElseThrow(
                () -> new MalformedDataException("it is incremental, but the state is missing"))) {
      checkBase(environment, manifest, Savepoint.decode(store.getSavepoint()));
      installHistory(environment, manifest, windowBlocks);
      store.applyRows(rows, manifest.getRowCount(), savepoint);
    } catch (StateDamagedException | DamagedLogException e) {
      throw new MalformedDataException("it is incremental, but " + e.getMessage());
    }
  }

  /** Installs a whole state whose rows {@code store} already holds. */
  public static void completeInstallation(
      LedgerEnvironment environment,
      SnapshotManifest manifest,
      LongFunction<StoredBlock> windowBlocks,
      StateStoreFactory.PendingStore store)
      throws IOException {
    installHistory(environment, manifest, windowBlocks);
    store.completeStore(encodeSavepoint(environment, manifest)).close();
  }

  private static byte[] encodeSavepoint(LedgerEnvironment environment, SnapshotManifest manifest) {
    return new Savepoint(
            environment.genesisConfiguration().getNetworkId(),
            manifest.getHeight(),
            manifest.getConfigurationUpdatesCount(),
            Hash.fromBytes(manifest.getCommitHash()))
        .encode();
  }

  /** The rows replace every later change, so the state can be at any height from their base on. */
  private static void checkBase(
      LedgerEnvironment environment, SnapshotManifest manifest, Savepoint state)
      throws IOException {
    long baseHeight = manifest.getFirstHeight() - 1;
    if (baseHeight < 0
        || manifest.getRowCount() < 0
        || state.height() < baseHeight
        || state.height() > manifest.getHeight()) {
      throw new MalformedDataException(
          String.format(
              Locale.ROOT,
              "it applies to heights %d to %d, but the state is at height %d",
              baseHeight,
              manifest.getHeight(),
              state.height()));
    }
    try (BlockLog log = new BlockLog(environment)) {
      checkCommitHash(log, baseHeight, manifest.getBaseCommitHash());
      checkCommitHash(log, state.height(), state.commitHash().toByteString());
    }
  }

  /** An interrupted installation may have checked the block, and then continued above a gap. */
  private static void checkCommitHash(BlockLog log, long height, ByteString expectedHash) {
    if (height > log.getLastHeight()
        || (height >= log.getFirstHeight()
            && !log.readBlock(height).getCommitHash().equals(expectedHash))) {
      throw new MalformedDataException(
          "it is incremental, but this peer has another commit hash at height " + height);
    }
  }

  private static void installHistory(
      LedgerEnvironment environment,
      SnapshotManifest manifest,
      LongFunction<StoredBlock> windowBlocks)
      throws IOException {
    try (BlockLog log = new BlockLog(environment)) {
      long firstHeight = manifest.getHeight() - manifest.getWindowBlocksCount() + 1;
      for (long height = Math.min(log.getLastHeight(), manifest.getHeight());
          height >= firstHeight;
          height--) {
        StoredBlock stored = log.findBlock(height).orElse(null);
        if (stored != null) {
          // A commit hash covers all earlier blocks and flags.
          if (!stored.getCommitHash().equals(windowBlocks.apply(height).getCommitHash())) {
            throw new ChainMismatchException(height);
          }
          break;
        }
      }
      // The log is about to skip the heights of any hashes that have outlived their blocks.
      BlockHashFile.open(environment, log).close();
      if (log.getLastHeight() + 1 < firstHeight) {
        log.getSegmentStore().skipTo(firstHeight);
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
  }
}
