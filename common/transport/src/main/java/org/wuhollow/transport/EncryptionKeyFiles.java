package org.wuhollow.transport;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.util.io.pem.PemObject;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.EncryptionKey;
import org.wuhollow.core.secret.Keyring;

/**
 * Stores X25519 keys as PKCS #8 in PEM, below the directory of a member, a peer or a key backup.
 * Each file is named for its public key, so copying an older directory over a newer one loses no
 * key.
 */
public final class EncryptionKeyFiles {
  public static final String SUBDIRECTORY = "keys/encryption";
  private static final String SUFFIX = ".key";

  private EncryptionKeyFiles() {}

  /** Stores a new key, and returns its public key. */
  public static ByteString generateKey(Path directory) throws IOException {
    EncryptionKey key = EncryptionKey.generate();
    addKeys(directory, List.of(key));
    return key.getPublicKey();
  }

  /** Adds {@code keys} to {@code directory}, and returns the new files. */
  public static List<Path> addKeys(Path directory, List<EncryptionKey> keys) throws IOException {
    List<Path> files = new ArrayList<>();
    for (EncryptionKey key : keys) {
      Path file = getKeyFile(directory, key);
      if (Files.notExists(file)) {
        writeKeyFile(
            directory,
            file,
            false,
            PemFiles.encodeSections(new PemObject(PemFiles.PRIVATE_KEY, key.toPkcs8())));
        files.add(file);
      }
    }
    return files;
  }

  /** Returns the keys in no particular order. Throws if a file is damaged. */
  public static List<EncryptionKey> readKeys(Path directory) throws IOException {
    List<EncryptionKey> keys = new ArrayList<>();
    for (Path file : listFiles(directory)) {
      keys.add(readKey(file));
    }
    return keys;
  }

  /** Adds the keys of {@code source} to {@code target}, and returns the new or repaired files. */
  public static List<Path> copyKeys(Path source, Path target) throws IOException {
    return copyKeyFiles(listFiles(source), target);
  }

  /** Like {@link #copyKeys}, for some files of a directory. */
  public static List<Path> copyKeyFiles(Collection<Path> sourceFiles, Path target)
      throws IOException {
    List<Path> files = new ArrayList<>();
    for (Path sourceFile : sourceFiles) {
      Path file = getKeyFile(target, readKey(sourceFile));
      if (Files.notExists(file) || Files.mismatch(sourceFile, file) >= 0) {
        writeKeyFile(target, file, true, Files.readAllBytes(sourceFile));
        files.add(file);
      }
    }
    return files;
  }

  /** Returns the numbers of the organization's listed keys that {@code directory} lacks. */
  public static List<Integer> listMissingKeyNumbers(
      Path directory, NetworkConfiguration configuration, int organizationId) throws IOException {
    return new Keyring(organizationId, readKeys(directory)).listMissingKeyNumbers(configuration);
  }

  public static List<Path> listFiles(Path directory) throws IOException {
    Path keyDirectory = directory.resolve(SUBDIRECTORY);
    if (Files.notExists(keyDirectory)) {
      return List.of();
    }
    try (Stream<Path> files = Files.list(keyDirectory)) {
      return files.filter(file -> file.toString().endsWith(SUFFIX)).sorted().toList();
    }
  }

  public static EncryptionKey readKey(Path file) throws IOException {
    byte[] encoded = PemFiles.readSections(file, PemFiles.PRIVATE_KEY).getFirst();
    try {
      return EncryptionKey.fromPkcs8(encoded);
    } catch (MalformedDataException e) {
      throw new IOException(file + " holds no X25519 private key: " + e.getMessage(), e);
    }
  }

  /**
   * Whoever reads the directory's TLS key must read a new key too, also if another user writes it.
   */
  private static void writeKeyFile(Path directory, Path file, boolean mayReplace, byte[] bytes)
      throws IOException {
    Path credentialFile = directory.resolve(OrganizationDirectory.CREDENTIAL_FILE);
    Path keyDirectory = directory.resolve(SUBDIRECTORY);
    if (Files.exists(credentialFile) && Files.notExists(keyDirectory)) {
      FileModes.copyOwnerAndMode(
          credentialFile.resolveSibling(""), PublicFiles.createParentDirectories(file));
    }
    PemFiles.writeBytes(file, mayReplace, bytes, Files.exists(file) ? file : credentialFile);
  }

  private static Path getKeyFile(Path directory, EncryptionKey key) {
    return directory
        .resolve(SUBDIRECTORY)
        .resolve(HexFormat.of().formatHex(key.getPublicKey().toByteArray()) + SUFFIX);
  }
}
