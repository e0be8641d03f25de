package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.ReaderCredential;

class AuthenticatorTest {
  private static final SigningKey CLERK_KEY = SigningKey.generate();
  private static final SigningKey OTHER_KEY = SigningKey.generate();

  private final FakeSnapshot snapshot = new FakeSnapshot();
  private final Authenticator authenticator =
      new Authenticator(InstantSource.fixed(Instant.EPOCH), null, new Budget(1 << 20));

  @BeforeEach
  void authenticateClerk() {
    putIdentity("clerk", CLERK_KEY, false, 1);
    assertThat(authenticateReader("clerk", signCredential(CLERK_KEY), 0).identityVersion()).isOne();
  }

  @Test
  void acceptsOnlyTheSignatureOfTheIdentitysKey() {
    assertThatThrownBy(() -> authenticateReader("clerk", signCredential(OTHER_KEY), 0))
        .hasMessageContaining("did not sign");
    assertThatThrownBy(() -> authenticateReader("clerk", ByteString.EMPTY, 0))
        .hasMessageContaining("did not sign");
    assertThat(authenticateReader("clerk", signCredential(CLERK_KEY), 0).identityVersion()).isOne();
  }

  @Test
  void refusesTheCredentialOfAnotherIdentityWithTheSameKey() {
    putIdentity("manager", CLERK_KEY, false, 1);
    assertThatThrownBy(() -> authenticateReader("manager", signCredential(CLERK_KEY), 0))
        .hasMessageContaining("did not sign");
  }

  @Test
  void refusesAVerifiedCredentialAfterRevocation() {
    putIdentity("clerk", CLERK_KEY, true, 2);
    assertThatThrownBy(() -> authenticateReader("clerk", signCredential(CLERK_KEY), 0))
        .hasMessageContaining("is revoked");
  }

  @Test
  void refusesAVerifiedCredentialAfterAKeyChange() {
    putIdentity("clerk", OTHER_KEY, false, 2);
    assertThatThrownBy(() -> authenticateReader("clerk", signCredential(CLERK_KEY), 0))
        .hasMessageContaining("did not sign");
    assertThat(authenticateReader("clerk", signCredential(OTHER_KEY), 0).identityVersion())
        .isEqualTo(2);
  }

  @Test
  void checksTheTimestampUnderAVerifiedCredential() {
    assertThatThrownBy(() -> authenticateReader("clerk", signCredential(CLERK_KEY), 301_000))
        .hasMessageContaining("synchronize the clocks");
  }

  private ByteString signCredential(SigningKey key) {
    return ReaderCredential.sign(snapshot.getConfiguration().getNetworkId(), "clerk", key)
        .signature();
  }

  private Credential authenticateReader(String identity, ByteString signature, long timestampMs) {
    var query = new Proposal(1, identity, 0, 0, List.of(), ByteString.EMPTY, timestampMs, 0);
    return authenticator.authenticateReader(snapshot, query, signature);
  }

  private void putIdentity(String name, SigningKey key, boolean isRevoked, long version) {
    snapshot.putValue(
        StateKeys.createIdentityKey(1, name),
        version,
        ClientRecord.newBuilder()
            .setPublicKey(key.getVerifyingKey().getBytes())
            .setIsRevoked(isRevoked)
            .build()
            .toByteString());
  }
}
