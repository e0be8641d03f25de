package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.core.config.ConfigurationValidator;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;

/**
 * One organization's private files.
 *
 * @param nodes holds its node directories. In a test cluster it also holds those of the others.
 */
public record Member(OrganizationDirectory organization, ClusterDirectory nodes) {
  private static final String BUNDLE_FILE = "member.json";
  private static final String PENDING_NODES = "pending-nodes";
  private static final Duration REFRESH_TIMEOUT = Duration.ofSeconds(60);
  private static final Duration REFRESH_INTERVAL = Duration.ofMillis(100);

  /** Returns the member whose nodes, if it has any here, are in its own directory. */
  public static Member of(OrganizationDirectory organization) {
    return new Member(organization, new ClusterDirectory(organization.getPath()));
  }

  /**
   * Generates all keys in the new directory {@code path}, and returns the published bundle's path.
   */
  public static Path create(
      Path path,
      String name,
      List<String> roles,
      List<NodeRequest> requests,
      Path publicDirectory,
      @Nullable Pkcs11Uri token)
      throws IOException {
    ConfigurationValidator.requireName("organization", name);
    Path bundleFile = publicDirectory.resolve(name + MemberBundle.FILE_SUFFIX);
    if (Files.exists(bundleFile)) {
      throw new FileAlreadyExistsException(bundleFile.toString());
    }
    if (publicDirectory.toAbsolutePath().normalize().startsWith(path.toAbsolutePath().normalize())
        || path.toAbsolutePath()
            .normalize()
            .startsWith(publicDirectory.toAbsolutePath().normalize())) {
      throw new IllegalArgumentException(
          "--dir holds private keys, so it and --public must not contain each other");
    }
    if (requests.stream().map(NodeRequest::name).distinct().count() < requests.size()) {
      throw new IllegalArgumentException("two nodes have the same name");
    }
    if (!LocalFileSystem.INSTANCE.listNames(Files.createDirectories(path)).isEmpty()) {
      throw new IOException(path + " is not empty; choose a new directory for the organization");
    }
    try {
      Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwx------"));
      var member =
          new Member(
              OrganizationDirectory.create(path, name, Instant.now(), token),
              new ClusterDirectory(path));
      MemberBundle bundle = member.createBundle(roles, requests);
      bundle.write(path.resolve(BUNDLE_FILE));
      bundle.write(bundleFile);
    } catch (IOException | RuntimeException e) {
      // No key has been published, so none is lost.
      for (String entry : LocalFileSystem.INSTANCE.listNames(path)) {
        LocalFileSystem.INSTANCE.deleteRecursively(path.resolve(entry));
      }
      throw e;
    }
    return bundleFile;
  }

  private MemberBundle createBundle(List<String> roles, List<NodeRequest> requests)
      throws IOException {
    ByteString encryptionKey = EncryptionKeyFiles.generateKey(getPath());
    List<MemberBundle.Node> created = new ArrayList<>();
    for (NodeRequest request : requests) {
      created.add(createPendingNode(request));
    }
    return new MemberBundle(
        MemberBundle.FORMAT_VERSION,
        getName(),
        roles,
        MemberBundle.formatKey(organization.loadAdminKey()),
        MemberBundle.formatKey(organization.loadRecoveryKey()),
        ConfigurationText.formatBytes(encryptionKey),
        Base64.getEncoder()
            .encodeToString(organization.loadCertificateAuthority().root().encodeCertificate()),
        created);
  }

  public String getName() {
    return organization.getName();
  }

  Path getPath() {
    return organization.getPath();
  }

  Path getGenesisApprovalFile() {
    return getPath().resolve(ApprovalFiles.OWN_GENESIS_APPROVAL);
  }

  MemberBundle loadBundle() throws IOException {
    return MemberBundle.read(getPath().resolve(BUNDLE_FILE));
  }

  boolean hasJoined() {
    return Files.exists(getPath().resolve(GenesisFile.FILE_NAME));
  }

  /** Throws if the member has joined a network other than that of {@code configuration}. */
  public void checkNetwork(NetworkConfiguration configuration) throws IOException {
    Hash ownId =
        hasJoined()
            ? organization.loadGenesisConfiguration().getNetworkId()
            : configuration.getNetworkId();
    if (!ownId.equals(configuration.getNetworkId())) {
      throw new IOException(
          "%s has joined network %s, but the given files are of network %s"
              .formatted(getPath(), ownId, configuration.getNetworkId()));
    }
  }

