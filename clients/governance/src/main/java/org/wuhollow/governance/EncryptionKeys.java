package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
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

  /** Writes all keys to {@code file}, encrypted for the newest key of another member. */
  public String wrapKeysForMember(NetworkConfiguration configuration, String recipient, Path file)
      throws IOException {
    Organization entry = configuration.findOrganization(recipient);
    if (entry == null || entry.getEncryptionKeysCount() == 0) {
      throw new IllegalArgumentException(recipient + " is no member with an encryption key");
    }
    return wrapKeys(configuration, recipient, entry.getEncryptionKeysList().getLast(), file);
  }

  /** Like {@link #wrapKeysForMember}, for a recipient that need not be a member. */
  public String wrapKeysForBundle(
      NetworkConfiguration configuration, MemberBundle recipient, Path file) throws IOException {
    if (recipient.encryptionKey().isEmpty()) {
      throw new IllegalArgumentException(
          "the bundle of " + recipient.name() + " has no encryption key");
    }
    return wrapKeys(
        configuration, recipient.name(), ByteString.fromHex(recipient.encryptionKey()), file);
  }

  /** Adds the keys that {@code file} wraps for this member to the key backup {@code backup}. */
  public List<String> unwrapKeys(Path file, Path backup) throws IOException {
    // The member's peers would load them, and its key backups would then be refused.
    if (Files.exists(backup) && Files.isSameFile(backup, member.getPath())) {
      throw new IllegalArgumentException("--to must be another directory than --dir");
    }
    return describeFiles(
        EncryptionKeyFiles.addKeys(
            backup, WrappedKeys.unwrapFile(file, EncryptionKeyFiles.readKeys(member.getPath()))));
  }

  /** Omits a key that only a pending proposal lists, since a rotation ends a recipient's access. */
  private String wrapKeys(
      NetworkConfiguration configuration, String recipient, ByteString recipientKey, Path file)
      throws IOException {
    Optional<String> warning = describeMissingKeys(member.getPath(), configuration);
    if (warning.isPresent()) {
      throw new IOException(warning.get());
    }
    List<ByteString> publicKeys =
        configuration.getEncryptionKeys(member.organization().getOrganizationId(configuration));
    if (publicKeys.isEmpty()) {
      throw new IOException("the configuration lists no encryption key of " + member.getName());
    }
    List<EncryptionKey> keys =
        EncryptionKeyFiles.readKeys(member.getPath()).stream()
            .filter(key -> publicKeys.contains(key.getPublicKey()))
            .toList();
    WrappedKeys.wrapKeys(member.getName(), keys, recipient, recipientKey).writeFile(file);
    return "Wrote %s: the encryption keys 0 to %s of %s, for %s's key %s"
        .formatted(
            file,
            publicKeys.size() - 1,
            member.getName(),
            recipient,
            HexFormat.of().formatHex(recipientKey.toByteArray()));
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
