package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.PemFiles;
import org.wuhollow.transport.PublicFiles;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;

/**
 * Replaces a member's keys. Every proposal gets keys of its own, which wait in {@code next/keys/}
 * until a configuration lists them. A file is replaced or deleted only once its copy is durable.
 */
public final class KeyRotation {
  /** Reads the public part of a key file, as a configuration lists it. */
  private interface PublicKeyReader {
    ByteString readPublicKey(Path file) throws IOException;
  }

  private final Member member;

  public KeyRotation(Member member) {
    this.member = member;
  }

  /** Generates the key in {@code token}, or in a file if that is null. */
  public ByteString prepareAdminKey(@Nullable Pkcs11Uri token) throws IOException {
    return prepareSigningKey(OrganizationDirectory.ADMIN_KEY_FILE, token);
  }

  public ByteString prepareRecoveryKey(@Nullable Pkcs11Uri token) throws IOException {
    return prepareSigningKey(OrganizationDirectory.RECOVERY_KEY_FILE, token);
  }

  /**
   * Unlike the other keys, this one goes to the peers at once: they need it for the first block
   * after the update that lists it.
   */
  public ByteString prepareEncryptionKey() throws IOException {
    ByteString publicKey = EncryptionKeyFiles.generateKey(member.getPath());
    new EncryptionKeys(member).distributeKeys(UpdatesFile.readConfiguration(member.getPath()));
    return publicKey;
  }

  public ByteString prepareTlsRoot() throws IOException {
    Path file = generateWaitingPath(OrganizationDirectory.AUTHORITY_FILE);
    // A rotation is also the remedy for a lost root key.
    CertificateAuthority authority =
        Files.exists(member.getPath().resolve(OrganizationDirectory.AUTHORITY_FILE))
            ? member.organization().loadCertificateAuthority().generateSuccessor(Instant.now())
            : CertificateAuthority.generate(member.getName(), Instant.now());
    authority.root().write(file);
    return readCertificate(file);
  }

  /** Fetches the configuration, also if it has replaced the member's TLS root by a waiting one. */
  public NetworkConfiguration fetchConfiguration() throws IOException, InterruptedException {
    try {
      return member.fetchConfiguration(0);
    } catch (IOException failure) {
      for (Path file :
          member.organization().listWaitingFiles(OrganizationDirectory.AUTHORITY_FILE)) {
        try {
          return fetchUnderRoot(new CertificateAuthority(TlsCredential.read(file)));
        } catch (IOException e) {
          failure.addSuppressed(e);
        }
      }
      throw failure;
    }
  }

  /** Leaves the member's credential, which is the valid one if no update lists that root. */
  private NetworkConfiguration fetchUnderRoot(CertificateAuthority authority)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory(member.getPath().resolve("next"), "client");
    try {
      NetworkInstaller.writeNetworkFiles(
          directory, UpdatesFile.readConfiguration(member.getPath()));
      authority
          .issueClientCredential(Instant.now(), Duration.ofHours(1))
          .write(directory.resolve(OrganizationDirectory.CREDENTIAL_FILE));
      return Member.of(OrganizationDirectory.load(directory)).fetchConfiguration(0);
    } finally {
      LocalFileSystem.INSTANCE.deleteRecursively(directory);
    }
  }

  private ByteString prepareSigningKey(String name, @Nullable Pkcs11Uri token) throws IOException {
    Path file = generateWaitingPath(name);
    SigningKeyFiles.generateKey(file, token);
    return readVerifyingKey(file);
  }

  /**
   * Activates the waiting keys that {@code entry} lists, and returns a line for each. It can be
   * repeated after an interruption at any point.
   */
  List<String> activateKeys(Organization entry, long configurationNumber) throws IOException {
    List<String> activated = new ArrayList<>();
    for (var keysOfFile :
        List.of(
            Map.entry(OrganizationDirectory.ADMIN_KEY_FILE, entry.getAdminKeysList()),
            Map.entry(OrganizationDirectory.RECOVERY_KEY_FILE, List.of(entry.getRecoveryKey())))) {
      String name = keysOfFile.getKey();
      for (Path file :
          findWaitingFiles(name, keysOfFile.getValue(), KeyRotation::readVerifyingKey)) {
        activated.add(activateFile(file, name, configurationNumber));
      }
    }
    String name = OrganizationDirectory.AUTHORITY_FILE;
    for (Path file :
        findWaitingFiles(name, entry.getTlsRootsList(), KeyRotation::readCertificate)) {
      var authority = new CertificateAuthority(TlsCredential.read(file));
      member
          .renewCertificates(authority, CertificateAuthority.DEFAULT_VALIDITY)
          .forEach(renewedFile -> activated.add("Renewed " + renewedFile));
      activated.add(activateFile(file, name, configurationNumber));
    }
    return activated;
  }

  /** Returns the files in the order of {@code listedKeys}, in which the newest key is the last. */
  private List<Path> findWaitingFiles(
      String name, List<ByteString> listedKeys, PublicKeyReader reader) throws IOException {
    Map<ByteString, Path> filesByKey = new HashMap<>();
    for (Path file : member.organization().listWaitingFiles(name)) {
      filesByKey.put(reader.readPublicKey(file), file);
    }
    return listedKeys.stream().flatMap(key -> Stream.ofNullable(filesByKey.get(key))).toList();
  }

  private String activateFile(Path waitingFile, String name, long configurationNumber)
      throws IOException {
    Path file = member.getPath().resolve(name);
    if (hasOtherContent(file, waitingFile)) {
      retireFile(file, configurationNumber);
    }
    PemFiles.copyFile(waitingFile, file);
    Files.delete(waitingFile);
    PublicFiles.forceToDisk(waitingFile.resolveSibling(""));
    return "Replaced " + file;
  }

  private void retireFile(Path file, long configurationNumber) throws IOException {
    Path directory = member.getPath().resolve("retired");
    Path target = directory.resolve(configurationNumber + "-" + file.getFileName());
    for (int index = 1; hasOtherContent(target, file); index++) {
      target = directory.resolve(configurationNumber + "." + index + "-" + file.getFileName());
    }
    PemFiles.copyFile(file, target);
  }

  private static boolean hasOtherContent(Path target, Path source) throws IOException {
    return !Files.notExists(target) && Files.mismatch(target, source) >= 0;
  }

  private static ByteString readVerifyingKey(Path file) throws IOException {
    return SigningKeyFiles.readVerifyingKey(file).getBytes();
  }

  private static ByteString readCertificate(Path file) throws IOException {
    return ByteString.copyFrom(TlsCredential.read(file).encodeCertificate());
  }

  private Path generateWaitingPath(String name) {
    Path file = member.organization().getNextFile(name);
    return file.resolveSibling(UUID.randomUUID() + "-" + file.getFileName());
  }
}