  /** Asks the network's peers until they prove a configuration of at least {@code minNumber}. */
  public NetworkConfiguration fetchConfiguration(long minNumber)
      throws IOException, InterruptedException {
    if (!hasJoined()) {
      throw new IOException(
          getPath() + " has joined no network; run 'wuhollow member join --public P'");
    }
    adoptUpdatesOfNodes();
    long deadlineNanos = System.nanoTime() + REFRESH_TIMEOUT.toNanos();
    try (LedgerClient client = LedgerClient.open(getPath())) {
      while (refreshConfiguration(client).getNumber() < minNumber) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IOException(
              String.format(
                  Locale.ROOT,
                  "no peer has reported configuration %d; run 'wuhollow member sync' later",
                  minNumber));
        }
        Thread.sleep(REFRESH_INTERVAL);
      }
      return client.getConfiguration();
    }
  }

  /** The member's nodes follow the updates, so they know peers that this directory may not. */
  private void adoptUpdatesOfNodes() throws IOException {
    long knownNumber = UpdatesFile.readConfiguration(getPath()).getNumber();
    for (NodeDirectory node : listAdmittedNodes()) {
      NetworkConfiguration configuration =
          UpdatesFile.applyUpdates(node.path(), organization.loadGenesisConfiguration());
      if (configuration.getNumber() > knownNumber) {
        knownNumber = configuration.getNumber();
        UpdatesFile.recordUpdates(getPath(), configuration);
      }
    }
  }

  private static NetworkConfiguration refreshConfiguration(LedgerClient client) throws IOException {
    try {
      return client.refreshConfiguration().join();
    } catch (CompletionException e) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot fetch the configuration (%s); if the peers of configuration %d have been replaced, or this member's TLS root has been retired, ask a member for 'wuhollow member export' and run 'wuhollow member join'",
              Objects.requireNonNullElse(e.getCause(), e).getMessage(),
              client.getConfiguration().getNumber()),
          e);
    }
  }

  /** Creates a node that waits for its admission. A repeated call keeps its signing key. */
  public MemberBundle.Node createPendingNode(NodeRequest request) throws IOException {
    String name = request.name();
    if (Files.exists(nodes.getNode(name).path())) {
      throw new IOException(nodes.getNode(name).path() + " already exists; choose a new node name");
    }
    CertificateAuthority authority = organization.loadCertificateAuthority();
    var node = new NodeDirectory(getPath().resolve(PENDING_NODES).resolve(name));
    if (!Files.exists(node.getSigningKeyFile())) {
      SigningKeyFiles.writeKey(node.getSigningKeyFile(), SigningKey.generate());
    }
    authority
        .issueNodeCredential(
            name,
            node.loadSigningKey().getVerifyingKey().getBytes(),
            Instant.now(),
            CertificateAuthority.DEFAULT_VALIDITY)
        .write(node.getCredentialFile());
    node.writeSettings(request.createSettings());
    var _ = node.loadSettings(); // Refuses a bad override now, not at the first start.
    return new MemberBundle.Node(
        name,
        request.role(),
        request.endpoint().host(),
        request.endpoint().port(),
        request.site(),
        MemberBundle.formatKey(node.loadSigningKey()));
  }

  List<NodeDirectory> listPendingNodes() throws IOException {
    return listOwnNodes(getPath().resolve(PENDING_NODES));
  }

  List<NodeDirectory> listAdmittedNodes() throws IOException {
    return listOwnNodes(nodes.getNodesDirectory());
  }

  private List<NodeDirectory> listOwnNodes(Path parent) throws IOException {
    List<NodeDirectory> owned = new ArrayList<>();
    for (String name :
        Files.isDirectory(parent)
            ? LocalFileSystem.INSTANCE.listNames(parent)
            : List.<String>of()) {
      var node = new NodeDirectory(parent.resolve(name));
      if (Files.exists(node.getCredentialFile())
          && TlsCredential.read(node.getCredentialFile()).getOrganizationName().equals(getName())) {
        owned.add(node);
      }
    }
    return owned;
  }

  /** Replaces the TLS credentials of the clients and of all nodes here, and returns their paths. */
  public List<Path> renewCertificates(CertificateAuthority authority, Duration validity)
      throws IOException {
    NetworkConfiguration configuration = readKnownConfiguration();
    Instant now = Instant.now();
    authority.issueClientCredential(now, validity).write(organization.getCredentialFile());
    List<Path> files = new ArrayList<>(List.of(organization.getCredentialFile()));
    for (NodeDirectory node :
        Stream.concat(listAdmittedNodes().stream(), listPendingNodes().stream()).toList()) {
      renewNodeCertificate(authority, validity, node, configuration);
      files.add(node.getCredentialFile());
    }
    return files;
  }

  /** Renews the credentials here and those of {@code otherNodes} under the member's root. */
  public List<Path> renewAllCertificates(List<NodeDirectory> otherNodes, Duration validity)
      throws IOException {
    CertificateAuthority authority = organization.loadCertificateAuthority();
    NetworkConfiguration configuration = readKnownConfiguration();
    checkListedRoot(authority, configuration);
    for (NodeDirectory node : otherNodes) {
      if (!TlsCredential.read(node.getCredentialFile()).getOrganizationName().equals(getName())) {
        throw new IllegalArgumentException(node.path() + " is not a node of " + getName());
      }
      if (Files.exists(node.path().resolve(GenesisFile.FILE_NAME))) {
        checkNetwork(GenesisFile.readConfiguration(node.path()));
      }
    }
    List<Path> files = new ArrayList<>(renewCertificates(authority, validity));
    for (NodeDirectory node : otherNodes) {
      renewNodeCertificate(authority, validity, node, configuration);
      files.add(node.getCredentialFile());
    }
    return files;
  }

  private @Nullable NetworkConfiguration readKnownConfiguration() throws IOException {
    return hasJoined() ? UpdatesFile.readConfiguration(getPath()) : null;
  }

  private void checkListedRoot(
      CertificateAuthority authority, @Nullable NetworkConfiguration configuration)
      throws IOException {
    Organization entry = configuration == null ? null : configuration.findOrganization(getName());
    if (entry != null
        && !entry
            .getTlsRootsList()
            .contains(ByteString.copyFrom(authority.root().encodeCertificate()))) {
      throw new IOException(
          "the configuration does not list %s; put the current root of %s there, or run 'wuhollow member sync'"
              .formatted(getPath().resolve(OrganizationDirectory.AUTHORITY_FILE), getName()));
    }
  }

  static void renewNodeCertificate(
      CertificateAuthority authority,
      Duration validity,
      NodeDirectory node,
      @Nullable NetworkConfiguration configuration)
      throws IOException {
    Path file = node.getCredentialFile();
    ByteString signingKey = findSigningKey(node, configuration);
    TlsCredential credential =
        signingKey != null
            ? authority.issueNodeCredential(
                node.loadSettings().name(), signingKey, Instant.now(), validity)
            : authority.renewCredential(TlsCredential.read(file), Instant.now(), validity);
    credential.write(file);
  }

  /**
   * Returns the node's public key, or null if the certificate keeps its subject. Its key file and
   * settings may have been moved to its host. The name alone does not identify it, since a removed
   * node shares that with its replacement.
   */
  private static @Nullable ByteString findSigningKey(
      NodeDirectory node, @Nullable NetworkConfiguration configuration) throws IOException {
    if (!Files.exists(node.getSettingsFile())) {
      return null;
    }
    if (Files.exists(node.getSigningKeyFile())) {
      return node.loadSigningKey().getVerifyingKey().getBytes();
    }
    if (configuration == null || TlsCredential.read(node.getCredentialFile()).hasSigningKey()) {
      return null;
    }
    NodeSettings settings = node.loadSettings();
    List<ByteString> keys =
        configuration.listAllNodes().stream()
            .filter(
                entry ->
                    entry.getId() == settings.nodeId() && entry.getName().equals(settings.name()))
            .map(NodeDefinition::getSigningKey)
            .distinct()
            .toList();
    return keys.size() == 1 ? keys.getFirst() : null;
  }
}
