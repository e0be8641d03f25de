package org.wuhollow.governance;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.CertificateAuthority;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.SigningKeyFiles;
import org.wuhollow.transport.TlsCredential;

/**
 * Replaces a member's keys. A new key waits in {@code next/keys/} until a configuration lists it,
 * and the old one then moves to {@code retired/}, so that an abandoned proposal loses nothing.
 */
public final class KeyRotation {
  private final Member member;

  public KeyRotation(Member member) {
    this.member = member;
  }

  public ByteString prepareAdminKey() throws IOException {
    return prepareSigningKey(OrganizationDirectory.ADMIN_KEY_FILE);
  }

  public ByteString prepareRecoveryKey() throws IOException {
    return prepareSigningKey(OrganizationDirectory.RECOVERY_KEY_FILE);
  }

  public ByteString prepareTlsRoot() throws IOException {
    Path file = getNextFile(OrganizationDirectory.AUTHORITY_FILE);
    if (!Files.exists(file)) {
      CertificateAuthority.generate(member.getName(), Instant.now()).root().write(file);
    }
    return ByteString.copyFrom(TlsCredential.read(file).encodeCertificate());
  }

  private ByteString prepareSigningKey(String name) throws IOException {
    if (!Files.exists(getNextFile(name))) {
      SigningKeyFiles.writeKey(getNextFile(name), SigningKey.generate());
    }
    return SigningKeyFiles.readKey(getNextFile(name)).getVerifyingKey().getBytes();
  }

  /** Activates the waiting keys that {@code entry} lists, and returns a line for each. */
  List<String> activateKeys(Organization entry, long configurationNumber) throws IOException {
    List<String> activated = new ArrayList<>();
    if (isWaiting(OrganizationDirectory.ADMIN_KEY_FILE)
        && entry.getAdminKeysList().contains(prepareAdminKey())) {
      activated.add(activateFile(OrganizationDirectory.ADMIN_KEY_FILE, configurationNumber));
    }
    if (isWaiting(OrganizationDirectory.RECOVERY_KEY_FILE)
        && entry.getRecoveryKey().equals(prepareRecoveryKey())) {
      activated.add(activateFile(OrganizationDirectory.RECOVERY_KEY_FILE, configurationNumber));
    }
    if (isWaiting(OrganizationDirectory.AUTHORITY_FILE)
        && entry.getTlsRootsList().contains(prepareTlsRoot())) {
      var authority =
          new CertificateAuthority(
              TlsCredential.read(getNextFile(OrganizationDirectory.AUTHORITY_FILE)));
      member
          .renewCertificates(authority, CertificateAuthority.DEFAULT_VALIDITY)
          .forEach(file -> activated.add("Renewed " + file));
      activated.add(activateFile(OrganizationDirectory.AUTHORITY_FILE, configurationNumber));
    }
    return activated;
  }

  private String activateFile(String name, long configurationNumber) throws IOException {
    Path file = member.getPath().resolve(name);
    if (Files.exists(file)) {
      Path retired = Files.createDirectories(member.getPath().resolve("retired"));
      Files.move(file, retired.resolve(configurationNumber + "-" + file.getFileName()));
    }
    Files.move(getNextFile(name), file);
    return "Replaced " + file;
  }

  private boolean isWaiting(String name) {
    return Files.exists(getNextFile(name));
  }

  private Path getNextFile(String name) {
    return member.getPath().resolve("next").resolve(name);
  }
}
