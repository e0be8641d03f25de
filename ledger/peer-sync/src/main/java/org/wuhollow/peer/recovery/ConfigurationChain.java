package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.OrderedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;

/** Finds the configuration under which an old block was signed. Thread-safe. */
final class ConfigurationChain {
  private final NetworkConfiguration genesis;
  private final List<ByteString> updates;
  private NetworkConfiguration lastUsed;

  ConfigurationChain(NetworkConfiguration genesis, List<ByteString> updates) {
    this.genesis = genesis;
    this.updates = List.copyOf(updates);
    lastUsed = genesis;
  }

  static ConfigurationChain of(NetworkConfiguration genesis, SnapshotManifest manifest) {
    return new ConfigurationChain(
        genesis,
        manifest.getConfigurationUpdatesList().stream()
            .map(OrderedConfigurationUpdate::getUpdate)
            .toList());
  }

  NetworkConfiguration getLatest() {
    return getConfiguration(updates.size());
  }

  synchronized NetworkConfiguration getConfiguration(long number) {
    if (number > updates.size()) {
      throw new MalformedDataException("configuration " + number + " is unknown");
    }
    if (number < lastUsed.getNumber()) {
      lastUsed = genesis;
    }
    while (lastUsed.getNumber() < number) {
      lastUsed = lastUsed.applyUpdate(updates.get((int) lastUsed.getNumber()));
    }
    return lastUsed;
  }
}
