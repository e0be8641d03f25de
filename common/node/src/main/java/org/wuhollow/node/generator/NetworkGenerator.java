package org.wuhollow.node.generator;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.EncryptionRules;
import org.wuhollow.core.config.GenesisApprovals;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.HostNames;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.PublicFiles;
import org.wuhollow.transport.SigningKeyFiles;

/** Creates the keys, the genesis and all directories of a network. */
public final class NetworkGenerator {
  /** The share of a machine's memory that the nodes on loopback divide among themselves. */
  private static final double LOCAL_MEMORY_FRACTION = 0.6;

  private final ClusterDirectory cluster;
  private final NetworkSpecification specification;
  private final List<String> nodeNames;
  private final Instant now = Instant.now();
  private final List<CertificateAuthority> authorities = new ArrayList<>();

  private NetworkGenerator(ClusterDirectory cluster, NetworkSpecification specification) {
    this.cluster = cluster;
    this.specification = specification;
    this.nodeNames = specification.getNodeNames();
  }

  /** Fills {@code directory}, which must be absent or empty, and is empty again after a failure. */
  public static ClusterDirectory generate(Path directory, NetworkSpecification specification)
      throws IOException {
    if (specification.organizations.isEmpty()
        || specification.peersPerOrganization < 1
        || specification.ordererCount < 1) {
      throw new IllegalArgumentException(
          "a network needs at least one organization, one peer in each, and one orderer");
    }
    Path root = Files.createDirectories(directory).toRealPath();
    if (!LocalFileSystem.INSTANCE.listNames(root).isEmpty()) {
      throw new IOException(directory + " is not empty; choose a new directory for the network");
    }
    var cluster = new ClusterDirectory(directory);
    try {
      new NetworkGenerator(cluster, specification).generateNetwork();
    } catch (IOException | RuntimeException e) {
      for (String name : LocalFileSystem.INSTANCE.listNames(root)) {
        LocalFileSystem.INSTANCE.deleteRecursively(root.resolve(name));
      }
      throw e;
    }
    return cluster;
  }

  private void generateNetwork() throws IOException {
    List<NodeAddress> addresses = assignAddresses();
    Configuration.Builder configuration =
        ConfigurationDefaults.createBuilder(specification.orderingPlugin)
            .addAllContracts(specification.contracts)
            .setLimits(specification.limits)
            .setNextOrganizationId(specification.organizations.size() + 1)
            .setNextNodeId(nodeNames.size() + 1);
    for (int index = 0; index < specification.organizations.size(); index++) {
      configuration.addOrganizations(generateOrganization(index));
    }
    if (EncryptionRules.areActive(configuration)) {
      for (Organization.Builder member : configuration.getOrganizationsBuilderList()) {
        member.addEncryptionKeys(
            EncryptionKeyFiles.generateKey(cluster.getOrganizationPath(member.getName())));
      }
      ConfigurationDefaults.upgradeIdentityContract(configuration);
    }
    for (int index = 0; index < nodeNames.size(); index++) {
      if (index < specification.ordererCount) {
        configuration.addOrderers(generateNode(index, NodeRole.ORDERER, addresses.get(index)));
      } else {
        configuration.addPeers(generateNode(index, NodeRole.PEER, addresses.get(index)));
      }
    }
    writeGenesis(createGenesis(configuration.build()));
  }

