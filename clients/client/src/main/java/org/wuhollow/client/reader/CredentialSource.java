package org.wuhollow.client.reader;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.transport.ReaderCredential;

/** The credential of a reader's identity. Thread-safe. */
final class CredentialSource {
  private record SignedCredential(SigningKey key, ReaderCredential credential) {}

  private final LedgerClient client;
  private final @Nullable Path organizationDirectory;
  private volatile ClientIdentity identity;
  private volatile @Nullable SignedCredential lastCredential;

  /** {@code organizationDirectory} is null unless {@code identity} is its admin. */
  CredentialSource(
      LedgerClient client, ClientIdentity identity, @Nullable Path organizationDirectory) {
    this.client = client;
    this.identity = identity;
    this.organizationDirectory = organizationDirectory;
  }

  ReaderCredential getCredential() {
    SigningKey key = selectKey(identity);
    SignedCredential signed = lastCredential;
    if (signed == null || !signed.key().equals(key)) {
      Hash networkId = client.getConfiguration().getNetworkId();
      signed = new SignedCredential(key, ReaderCredential.sign(networkId, identity.name(), key));
      lastCredential = signed;
    }
    return signed.credential();
  }

  ClientIdentity getIdentity() {
    return identity;
  }

  boolean isSignedBy(ClientIdentity other) {
    return identity.name().equals(other.name())
        && selectKey(identity).getVerifyingKey().equals(selectKey(other).getVerifyingKey());
  }

  boolean canReloadKey() {
    return organizationDirectory != null || hasOtherKey();
  }

  /** Returns whether a later configuration can change the credential. */
  boolean hasOtherKey() {
    return identity.hasOtherKey(selectKey(identity));
  }

  /** Follows a rotation of the key in the organization's directory. */
  void reloadKey() {
    if (organizationDirectory != null) {
      try {
        identity = ClientIdentity.load(organizationDirectory, ClientIdentity.ADMIN_NAME);
      } catch (IOException e) {
        LoggerFactory.getLogger(CredentialSource.class)
            .warn("Cannot read the key of {} again: {}", identity, e.toString());
      }
    }
  }

  private SigningKey selectKey(ClientIdentity signer) {
    return signer.selectSigningKey(client.getConfiguration(), client.getOrganizationId());
  }
}
