package org.wuhollow.client;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.protocol.Organization;
import org.wuhollow.transport.OrganizationDirectory;

/** A signer that its organization has enrolled under {@code name}, or the organization's admin. */
public final class ClientIdentity {
  public static final String ADMIN_NAME = Proposal.ADMIN_IDENTITY;

  private final String name;
  private final SigningKey signingKey;
  private final @Nullable AdminKeyFiles adminKeyFiles;

  /** Creates an identity that signs only with {@code signingKey}. */
  public ClientIdentity(String name, SigningKey signingKey) {
    this(name, signingKey, null);
  }

  private ClientIdentity(
      String name, SigningKey signingKey, @Nullable AdminKeyFiles adminKeyFiles) {
    if (!Proposal.isIdentityName(name)) {
      throw new IllegalArgumentException(
          "identity name \"" + name + "\" must have 1 to 64 characters of A-Z a-z 0-9 . _ @ -");
    }
    this.name = name;
    this.signingKey = signingKey;
    this.adminKeyFiles = adminKeyFiles;
  }

  /**
   * Reads {@code identities/<name>.key}, or the admin key if {@code name} is "admin". The admin
   * follows a rotation to another key in that directory.
   */
  public static ClientIdentity load(Path organizationDirectory, String name) throws IOException {
    return load(OrganizationDirectory.load(organizationDirectory), name);
  }

  /** Like {@link #load(Path, String)}. */
  public static ClientIdentity load(OrganizationDirectory directory, String name)
      throws IOException {
    SigningKey key = directory.loadIdentityKey(name);
    return new ClientIdentity(
        name, key, name.equals(ADMIN_NAME) ? new AdminKeyFiles(directory, key) : null);
  }

  public String name() {
    return name;
  }

  /** Returns the key with which the identity was created or loaded. */
  public SigningKey signingKey() {
    return signingKey;
  }

  /** Returns the key that signs under {@code configuration}. Only a loaded admin's key can vary. */
  public SigningKey selectSigningKey(NetworkConfiguration configuration, int organizationId) {
    if (adminKeyFiles == null) {
      return signingKey;
    }
    Organization organization = configuration.findOrganization(organizationId);
    return organization == null
        ? signingKey
        : adminKeyFiles.selectKey(organization.getAdminKeysList());
  }

  /** Returns whether a later configuration can select another key than {@code key}. */
  public boolean hasOtherKey(SigningKey key) {
    return adminKeyFiles != null
        && adminKeyFiles.readKeys().stream()
            .anyMatch(other -> !other.getVerifyingKey().equals(key.getVerifyingKey()));
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ClientIdentity identity
        && name.equals(identity.name)
        && signingKey.equals(identity.signingKey);
  }

  @Override
  public int hashCode() {
    return 31 * name.hashCode() + signingKey.hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