  private List<NodeAddress> assignAddresses() throws IOException {
    if (!specification.addresses.isEmpty()) {
      return nodeNames.stream()
          .map(name -> Objects.requireNonNull(specification.addresses.get(name), name))
          .toList();
    }
    int portCount = 2 * nodeNames.size();
    int basePort =
        specification.basePort == 0 ? FreePorts.findRange(portCount) : specification.basePort;
    if (basePort < 1 || basePort > 65536 - portCount) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the base port is %d, but %d nodes need one from 1 to %d",
              basePort,
              nodeNames.size(),
              65536 - portCount));
    }
    return IntStream.range(0, nodeNames.size())
        .mapToObj(index -> NodeAddress.onLoopback(basePort, index))
        .toList();
  }

  private Organization generateOrganization(int index) throws IOException {
    OrganizationSpecification organization = specification.organizations.get(index);
    var directory =
        OrganizationDirectory.create(
            cluster.getOrganizationPath(organization.name()), organization.name(), now);
    CertificateAuthority authority = directory.loadCertificateAuthority();
    authorities.add(authority);
    return Organization.newBuilder()
        .setId(index + 1)
        .setName(organization.name())
        .addAllRoles(organization.roles())
        .addTlsRoots(ByteString.copyFrom(authority.root().encodeCertificate()))
        .addAdminKeys(getPublicKey(directory.loadAdminKey()))
        .setRecoveryKey(getPublicKey(directory.loadRecoveryKey()))
        .build();
  }

  private NodeDefinition generateNode(int index, NodeRole role, NodeAddress address)
      throws IOException {
    String name = nodeNames.get(index);
    int organizationIndex = specification.getOrganizationIndex(index);
    NodeDirectory directory = cluster.getNode(name);
    SigningKey signingKey = SigningKey.generate();
    SigningKeyFiles.writeKey(directory.getSigningKeyFile(), signingKey);
    authorities
        .get(organizationIndex)
        .issueNodeCredential(
            name, getPublicKey(signingKey), now, CertificateAuthority.DEFAULT_VALIDITY)
        .write(directory.getCredentialFile());
    if (role == NodeRole.PEER) {
      EncryptionKeyFiles.copyKeys(
          cluster.getOrganizationPath(specification.organizations.get(organizationIndex).name()),
          directory.path());
    }
    Files.createDirectories(directory.getDataDirectory());
    Files.createDirectories(directory.getLogDirectory());
    directory.writeSettings(createSettings(index, role, address));
    var _ = directory.loadSettings(); // Refuses a bad override now, not at the first start.
    return NodeDefinition.newBuilder()
        .setId(index + 1)
        .setName(name)
        .setOrganizationId(organizationIndex + 1)
        .setHost(address.host())
        .setPort(address.port())
        .setSigningKey(getPublicKey(signingKey))
        .setSite(
            Objects.requireNonNullElse(
                address.site(), specification.organizations.get(organizationIndex).site()))
        .build();
  }

  private Map<String, Object> createSettings(int index, NodeRole role, NodeAddress address) {
    Map<String, Object> settings = new LinkedHashMap<>();
    settings.put("name", nodeNames.get(index));
    settings.put("node_id", index + 1);
    settings.put("role", role);
    settings.put("listen_port", address.port());
    settings.put("monitoring_port", address.monitoringPort());
    boolean isLocal = address.host().equals(NodeAddress.LOOPBACK_HOST);
    if (!isLocal) {
      settings.put("listen_host", "0.0.0.0");
    }
    long colocatedCount =
        specification.addresses.isEmpty()
            ? nodeNames.size()
            : specification.addresses.values().stream()
                .filter(other -> other.host().equals(address.host()))
                .count();
    if (colocatedCount > 1) {
      // This assumes that a remote host has as much memory as this machine.
      long totalMib = (long) (LOCAL_MEMORY_FRACTION * (NodeSettings.getMachineMemoryBytes() >> 20));
      settings.put(
          "memory_budget_mib",
          Math.max(NodeSettings.MIN_MEMORY_BUDGET_MIB, totalMib / colocatedCount));
    }
    settings.putAll(specification.nodeSettings);
    return settings;
  }

  private Genesis createGenesis(Configuration configuration) throws IOException {
    Genesis.Builder genesis =
        Genesis.newBuilder()
            .setFormatVersion(NetworkConfiguration.GENESIS_FORMAT_VERSION)
            .setNetworkName(specification.networkName)
            .setConfiguration(configuration);
    // Refuses an invalid configuration before the initial state, which can take minutes.
    NetworkConfiguration draft = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
    Stream.concat(draft.getOrderers().stream(), draft.getPeers().stream())
        .forEach(node -> HostNames.requireValid(node.getHost()));
    InitialStateWriter writer = specification.initialStateWriter;
    if (writer != null) {
      genesis.setInitialStateHash(writer.writeInitialState(configuration, cluster).toByteString());
      for (NodeDefinition peer : configuration.getPeersList()) {
        Files.createLink(
            cluster.getNode(peer.getName()).getInitialStateFile(), cluster.getInitialStateFile());
      }
    }
    return genesis.build();
  }

  private void writeGenesis(Genesis genesis) throws IOException {
    byte[] bytes = genesis.toByteArray();
    for (String name : nodeNames) {
      Files.write(cluster.getNode(name).path().resolve(GenesisFile.FILE_NAME), bytes);
    }
    for (OrganizationSpecification organization : specification.organizations) {
      Files.write(
          cluster.getOrganizationPath(organization.name()).resolve(GenesisFile.FILE_NAME), bytes);
    }
    writeApprovals(NetworkConfiguration.fromGenesis(genesis.toByteString()));
    // A node must find its files after a power loss, also soon after its first commit.
    for (Path path : listTree(cluster.path().toRealPath())) {
      PublicFiles.forceToDisk(path);
    }
    PublicFiles.forceToDisk(Files.write(cluster.path().resolve(GenesisFile.FILE_NAME), bytes));
    PublicFiles.forceToDisk(cluster.path());
  }

  private void writeApprovals(NetworkConfiguration genesis) throws IOException {
    List<Approval> approvals = new ArrayList<>();
    for (Organization organization : genesis.getOrganizations()) {
      Path path = cluster.getOrganizationPath(organization.getName());
      approvals.add(
          GenesisApprovals.createApproval(
              genesis.getNetworkId(),
              organization.getId(),
              OrganizationDirectory.load(path).loadAdminKey()));
      ApprovalFiles.writeApproval(
          path.resolve(ApprovalFiles.OWN_GENESIS_APPROVAL), approvals.getLast());
    }
    for (int index = 0; index < nodeNames.size(); index++) {
      ApprovalFiles.writeApproval(
          cluster.getNode(nodeNames.get(index)).getGenesisApprovalFile(),
          approvals.get(specification.getOrganizationIndex(index)));
    }
  }

  private static ByteString getPublicKey(SigningKey key) {
    return key.getVerifyingKey().getBytes();
  }

  /** Returns {@code root} and everything below it, except for the lost+found of a volume. */
  private static List<Path> listTree(Path root) throws IOException {
    List<Path> tree = new ArrayList<>(List.of(root));
    for (String name : LocalFileSystem.INSTANCE.listNames(root)) {
      try (Stream<Path> paths = Files.walk(root.resolve(name))) {
        paths.forEach(tree::add);
      }
    }
    return tree;
  }
}
