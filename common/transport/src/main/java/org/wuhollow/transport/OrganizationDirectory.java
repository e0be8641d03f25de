package org.wuhollow.transport;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.pkcs11.Pkcs11Uri;

/**
 * The files of one organization's clients and admin. Keys are read when they are needed, so a
 * client's copy needs only {@code genesis.bin}, {@code keys/tls.pem} and its own identity.
 */
public final class OrganizationDirectory {
  /** The identity that stands for the organization's admin key. */
  public static final String ADMIN_IDENTITY = "admin";

  private static final Pattern IDENTITY_NAME = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final String KEY_SUFFIX = ".key";
  public static final String ADMIN_KEY_FILE = "keys/admin.key";
  public static final String RECOVERY_KEY_FILE = "keys/recovery.key";
  public static final String AUTHORITY_FILE = "keys/tls-ca.pem";
  public static final String CREDENTIAL_FILE = "keys/tls.pem";

  private final Path path;
  private final String name;

  private OrganizationDirectory(Path path, String name) {
    this.path = path;
    this.name = name;
  }

  public static OrganizationDirectory load(Path path) throws IOException {
    Path credentialFile = path.resolve(CREDENTIAL_FILE);
    if (!Files.exists(credentialFile)) {
      throw new IOException(
          path + " is not an organization directory: it has no " + CREDENTIAL_FILE);
    }
    return new OrganizationDirectory(
        path, TlsCredential.read(credentialFile).getOrganizationName());
  }

  /** Generates the keys of a new organization. The caller adds {@code genesis.bin} later. */
  public static OrganizationDirectory create(Path path, String name, Instant now)
      throws IOException {
    return create(path, name, now, null);
  }

  /** Generates the admin and recovery keys in {@code token}, unless that is null. */
  public static OrganizationDirectory create(
      Path path, String name, Instant now, @Nullable Pkcs11Uri token) throws IOException {
    SigningKeyFiles.generateKey(path.resolve(ADMIN_KEY_FILE), token);
    SigningKeyFiles.generateKey(path.resolve(RECOVERY_KEY_FILE), token);
    CertificateAuthority authority = CertificateAuthority.generate(name, now);
    authority.root().write(path.resolve(AUTHORITY_FILE));
    authority
        .issueClientCredential(now, CertificateAuthority.DEFAULT_VALIDITY)
        .write(path.resolve(CREDENTIAL_FILE));
    Files.createDirectories(path.resolve("identities"));
    return new OrganizationDirectory(path, name);
  }

  public Path getPath() {
    return path;
  }

  public String getName() {
    return name;
  }

  public Path getCredentialFile() {
    return path.resolve(CREDENTIAL_FILE);
  }

  public NetworkConfiguration loadGenesisConfiguration() throws IOException {
    return GenesisFile.readConfiguration(path);
  }

  /** Returns this organization's ID in {@code configuration}. */
  public int getOrganizationId(NetworkConfiguration configuration) {
    Organization organization = configuration.findOrganization(name);
    if (organization == null) {
      throw new IllegalArgumentException(name + " is not a member of the network");
    }
    return organization.getId();
  }

  public SigningKey loadAdminKey() throws IOException {
    return loadIdentityKey(ADMIN_IDENTITY);
  }

  public ReaderCredential signAdminCredential(Hash networkId) throws IOException {
    return ReaderCredential.sign(networkId, ADMIN_IDENTITY, loadAdminKey());
  }

  public SigningKey loadRecoveryKey() throws IOException {
    return SigningKeyFiles.readKey(path.resolve(RECOVERY_KEY_FILE));
  }

  public CertificateAuthority loadCertificateAuthority() throws IOException {
    return new CertificateAuthority(TlsCredential.read(path.resolve(AUTHORITY_FILE)));
  }

  public boolean hasIdentityKey(String identity) {
    return Files.exists(getIdentityKeyFile(identity));
  }

  public SigningKey loadIdentityKey(String identity) throws IOException {
    if (!hasIdentityKey(identity)) {
      throw new IOException(
          "%s has no key for identity '%s' at %s; create one with 'wuhollow identity enroll'"
              .formatted(name, identity, getIdentityKeyFile(identity)));
    }
    return SigningKeyFiles.readKey(getIdentityKeyFile(identity));
  }

  /** Stores a new key. Fails if {@code identity} already has one. */
  public void saveIdentityKey(String identity, SigningKey key) throws IOException {
    SigningKeyFiles.writeKey(getIdentityKeyFile(identity), key);
  }

  /** Returns the sorted names in {@code identities/}, which exclude the admin. */
  public List<String> listIdentities() throws IOException {
    try (Stream<Path> files = Files.list(path.resolve("identities"))) {
      return files
          .map(file -> file.getFileName().toString())
          .filter(fileName -> fileName.endsWith(KEY_SUFFIX))
          .map(fileName -> fileName.substring(0, fileName.length() - KEY_SUFFIX.length()))
          .sorted()
          .toList();
    }
  }

  /** Returns the path in {@code next/} of the key file {@code fileName}, without a prefix. */
  public Path getNextFile(String fileName) {
    return path.resolve("next").resolve(fileName);
  }

  /** Returns the proposed replacements of the key file {@code fileName}. */
  public List<Path> listWaitingFiles(String fileName) throws IOException {
    Path unprefixedFile = getNextFile(fileName);
    Path directory = unprefixedFile.resolveSibling("");
    List<Path> waitingFiles = new ArrayList<>();
    if (!Files.notExists(directory)) {
      try (DirectoryStream<Path> files =
          Files.newDirectoryStream(directory, "*" + unprefixedFile.getFileName())) {
        files.forEach(waitingFiles::add);
      }
    }
    return waitingFiles;
  }

  /** Opens a transport that authenticates as a client of this organization. */
  public Transport openTransport(Supplier<NetworkConfiguration> configurationSupplier)
      throws IOException {
    return new Transport(getCredentialFile(), configurationSupplier, Clock.systemUTC());
  }

  public Path getIdentityKeyFile(String identity) {
    if (!IDENTITY_NAME.matcher(identity).matches()) {
      throw new IllegalArgumentException(
          "identity name '" + identity + "' must match " + IDENTITY_NAME);
    }
    return identity.equals(ADMIN_IDENTITY)
        ? path.resolve(ADMIN_KEY_FILE)
        : path.resolve("identities").resolve(identity + KEY_SUFFIX);
  }
}
