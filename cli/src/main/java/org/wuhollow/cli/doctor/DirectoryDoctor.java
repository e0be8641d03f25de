package org.wuhollow.cli.doctor;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.wuhollow.cli.doctor.Finding.Severity;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.node.EncryptionKeyStore;
import org.wuhollow.node.FailureText;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.TlsCredential;

/** Checks files, whether or not their node runs. */
public final class DirectoryDoctor {
  private interface Check {
    Finding run() throws IOException;
  }

  private DirectoryDoctor() {}

  public static List<Finding> checkNode(NodeDirectory directory, int minFreePercent) {
    String subject = directory.path().toString();
    List<Finding> findings = new ArrayList<>();
    findings.add(checkCredential(subject, directory.getCredentialFile()));
    findings.addAll(checkDisks(directory, minFreePercent));
    try {
      NetworkConfiguration configuration =
          directory.loadApprovedConfiguration(directory.loadGenesisConfiguration());
      findings.add(
          new Finding(Severity.OK, subject, "genesis", "network " + configuration.getNetworkId()));
      findings.add(runCheck(subject, "settings", () -> checkSettings(directory, configuration)));
      NodeDefinition peer = findPeer(directory, configuration);
      if (peer != null) {
        findings.add(
            runCheck(
                subject,
                "encryption",
                () -> checkEncryptionKeys(directory, configuration, peer.getOrganizationId())));
        findings.add(
            runCheck(subject, "contracts", () -> checkContracts(directory, configuration)));
      }
    } catch (IOException e) {
      findings.add(new Finding(Severity.ERROR, subject, "genesis", FailureText.describeFailure(e)));
    }
    return findings;
  }

  private static @Nullable NodeDefinition findPeer(
      NodeDirectory directory, NetworkConfiguration configuration) {
    try {
      return configuration.findPeer(directory.loadSettings().nodeId());
    } catch (IOException | IllegalArgumentException e) {
      // The check of the settings reports it.
      return null;
    }
  }

  private static Finding checkEncryptionKeys(
      NodeDirectory directory, NetworkConfiguration configuration, int organizationId)
      throws IOException {
    String subject = directory.path().toString();
    List<Integer> numbers =
        EncryptionKeyFiles.listMissingKeyNumbers(directory.path(), configuration, organizationId);
    return numbers.isEmpty()
        ? new Finding(Severity.OK, subject, "encryption", "the peer has all listed keys")
        : new Finding(
            Severity.ERROR, subject, "encryption", EncryptionKeyStore.describeMissingKeys(numbers));
  }

  static Finding checkContracts(NodeDirectory directory, NetworkConfiguration configuration)
      throws IOException {
    String subject = directory.path().toString();
    List<Hash> installedHashes = new ContractStore(directory).listHashes();
    List<String> names =
        configuration.getContracts().stream()
            .filter(
                contract ->
                    !contract.getCodeHash().isEmpty()
                        && !installedHashes.contains(Hash.fromBytes(contract.getCodeHash())))
            .map(ContractDefinition::getName)
            .toList();
    return names.isEmpty()
        ? new Finding(Severity.OK, subject, "contracts", "the peer has all approved contracts")
        : new Finding(
            Severity.ERROR,
            subject,
            "contracts",
            "the peer lacks the approved JARs of %s, so it serves no call or report of them; run 'wuhollow contract install'"
                .formatted(names));
  }

  public static Finding checkCredential(String subject, Path file) {
    return runCheck(
        subject,
        "certificate",
        () ->
            Checks.checkCertificate(
                subject,
                TlsCredential.read(file).certificate().getNotAfter().toInstant(),
                Instant.now()));
  }

  /** Checks the data directory, and each link or mount point in it. */
  private static List<Finding> checkDisks(NodeDirectory directory, int minFreePercent) {
    Path dataDirectory = directory.getDataDirectory();
    if (!Files.exists(dataDirectory, LinkOption.NOFOLLOW_LINKS)) {
      return List.of(checkDisk(directory, directory.path(), "data", minFreePercent));
    }
    List<Finding> findings = new ArrayList<>();
    findings.add(checkDisk(directory, dataDirectory, "data", minFreePercent));
    try (DirectoryStream<Path> entries = Files.newDirectoryStream(dataDirectory)) {
      FileStore dataStore = Files.getFileStore(dataDirectory);
      for (Path entry : entries) {
        if (Files.isSymbolicLink(entry) || isMountPoint(entry, dataStore)) {
          findings.add(checkDisk(directory, entry, "data/" + entry.getFileName(), minFreePercent));
        }
      }
    } catch (IOException e) {
      findings.add(
          new Finding(
              Severity.ERROR, directory.path().toString(), "disk", FailureText.describeFailure(e)));
    }
    return findings;
  }

  private static boolean isMountPoint(Path entry, FileStore parentStore) throws IOException {
    try {
      return Files.isDirectory(entry) && !Files.getFileStore(entry).equals(parentStore);
    } catch (NoSuchFileException e) {
      // A running node deletes its temporary directories.
      return false;
    }
  }

  private static Finding checkDisk(
      NodeDirectory directory, Path path, String label, int minFreePercent) {
    String subject = directory.path().toString();
    try {
      FileStore store = Files.getFileStore(path);
      return Checks.checkDisk(
          subject, label, store.getUsableSpace(), store.getTotalSpace(), minFreePercent);
    } catch (IOException e) {
      return new Finding(Severity.ERROR, subject, "disk", FailureText.describeWithRemedy(e));
    }
  }

  private static Finding checkSettings(NodeDirectory directory, NetworkConfiguration configuration)
      throws IOException {
    String subject = directory.path().toString();
    NodeSettings settings = directory.loadSettings();
    NodeDefinition node = configuration.findNode(settings.name());
    if (node == null) {
      return new Finding(
          Severity.WARNING,
          subject,
          "settings",
          "the known configuration has no node "
              + settings.name()
              + "; it was removed, or is not added yet");
    }
    // A member's directory lacks a signing key that was moved to the node's host.
    boolean hasOtherKey =
        Files.exists(directory.getSigningKeyFile())
            && !node.getSigningKey()
                .equals(directory.loadSigningKey().getVerifyingKey().getBytes());
    if (node.getId() != settings.nodeId() || hasOtherKey) {
      return new Finding(
          Severity.WARNING,
          subject,
          "settings",
          String.format(
              Locale.ROOT,
              "node_id or the signing key is not that of %s (ID %d) in the known configuration; the directory is of another node, or one that is not added yet",
              settings.name(),
              node.getId()));
    }
    if (configuration.isNameReused(node)
        && !TlsCredential.read(directory.getCredentialFile()).hasSigningKey()) {
      return new Finding(
          Severity.ERROR,
          subject,
          "certificate",
          settings.name()
              + " has the name of a removed node, and its certificate has no UID; run 'wuhollow member renew', and then restart this node, whose connections keep the old certificate");
    }
    if (node.getPort() != settings.listenPort()) {
      return new Finding(
          Severity.WARNING,
          subject,
          "settings",
          String.format(
              Locale.ROOT,
              "listen_port is %d, but members connect to port %d; correct node.yaml unless that port is forwarded",
              settings.listenPort(),
              node.getPort()));
    }
    return new Finding(Severity.OK, subject, "settings", "node.yaml is valid");
  }

  private static Finding runCheck(String subject, String name, Check check) {
    try {
      return check.run();
    } catch (IOException | IllegalArgumentException e) {
      return new Finding(Severity.ERROR, subject, name, FailureText.describeFailure(e));
    }
  }
}
