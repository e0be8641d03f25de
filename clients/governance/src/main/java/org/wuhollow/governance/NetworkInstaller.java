package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.GenesisApprovals;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.PublicFiles;
import org.wuhollow.transport.UpdatesFile;

/**
 * Moves a network's public files into and out of a member's directories. Every step can be
 * repeated.
 */
public final class NetworkInstaller {
  private static final String LOCK_FILE = "member.lock";

  private final Member member;

  public NetworkInstaller(Member member) {
    this.member = member;
  }

  /**
   * Installs the network in {@code publicDirectory}, and returns a line for each effect.
   *
   * @param expectedId required from an organization that has not signed the genesis
   */
  public List<String> joinNetwork(Path publicDirectory, @Nullable Hash expectedId)
      throws IOException {
    NetworkConfiguration configuration = UpdatesFile.readConfiguration(publicDirectory);
    member.checkNetwork(configuration);
    if (expectedId != null && !expectedId.equals(configuration.getNetworkId())) {
      throw new IOException(
          "%s holds network %s, not %s"
              .formatted(publicDirectory, configuration.getNetworkId(), expectedId));
    }
    if (!member.hasJoined()) {
      if (Files.exists(member.getGenesisApprovalFile()) && expectedId == null) {
        checkFounderApprovals(configuration, publicDirectory);
      } else {
        approveRunningNetwork(configuration, expectedId);
      }
    }
    importInitialState(configuration, publicDirectory);
    return installConfiguration(configuration);
  }

  private void checkFounderApprovals(NetworkConfiguration configuration, Path publicDirectory)
      throws IOException {
    if (!GenesisApprovals.isApprovedBy(
        configuration,
        member.getName(),
        ApprovalFiles.readApproval(member.getGenesisApprovalFile()))) {
      throw new IOException(
          "%s has signed another genesis than %s, which is in %s"
              .formatted(member.getName(), configuration.getNetworkId(), publicDirectory));
    }
    List<String> missingNames = new ArrayList<>();
    for (Organization founder :
        configuration.getGenesis().getConfiguration().getOrganizationsList()) {
      Path file = GenesisAssembler.getApprovalFile(publicDirectory, founder.getName());
      if (!Files.exists(file)
          || !GenesisApprovals.isApprovedBy(
              configuration, founder.getName(), ApprovalFiles.readApproval(file))) {
        missingNames.add(founder.getName());
      }
    }
    if (!missingNames.isEmpty()) {
      throw new IOException(
          "%s lacks the signatures of %s for genesis %s; each must run 'wuhollow genesis sign' on the same public files"
              .formatted(publicDirectory, missingNames, configuration.getNetworkId()));
    }
  }

