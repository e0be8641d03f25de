package org.wuhollow.client;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.transport.OrganizationDirectory;

/** A signer that its organization has enrolled under {@code name}, or the organization's admin. */
public record ClientIdentity(String name, SigningKey signingKey) {
  public static final String ADMIN_NAME = Proposal.ADMIN_IDENTITY;

  public ClientIdentity {
    if (!Proposal.isIdentityName(name)) {
      throw new IllegalArgumentException(
          "identity name \"" + name + "\" must have 1 to 64 characters of A-Z a-z 0-9 . _ @ -");
    }
  }

  /** Reads {@code identities/<name>.key}, or the admin key if {@code name} is "admin". */
  public static ClientIdentity load(Path organizationDirectory, String name) throws IOException {
    return new ClientIdentity(
        name, OrganizationDirectory.load(organizationDirectory).loadIdentityKey(name));
  }

  @Override
  public String toString() {
    return name;
  }
}
