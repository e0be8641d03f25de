package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.validate.Horizons;
import org.wuhollow.protocol.OrderedConfigurationUpdate;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/**
 * A copy of the configuration updates, so that a restart need not search the block log for them. It
 * is derived data, and is rebuilt together with the state. One thread appends; any thread reads.
 */
final class ConfigurationHistory implements AutoCloseable {
  /** The blocks from {@code firstHeight} up to the next epoch share one configuration. */
  private record Epoch(
      long firstHeight,
      long windowBlocks,
      int rulesVersion,
      long earlierHorizon,
      long earlierMaxExpiryHeight) {}

  private final SegmentedLog log;
  private final List<Epoch> epochs = new CopyOnWriteArrayList<>();
  private NetworkConfiguration latest;

  private ConfigurationHistory(SegmentedLog log, NetworkConfiguration genesis) {
    this.log = log;
    latest = genesis;
    addEpoch(0, genesis);
  }

  /** Opens the history up to {@code configurationNumber}, and drops the later updates. */
  static ConfigurationHistory open(LedgerEnvironment environment, long configurationNumber)
      throws IOException {
    FileSystem fileSystem = environment.fileSystem();
    var directory = environment.getConfigurationDirectory();
    fileSystem.createDirectories(directory);
    if (configurationNumber == 0) {
      for (String name : fileSystem.listNames(directory)) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
    SegmentedLog log = null;
    try {
      log =
          SegmentedLog.open(
              fileSystem, directory, LogOptions.startingAt(1).withDamagedTailTruncation());
      var history = new ConfigurationHistory(log, environment.genesisConfiguration());
      history.loadUpdates(configurationNumber);
      return history;
    } catch (DamagedFileException
        | IndexOutOfBoundsException
        | MalformedDataException
        | ConfigurationException e) {
      if (log != null) {
        log.close();
      }
      throw new StateDamagedException("the configuration history is damaged: " + e.getMessage(), e);
    }
  }

  /** Only for the appending thread. */
  NetworkConfiguration getLatest() {
    return latest;
  }

  void appendUpdate(long height, ByteString update, NetworkConfiguration configuration) {
    log.append(new ByteWriter().writeUvarint(height).writeBytes(update).toByteArray());
    log.sync();
    addEpoch(height, configuration);
  }

  /** Returns the updates that install the configurations from {@code firstNumber} on. */
  List<ByteString> readUpdates(long firstNumber, long count) {
    List<ByteString> updates = new ArrayList<>();
    for (long i = 0; i < count; i++) {
      ByteReader reader = new ByteReader(log.read(firstNumber + i));
      reader.readUvarint();
      updates.add(reader.readBytes());
    }
    return updates;
  }

  long getUpdateHeight(long configurationNumber) {
    return epochs.get(Math.toIntExact(configurationNumber)).firstHeight() - 1;
  }

  /**
   * Returns the height of the update to {@code rulesVersion} or later, which is 0 for the genesis.
   */
  OptionalLong findActivationHeight(int rulesVersion) {
    return epochs.stream()
        .filter(epoch -> epoch.rulesVersion() >= rulesVersion)
        .mapToLong(epoch -> epoch.firstHeight() - 1)
        .findFirst();
  }

  /** Returns the first {@code count} updates with their heights. */
  List<OrderedConfigurationUpdate> readOrderedUpdates(long count) {
    List<OrderedConfigurationUpdate> updates = new ArrayList<>();
    for (ByteString update : readUpdates(1, count)) {
      long height = getUpdateHeight(updates.size() + 1L);
      updates.add(
          OrderedConfigurationUpdate.newBuilder().setHeight(height).setUpdate(update).build());
    }
    return updates;
  }

  /**
   * Returns a height below which no block admitted a transaction that expires at or after {@code
   * expiryHeight}, under the window that was in force at that block.
   */
  long getFirstAdmittingHeight(long expiryHeight) {
    List<Epoch> snapshot = List.copyOf(epochs);
    for (int i = 0; ; i++) {
      Epoch epoch = snapshot.get(i);
      long height = Math.max(epoch.firstHeight(), expiryHeight - epoch.windowBlocks());
      if (i == snapshot.size() - 1 || height < snapshot.get(i + 1).firstHeight()) {
        return height;
      }
    }
  }

  /** Returns the {@linkplain Horizons horizon} of a block up to the next unknown update. */
  long getHorizon(long height) {
    return findEpoch(height)
        .map(
            epoch ->
                Horizons.computeHorizon(
                    epoch.earlierHorizon(), height, epoch.rulesVersion(), epoch.windowBlocks()))
        .orElse(0L);
  }

  /** See {@link Horizons#computeMaxExpiryHeight}. */
  long getMaxExpiryHeight(long height) {
    return findEpoch(height)
        .map(
            epoch ->
                Horizons.computeMaxExpiryHeight(
                    epoch.earlierMaxExpiryHeight(),
                    height,
                    epoch.rulesVersion(),
                    epoch.windowBlocks()))
        .orElse(0L);
  }

  /** Returns the first block with an ID or a reference that matters above {@code height}. */
  long getFirstWindowHeight(long height) {
    return Math.min(getFirstAdmittingHeight(height + 1), getHorizon(height + 1) + 1);
  }

  @Override
  public void close() {
    log.close();
  }

  private Optional<Epoch> findEpoch(long height) {
    for (int i = epochs.size() - 1; i >= 0; i--) {
      if (epochs.get(i).firstHeight() <= height) {
        return Optional.of(epochs.get(i));
      }
    }
    return Optional.empty();
  }

  private void loadUpdates(long configurationNumber) {
    for (long number = 1; number <= configurationNumber; number++) {
      ByteReader reader = new ByteReader(log.read(number));
      addEpoch(reader.readUvarint(), latest.applyUpdate(reader.readBytes()));
    }
    if (log.getNextIndex() > configurationNumber + 1) {
      log.truncateSuffix(configurationNumber + 1);
    }
  }

  private void addEpoch(long updateHeight, NetworkConfiguration configuration) {
    latest = configuration;
    epochs.add(
        new Epoch(
            updateHeight + 1,
            configuration.getLimits().getExpiryWindowBlocks(),
            configuration.getRulesVersion(),
            getHorizon(updateHeight),
            getMaxExpiryHeight(updateHeight)));
  }
}
