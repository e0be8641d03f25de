package org.wuhollow.governance;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.UpdatesFile;

/**
 * Copies a member's private encryption keys between its directory, its peers' directories and key
 * backups. No key is ever removed, since each decrypts a part of the member's history.
 */
public final class EncryptionKeys {
  private final Member member;

  public EncryptionKeys(Member member) {
    this.member = member;
  }

  /** Adds all keys to {@code backup}, and returns a line for each effect. */
  public List<String> backUpKeys(Path backup) throws IOException {
    List<String> effects =
        describeFiles(EncryptionKeyFiles.copyKeys(requireKeys(member.getPath()), backup));
    if (member.hasJoined()) {
      NetworkConfiguration configuration = UpdatesFile.readConfiguration(member.getPath());
      Optional<String> warning = describeMissingKeys(backup, configuration);
      if (warning.isPresent()) {
        throw new IOException("the backup is incomplete: " + warning.get());
      }
    }
    return effects;
  }

  /**
   * Adds the keys of {@code backup} here and to the peers here, and returns a line for each effect.
   */
  public List<String> restoreKeys(Path backup) throws IOException {
    NetworkConfiguration configuration =
        member.hasJoined() ? UpdatesFile.readConfiguration(member.getPath()) : null;
    if (configuration != null) {
      requireOwnKeys(backup, configuration);
    }
    List<String> effects =
        new ArrayList<>(
            describeFiles(EncryptionKeyFiles.copyKeys(requireKeys(backup), member.getPath())));
    if (configuration != null) {
      effects.addAll(distributeKeys(configuration));
    }
    return effects;
  }

  /** Gives the member's keys to its peers here, and returns a line for each effect. */
  List<String> distributeKeys(NetworkConfiguration configuration) throws IOException {
    List<String> effects = new ArrayList<>();
    for (NodeDirectory node : member.listAdmittedNodes()) {
      NodeDefinition definition = NetworkInstaller.findDefinition(node, configuration);
      if (definition != null && configuration.findPeer(definition.getId()) != null) {
        effects.addAll(describeFiles(EncryptionKeyFiles.copyKeys(member.getPath(), node.path())));
        describeMissingKeys(node.path(), configuration).ifPresent(effects::add);
      }
    }
    return effects;
  }

  private void requireOwnKeys(Path backup, NetworkConfiguration configuration) throws IOException {
    for (EncryptionKey key : EncryptionKeyFiles.readKeys(backup)) {
      for (Organization owner : configuration.getOrganizations()) {
        if (!owner.getName().equals(member.getName())
            && owner.getEncryptionKeysList().contains(key.getPublicKey())) {
          throw new IOException(
              "%s holds keys of %s, not of %s"
                  .formatted(backup, owner.getName(), member.getName()));
        }
      }
    }
  }

  private Optional<String> describeMissingKeys(Path directory, NetworkConfiguration configuration)
      throws IOException {
    Organization entry = configuration.findOrganization(member.getName());
    List<Integer> numbers =
        entry == null
            ? List.of()
            : EncryptionKeyFiles.listMissingKeyNumbers(directory, configuration, entry.getId());
    return numbers.isEmpty()
        ? Optional.empty()
        : Optional.of(
            "%s lacks the encryption keys %s of %s; run 'wuhollow member restore-keys' with a key backup or a peer's directory"
                .formatted(directory, numbers, member.getName()));
  }

  private static Path requireKeys(Path directory) throws IOException {
    if (EncryptionKeyFiles.listFiles(directory).isEmpty()) {
      throw new IOException(
          directory.resolve(EncryptionKeyFiles.SUBDIRECTORY) + " holds no encryption key");
    }
    return directory;
  }

  private static List<String> describeFiles(List<Path> files) {
    return files.stream().map(file -> "Wrote " + file).toList();
  }
}
