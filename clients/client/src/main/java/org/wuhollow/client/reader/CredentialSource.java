package org.wuhollow.client.reader;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.transport.ReaderCredential;

/** The credential of a reader's identity. Thread-safe. */
final class CredentialSource {
  private final Hash networkId;
  private final String identityName;
  private final @Nullable Path organizationDirectory;
  private volatile ReaderCredential credential;

  /** {@code organizationDirectory} is null unless the identity's key came from it. */
  CredentialSource(Hash networkId, ClientIdentity identity, @Nullable Path organizationDirectory) {
    this.networkId = networkId;
    this.identityName = identity.name();
    this.organizationDirectory = organizationDirectory;
    this.credential = signCredential(identity);
  }

  ReaderCredential getCredential() {
    return credential;
  }

  boolean isSignedBy(ClientIdentity identity) {
    return identityName.equals(identity.name()) && credential.equals(signCredential(identity));
  }

  boolean canReloadKey() {
    return organizationDirectory != null;
  }

  /** Follows a rotation of the key in the organization's directory. */
  void reloadKey() {
    if (organizationDirectory != null) {
      try {
        credential = signCredential(ClientIdentity.load(organizationDirectory, identityName));
      } catch (IOException e) {
        LoggerFactory.getLogger(CredentialSource.class)
            .warn("Cannot read the key of {} again: {}", identityName, e.toString());
      }
    }
  }

  private ReaderCredential signCredential(ClientIdentity identity) {
    return ReaderCredential.sign(networkId, identityName, identity.signingKey());
  }
}
