package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.storage.DamagedFileException;

/** Finds the state from which a contract's complete store starts. Not thread-safe. */
final class FirstStateFinder {
  private static final Logger LOG = LoggerFactory.getLogger(FirstStateFinder.class);

  private final HistoryEnvironment environment;
  private final int contractId;

  /** Tells a file from one that the peer has fetched in its place. */
  private record FileVersion(@Nullable Object key, FileTime modificationTime) {}

  private @Nullable FileVersion openedFile;
  private @Nullable FileVersion damagedFile;

  FirstStateFinder(HistoryEnvironment environment, int contractId) {
    this.environment = environment;
    this.contractId = contractId;
  }

  /** Returns the state at which the contract starts, if the peer has that and the next block. */
  @Nullable BaseState findFirstState() {
    Ledger ledger = environment.ledger();
    if (!hasFirstState()) {
      return null;
    }
    if (ledger.getGenesisConfiguration().findContract(contractId) == null) {
      return new BaseState.Empty(findInstallationHeight() - 1);
    }
    ByteString hash = ledger.getGenesisConfiguration().getGenesis().getInitialStateHash();
    Path file = environment.initialStateFile();
    if (hash.isEmpty()) {
      return new BaseState.Empty(0);
    }
    openedFile = findFileVersion();
    if (openedFile == null || openedFile.equals(damagedFile)) {
      return null;
    }
    try {
      return new BaseState.Initial(file, hash, contractId);
    } catch (DamagedFileException e) {
      rejectInitialState(e);
      return null;
    }
  }

  /** Returns whether {@link #findFirstState} has its inputs. Thread-safe. */
  boolean hasFirstState() {
    NetworkConfiguration genesis = environment.ledger().getGenesisConfiguration();
    long firstHeight = environment.blocks().getFirstHeight();
    return genesis.findContract(contractId) == null
        ? firstHeight <= findInstallationHeight()
        : firstHeight <= 1
            && (genesis.getGenesis().getInitialStateHash().isEmpty() || findFileVersion() != null);
  }

  /** Moves the file aside, since the peer fetches only one that is missing. */
  void rejectInitialState(DamagedFileException damage) {
    LOG.warn(
        "The history cannot start at height 0 until another peer's file replaces this one: {}",
        damage.getMessage());
    Path file = environment.initialStateFile();
    damagedFile = openedFile;
    // Another contract's history can have found the damage first.
    if (!Objects.equals(findFileVersion(), damagedFile)) {
      return;
    }
    try {
      Files.move(
          file,
          file.resolveSibling(file.getFileName() + ".damaged"),
          StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot rename {}: {}", file, e.toString());
    }
  }

  private @Nullable FileVersion findFileVersion() {
    try {
      BasicFileAttributes file =
          Files.readAttributes(environment.initialStateFile(), BasicFileAttributes.class);
      return new FileVersion(file.fileKey(), file.lastModifiedTime());
    } catch (IOException _) {
      return null;
    }
  }

  private long findInstallationHeight() {
    long number = 1;
    for (SignedConfigurationUpdate signed : environment.ledger().getConfiguration().listUpdates()) {
      if (UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration().getContractsList().stream()
          .anyMatch(contract -> contract.getId() == contractId)) {
        break;
      }
      number++;
    }
    return environment.ledger().listOrderedUpdates(number).getLast().getHeight();
  }
}
