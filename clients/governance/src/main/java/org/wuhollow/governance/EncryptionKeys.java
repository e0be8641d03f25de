package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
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
    requireOtherDirectory(backup);
    NetworkConfiguration configuration = findConfiguration();
    if (configuration != null) {
      // No member could restore a backup with the keys of two.
      requireOwnKeys(backup, configuration);
    }
    List<String> effects =
        describeFiles(EncryptionKeyFiles.copyKeys(requireKeys(member.getPath()), backup));
    if (configuration != null) {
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
    NetworkConfiguration configuration = findConfiguration();
    if (configuration != null) {
      requireOwnKeys(backup, configuration);
    }
    List<String> effects = new ArrayList<>();
    Map<Path, EncryptionKey> intactKeys = readIntactKeys(requireKeys(backup), effects::add);
    if (intactKeys.isEmpty()) {
      throw new IOException(String.join("; ", effects));
    }
    effects.addAll(
        describeFiles(EncryptionKeyFiles.copyKeyFiles(intactKeys.keySet(), member.getPath())));
    if (configuration != null) {
      describeMissingKeys(member.getPath(), configuration).ifPresent(effects::add);
      effects.addAll(distributeKeys(configuration));
    }
    return effects;
  }

  private @Nullable NetworkConfiguration findConfiguration() throws IOException {
    return member.hasJoined() ? UpdatesFile.readConfiguration(member.getPath()) : null;
  }

  /** One damaged file must not cost the amounts of the other keys. */
  private static Map<Path, EncryptionKey> readIntactKeys(
      Path directory, Consumer<String> damageListener) throws IOException {
    Map<Path, EncryptionKey> keysByFile = new TreeMap<>();
    for (Path file : EncryptionKeyFiles.listFiles(directory)) {
      try {
        keysByFile.put(file, EncryptionKeyFiles.readKey(file));
      } catch (IOException e) {
        damageListener.accept("Skipped " + file + ": " + e.getMessage());
      }
    }
    return keysByFile;
  }

  private void requireOtherDirectory(Path backup) throws IOException {
    if (Files.exists(backup) && Files.isSameFile(backup, member.getPath())) {
      throw new IllegalArgumentException("--to must be another directory than --dir");
    }
  }

  /**
   * Writes all keys to {@code file}, encrypted for the key of {@code recipient}. That must be no
   * member's key, since a member gives its private keys to its own auditors.
   */
  public String wrapKeysForBundle(
      NetworkConfiguration configuration, MemberBundle recipient, Path file) throws IOException {
    if (recipient.encryptionKey().isEmpty()) {
      throw new IllegalArgumentException(
          "the bundle of " + recipient.name() + " has no encryption key");
    }
    ByteString recipientKey = ByteString.fromHex(recipient.encryptionKey());
    for (Organization owner : configuration.getOrganizations()) {
      if (owner.getEncryptionKeysList().contains(recipientKey)) {
        throw new IllegalArgumentException(
            "the bundle has an encryption key of the member %s, whose auditors could open the file; ask for the bundle of a new 'wuhollow member init'"
                .formatted(owner.getName()));
      }
    }
    return wrapKeys(configuration, recipient.name(), recipientKey, file);
  }

  /** Adds the keys that {@code file} wraps for this member to the key backup {@code backup}. */
  public List<String> unwrapKeys(Path file, Path backup) throws IOException {
    // The member's peers would load them, and its key backups would then be refused.
    requireOtherDirectory(backup);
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
    for (EncryptionKey key : readIntactKeys(backup, _ -> {}).values()) {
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
