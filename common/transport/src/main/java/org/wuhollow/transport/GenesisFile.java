package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;

/** The {@code genesis.bin} of a cluster, node or organization directory. */
public final class GenesisFile {
  public static final String FILE_NAME = "genesis.bin";

  private GenesisFile() {}

  /** Returns configuration 0, which also holds the genesis message and the network ID. */
  public static NetworkConfiguration readConfiguration(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    try {
      return NetworkConfiguration.fromGenesis(ByteString.copyFrom(Files.readAllBytes(file)));
    } catch (ConfigurationException e) {
      throw new IOException(file + ": " + e.getMessage() + "; copy it from another member", e);
    }
  }
}
