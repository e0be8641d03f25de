package org.wuhollow.peer.commit;

import io.micrometer.core.instrument.MeterRegistry;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileSystem;

/**
 * Everything that a ledger takes from its node.
 *
 * @param initialStateFile read only if the genesis names an initial state and the store is rebuilt
 * @param onFatalError called once, from any thread, when an open ledger cannot continue
 */
public record LedgerEnvironment(
    FileSystem fileSystem,
    Path dataDirectory,
    Path initialStateFile,
    NetworkConfiguration genesisConfiguration,
    StateStoreFactory stateStoreFactory,
    LedgerSettings settings,
    MeterRegistry meters,
    Consumer<Throwable> onFatalError) {
  public static Path getInitialStateIndexFile(Path dataDirectory) {
    return dataDirectory.resolve("initial-state.index");
  }

  public AtomicFile getInitialStateIndex() {
    return new AtomicFile(fileSystem, getInitialStateIndexFile(dataDirectory));
  }

  /**
   * Exists from a snapshot on the admin's word to the end of its backfill, which that word covers
   * too. Without another peer of its organization, the peer needs those blocks for its reference
   * index.
   */
  public Path getAdminApprovalFile() {
    return dataDirectory.resolve("backfill-approval");
  }

  public Path getBlockDirectory() {
    return dataDirectory.resolve("blocks");
  }

  public Path getArchiveDirectory() {
    return dataDirectory.resolve("archive");
  }

  public Path getConfigurationDirectory() {
    return dataDirectory.resolve("configurations");
  }

  public Path getStatusIndexDirectory() {
    return dataDirectory.resolve("status-index");
  }

  public Path getDuplicateIndexDirectory() {
    return dataDirectory.resolve("duplicate-index");
  }
}
