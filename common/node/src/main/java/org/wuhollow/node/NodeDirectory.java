package org.wuhollow.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.core.config.GenesisApprovals;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Approval;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.FileModes;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;

/**
 * The layout of one node's self-contained directory.
 *
 * @param environment the variables that override {@code node.yaml}
 */
public record NodeDirectory(Path path, Map<String, String> environment) {
  public static final String INITIAL_STATE_FILE_NAME = "initial-state.bin";

  public NodeDirectory {
    path = path.toAbsolutePath().normalize();
  }

  public NodeDirectory(Path path) {
    this(path, Map.of());
  }

  /** Returns the one node that this process runs or maintains, to which its environment applies. */
  public static NodeDirectory ofProcess(Path path) {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.keySet().retainAll(listSettingVariables());
    return new NodeDirectory(path, Map.copyOf(variables));
  }

  public static List<String> listSettingVariables() {
    return NodeSettingsFile.listNames().stream().map(SettingVariables::formatName).toList();
  }

  /** Holds ledger data only: emptying it is losing a disk. */
  public Path getDataDirectory() {
    return path.resolve("data");
  }

  /** Creates the data directory if needed. Its indexes and its history hold plain amounts. */
  public void createPrivateDataDirectory() throws IOException {
    LocalFileSystem.INSTANCE.createDirectories(getDataDirectory());
    FileModes.restrictDirectory(getDataDirectory());
    // These can be links to other disks, which the mode of their parent does not protect.
    for (String name : List.of("balance-index", "history")) {
      if (Files.isDirectory(getDataDirectory().resolve(name))) {
        FileModes.restrictDirectory(getDataDirectory().resolve(name));
      }
    }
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
              + " is not a node directory: it has no node.yaml; 'wuhollow member init' and 'wuhollow cluster init' create one");
    }
    return NodeSettingsFile.read(getSettingsFile(), environment);
  }

  /** Writes a commented {@code node.yaml} with the given settings, and defaults for the others. */
  public void writeSettings(Map<String, Object> values) throws IOException {
    NodeSettingsFile.write(getSettingsFile(), values);
  }

  /** Changes {@code values} in {@code node.yaml}, and keeps its other lines. */
  public void updateSettings(Map<String, Object> values) throws IOException {
    NodeSettingsFile.update(getSettingsFile(), values);
  }

  public NetworkConfiguration loadGenesisConfiguration() throws IOException {
    return GenesisFile.readConfiguration(path);
  }

  public Path getGenesisApprovalFile() {
    return path.resolve(ApprovalFiles.OWN_GENESIS_APPROVAL);
  }

  /** Returns the latest known configuration, if the node's organization has signed the genesis. */
  public NetworkConfiguration loadApprovedConfiguration(NetworkConfiguration genesis)
      throws IOException {
    NetworkConfiguration latest = UpdatesFile.applyUpdates(path, genesis);
    String organization = TlsCredential.read(getCredentialFile()).getOrganizationName();
    Path file = getGenesisApprovalFile();
    Approval approval = Files.exists(file) ? ApprovalFiles.readApproval(file) : null;
    if (approval != null && GenesisApprovals.hasUnknownSigner(latest, approval)) {
      throw new IOException(
          "%s is missing or outdated: no known configuration gives %s the admin key that signed %s; copy a current %s from any other node"
              .formatted(
                  path.resolve(UpdatesFile.FILE_NAME), organization, file, UpdatesFile.FILE_NAME));
    }
    if (approval == null || !GenesisApprovals.isApprovedBy(latest, organization, approval)) {
      throw new IOException(
          "%s holds no signature of %s for the genesis of network %s; 'wuhollow member join' installs the genesis that the organization signed"
              .formatted(file, organization, genesis.getNetworkId()));
    }
    return latest;
  }

  public SigningKey loadSigningKey() throws IOException {
    if (SigningKeyFiles.findDeviceUri(getSigningKeyFile()).isPresent()) {
      throw new IOException(
          getSigningKeyFile() + " names a PKCS #11 key, but a node signs too often for a device");
    }
    return SigningKeyFiles.readKey(getSigningKeyFile());
  }
}
