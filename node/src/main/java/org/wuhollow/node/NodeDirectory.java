package org.wuhollow.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.SigningKeyFiles;

/** The layout of one node's self-contained directory. */
public record NodeDirectory(Path path) {
  public static final String INITIAL_STATE_FILE_NAME = "initial-state.bin";

  public NodeDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** Holds ledger data only: emptying it is losing a disk. */
  public Path getDataDirectory() {
    return path.resolve("data");
  }

  public Path getLogDirectory() {
    return path.resolve("logs");
  }

  public Path getSettingsFile() {
    return path.resolve("node.yaml");
  }

  /** Exists only on peers, and only if the genesis names an initial state. */
  public Path getInitialStateFile() {
    return path.resolve(INITIAL_STATE_FILE_NAME);
  }

  public Path getSigningKeyFile() {
    return path.resolve("keys/signing.key");
  }

  public Path getCredentialFile() {
    return path.resolve("keys/tls.pem");
  }

  public NodeSettings loadSettings() throws IOException {
    if (!Files.exists(getSettingsFile())) {
      throw new IOException(
          path
              + " is not a node directory: it has no node.yaml; 'wuhollow cluster init' creates one");
    }
    return NodeSettingsFile.read(getSettingsFile());
  }

  /** Writes a commented {@code node.yaml} with the given settings, and defaults for the others. */
  public void writeSettings(Map<String, Object> values) throws IOException {
    NodeSettingsFile.write(getSettingsFile(), values);
  }

  public NetworkConfiguration loadGenesisConfiguration() throws IOException {
    return GenesisFile.readConfiguration(path);
  }

  public SigningKey loadSigningKey() throws IOException {
    return SigningKeyFiles.readKey(getSigningKeyFile());
  }
}
