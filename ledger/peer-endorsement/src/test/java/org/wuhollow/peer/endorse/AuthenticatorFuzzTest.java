package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.SessionSignature;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.ReaderCredential;

/** Mutates each part of the evidence for a request. Only the original may be accepted. */
class AuthenticatorFuzzTest {
  private static final SigningKey CLERK_KEY = TestChain.getKey(1);
  private static final SigningKey SESSION_KEY = TestChain.getKey(2);
  private static final Proposal PROPOSAL =
      new Proposal(1, "clerk", 0, 0, List.of(), ByteString.EMPTY, 0, 0);
  private static final Hash ID = new Hash(1, 2, 3, 4);
  private static final long EXPIRY_MS = 1_000;
  private static final ByteString RECORD =
      ClientRecord.newBuilder()
          .setPublicKey(CLERK_KEY.getVerifyingKey().getBytes())
          .addRoles("trader")
          .build()
          .toByteString();

  private final ByteMutator mutator = new ByteMutator(new Random(1));
  private final FakeSnapshot snapshot = new FakeSnapshot();
  private final Hash networkId = snapshot.getConfiguration().getNetworkId();
  private final Authenticator authenticator =
      new Authenticator(
          InstantSource.fixed(Instant.EPOCH),
          new BlockSource(() -> 1, _ -> StoredBlock.getDefaultInstance()),
          new Budget(1 << 20));
  private final ByteString readerSignature =
      ReaderCredential.sign(networkId, "clerk", CLERK_KEY).signature();
  private long identityVersion;

  @BeforeEach
  void enrollClerk() {
    putRecord(RECORD);
  }

  @Test
  void mutatedSessionSignatureIsRefused() throws Exception {
    assertAcceptsOnly(signSession(), this::verifySession);
  }

  @Test
  void mutatedDelegationIsRefused() throws Exception {
    var delegation =
        new Delegation(
            1, "clerk", identityVersion, SESSION_KEY.getVerifyingKey().getBytes(), EXPIRY_MS);
    ByteString signature =
        CLERK_KEY.sign(SignatureDomain.DELEGATION, networkId, delegation.encode());
    Authenticator.VerifiedSession session = verifySession(signSession());

    assertAcceptsOnly(
        new Authorization.InlineDelegation(EXPIRY_MS, signature).encode(),
        bytes ->
            authenticator.authenticateDelegation(
                snapshot, PROPOSAL, Authorization.decode(bytes), session));
  }

  @Test
  void mutatedReaderCredentialIsRefused() throws Exception {
    assertAcceptsOnly(
        readerSignature, bytes -> authenticator.authenticateReader(snapshot, PROPOSAL, bytes));
  }

  @Test
  void mutatedIdentityRecordIsReadOrRefused() {
    int refusalCount =
        mutator.countRefusals(
            RECORD,
            1_000,
            mutated -> {
              putRecord(mutated);
              authenticator.authenticateReader(snapshot, PROPOSAL, readerSignature);
              assertThat(ClientRecord.parseFrom(mutated).getPublicKey())
                  .isEqualTo(CLERK_KEY.getVerifyingKey().getBytes());
            },
            RequestFailure.class);

    assertThat(refusalCount).isPositive();
  }

  /** The valid input comes first, so that the mutations meet the authenticator's caches. */
  private void assertAcceptsOnly(ByteString valid, ByteMutator.Target target) throws Exception {
    target.acceptBytes(valid);
    int refusalCount =
        mutator.countRefusals(
            valid,
            1_000,
            mutated -> {
              target.acceptBytes(mutated);
              assertThat(mutated).isEqualTo(valid);
            },
            RequestFailure.class,
            MalformedDataException.class);
    assertThat(refusalCount).isPositive();
  }

  /** The session also signs an ID that the request omits. */
  private ByteString signSession() {
    List<Hash> ids = List.of(networkId, ID);
    return SessionSignature.sign(SESSION_KEY, networkId, ids).retainIds(ids, ID::equals).encode();
  }

  private Authenticator.VerifiedSession verifySession(ByteString encoded) {
    return authenticator.verifySession(networkId, 1, encoded, List.of(ID));
  }

  private void putRecord(ByteString record) {
    snapshot.putValue(StateKeys.createIdentityKey(1, "clerk"), ++identityVersion, record);
  }
}
