package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Statement;

class AuthorizationVerifierTest {
  private static final Hash NETWORK_ID = new Hash(1, 2, 3, 4);
  private static final SigningKey IDENTITY_KEY = SigningKey.generate();
  private static final SigningKey SESSION_KEY = SigningKey.generate();
  private static final long IDENTITY_VERSION = 7;
  private static final long TIMESTAMP_MS = 5_000;
  private static final ByteString SALT = ByteString.copyFrom(new byte[Proposal.SALT_BYTES]);
  private static final ByteString PROPOSAL =
      new Proposal(1, "clerk", 1, 0, List.of(), ByteString.EMPTY, TIMESTAMP_MS, 1).encode();
  private static final Hash ID =
      Proposal.computeTransactionId(NETWORK_ID, Proposal.computeNonce(SALT), PROPOSAL);

  @Test
  void acceptsOnlyAnUnbrokenChain() throws IOException {
    verifyChain(IDENTITY_KEY, IDENTITY_VERSION, TIMESTAMP_MS, ID);

    assertThatThrownBy(() -> verifyChain(SESSION_KEY, IDENTITY_VERSION, TIMESTAMP_MS, ID))
        .hasMessageContaining("DELEGATION signature");
    assertThatThrownBy(() -> verifyChain(IDENTITY_KEY, IDENTITY_VERSION - 1, TIMESTAMP_MS, ID))
        .hasMessageContaining("DELEGATION signature");
    assertThatThrownBy(() -> verifyChain(IDENTITY_KEY, IDENTITY_VERSION, TIMESTAMP_MS - 1, ID))
        .hasMessageContaining("not valid at");
    assertThatThrownBy(() -> verifyChain(IDENTITY_KEY, IDENTITY_VERSION, TIMESTAMP_MS, NETWORK_ID))
        .hasMessageContaining("SESSION signature");
  }

  private static void verifyChain(SigningKey delegator, long version, long expiryMs, Hash signedId)
      throws IOException {
    var delegation =
        new Delegation(1, "clerk", version, SESSION_KEY.getVerifyingKey().getBytes(), expiryMs);
    ByteString signature =
        delegator.sign(SignatureDomain.DELEGATION, NETWORK_ID, delegation.encode());
    var result =
        new TransactionResult(
            1,
            IDENTITY_VERSION,
            OrganizationSet.of(1),
            List.of(),
            List.of(),
            List.of(),
            ByteString.EMPTY);
    var transaction =
        Statement.ValidTransaction.newBuilder()
            .setSalt(SALT)
            .setProposal(PROPOSAL)
            .setResult(result.encode());
    transaction
        .getChainBuilder()
        .setIdentityRecord(
            ClientRecord.newBuilder()
                .setPublicKey(IDENTITY_KEY.getVerifyingKey().getBytes())
                .build()
                .toByteString())
        .setAuthorization(new Authorization.InlineDelegation(expiryMs, signature).encode())
        .setSession(SessionSignature.sign(SESSION_KEY, NETWORK_ID, List.of(signedId)).encode());
    new AuthorizationVerifier(NETWORK_ID, transaction.build(), List.of()).verifyChain();
  }
}