  private void approveRunningNetwork(NetworkConfiguration configuration, @Nullable Hash expectedId)
      throws IOException {
    if (configuration.getNumber() == 0) {
      throw new IOException(
          "a founder runs 'wuhollow genesis sign' and then joins without --network-id; a later member needs the files of 'wuhollow member export' after its admission");
    }
    if (expectedId == null) {
      throw new IOException(
          "%s has not signed this genesis; confirm with the members that their network ID is %s, and pass it as --network-id"
              .formatted(member.getName(), configuration.getNetworkId()));
    }
    Organization entry = configuration.findOrganization(member.getName());
    SigningKey adminKey = member.organization().loadAdminKey();
    if (entry == null
        || !entry.getAdminKeysList().contains(adminKey.getVerifyingKey().getBytes())) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "configuration %d does not list %s with this admin key; ask for a new 'wuhollow member export' after the update is submitted",
              configuration.getNumber(),
              member.getName()));
    }
    ApprovalFiles.writeApproval(
        member.getGenesisApprovalFile(),
        GenesisApprovals.createApproval(expectedId, entry.getId(), adminKey));
  }

  private void importInitialState(NetworkConfiguration configuration, Path publicDirectory)
      throws IOException {
    ByteString expectedHash = configuration.getGenesis().getInitialStateHash();
    if (expectedHash.isEmpty() || Files.exists(member.nodes().getInitialStateFile())) {
      return;
    }
    Path source = publicDirectory.resolve(NodeDirectory.INITIAL_STATE_FILE_NAME);
    if (!OpeningState.computeHash(source).toByteString().equals(expectedHash)) {
      throw new IOException(
          source + " is not the initial state that the genesis names; copy it from another member");
    }
    copyFile(source, member.nodes().getInitialStateFile());
  }

  /**
   * Activates the nodes and keys that {@code configuration} admits, and returns a line for each.
   */
  public List<String> installConfiguration(NetworkConfiguration configuration) throws IOException {
    // An overlapping command could retire the keys that this one activates.
    try (FileChannel lockFile =
            FileChannel.open(
                member.getPath().resolve(LOCK_FILE),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      NetworkConfiguration known =
          member.hasJoined() ? UpdatesFile.readConfiguration(member.getPath()) : configuration;
      return activateConfiguration(
          configuration.isReachedBy(known.listUpdates()) ? known : configuration);
    }
  }

  private List<String> activateConfiguration(NetworkConfiguration configuration)
      throws IOException {
    writeNetworkFiles(member.getPath(), configuration);
    writeNetworkFiles(member.nodes().path(), configuration);
    Organization entry = configuration.findOrganization(member.getName());
    if (entry == null) {
      return List.of(
          member.getName() + " is not a member of configuration " + configuration.getNumber());
    }
    List<String> effects =
        new ArrayList<>(new KeyRotation(member).activateKeys(entry, configuration.getNumber()));
    for (NodeDirectory node : member.listAdmittedNodes()) {
      writeNetworkFiles(node.path(), configuration);
      NodeDefinition definition = findDefinition(node, configuration);
      if (definition == null) {
        effects.add(
            node.path() + " is not in the configuration; stop it and move its directory away");
      } else if (hasOtherNodeId(node, definition)) {
        effects.add(readmitNode(node, definition));
      }
    }
    for (NodeDirectory node : member.listPendingNodes()) {
      NodeDefinition definition = findDefinition(node, configuration);
      if (definition != null) {
        effects.add("Created " + admitNode(node, definition, configuration));
      }
    }
    effects.addAll(new EncryptionKeys(member).distributeKeys(configuration));
    return effects;
  }

  static @Nullable NodeDefinition findDefinition(
      NodeDirectory node, NetworkConfiguration configuration) throws IOException {
    NodeDefinition definition = configuration.findNode(node.path().getFileName().toString());
    // The signing key may have been moved to the node's host.
    return definition != null
            && (!Files.exists(node.getSigningKeyFile())
                || definition
                    .getSigningKey()
                    .equals(node.loadSigningKey().getVerifyingKey().getBytes()))
        ? definition
        : null;
  }

  /** The settings may have been moved to the node's host. */
  private static boolean hasOtherNodeId(NodeDirectory node, NodeDefinition definition)
      throws IOException {
    return Files.exists(node.getSettingsFile())
        && definition.getId() != node.loadSettings().nodeId();
  }

  /** A readmitted node is a new node, which must not use the votes or markers of its former ID. */
  private static String readmitNode(NodeDirectory node, NodeDefinition definition)
      throws IOException {
    Path dataDirectory = node.getDataDirectory();
    if (Files.exists(dataDirectory)
        && !LocalFileSystem.INSTANCE.listNames(dataDirectory).isEmpty()) {
      throw new IOException(
          "%s is admitted again, with the new node ID %s; stop it, move %s away, and repeat this command"
              .formatted(definition.getName(), definition.getId(), dataDirectory));
    }
    node.updateSettings(Map.of("node_id", definition.getId()));
    return "%s has the new node ID %s; replace any copy of it, and start it without its old data"
        .formatted(node.path(), definition.getId());
  }

  private Path admitNode(
      NodeDirectory node, NodeDefinition definition, NetworkConfiguration configuration)
      throws IOException {
    node.updateSettings(Map.of("node_id", definition.getId()));
    writeNetworkFiles(node.path(), configuration);
    ApprovalFiles.writeApproval(
        node.getGenesisApprovalFile(), ApprovalFiles.readApproval(member.getGenesisApprovalFile()));
    Path stateFile = member.nodes().getInitialStateFile();
    if (configuration.findPeer(definition.getId()) != null
        && Files.exists(stateFile)
        && !Files.exists(node.getInitialStateFile())) {
      Files.createLink(node.getInitialStateFile(), stateFile);
    }
    Path parent = Files.createDirectories(member.nodes().getNodesDirectory());
    Path target = Files.move(node.path(), parent.resolve(definition.getName()));
    LocalFileSystem.INSTANCE.syncDirectory(parent);
    LocalFileSystem.INSTANCE.syncDirectory(member.nodes().path());
    return target;
  }

  /** Writes all that a new member, node or client needs to find the network. */
  public void exportNetwork(NetworkConfiguration configuration, Path publicDirectory)
      throws IOException {
    copyFile(
        member.getPath().resolve(GenesisFile.FILE_NAME),
        publicDirectory.resolve(GenesisFile.FILE_NAME));
    UpdatesFile.writeUpdates(publicDirectory, configuration);
    if (Files.exists(member.nodes().getInitialStateFile())) {
      copyFile(
          member.nodes().getInitialStateFile(),
          publicDirectory.resolve(NodeDirectory.INITIAL_STATE_FILE_NAME));
    }
  }

  static void writeNetworkFiles(Path directory, NetworkConfiguration configuration)
      throws IOException {
    if (!hasLaterUpdates(directory, configuration)) {
      UpdatesFile.writeUpdates(directory, configuration);
    }
    Path genesisFile = directory.resolve(GenesisFile.FILE_NAME);
    if (!Files.exists(genesisFile)) {
      PublicFiles.writeFile(genesisFile, configuration.getGenesisBytes().toByteArray());
    }
  }

  /** A node records updates by itself, and needs them to refuse the keys that they retire. */
  private static boolean hasLaterUpdates(Path directory, NetworkConfiguration configuration) {
    try {
      NetworkConfiguration known = UpdatesFile.applyUpdates(directory, configuration.rewindTo(0));
      return known.getNumber() > configuration.getNumber()
          && configuration.isReachedBy(known.listUpdates());
    } catch (IOException damage) {
      return false;
    }
  }

  private static void copyFile(Path source, Path target) throws IOException {
    PublicFiles.writeFile(target, output -> Files.copy(source, output));
  }
}
