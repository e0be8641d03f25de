package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.Statement;

/** Statements that correct peers sign about what one member's own peer has endorsed. */
class ProofClaimsTest {
  private static final NetworkConfiguration GENESIS = TestConfigurations.GENESIS;
  private static final int INSTALLED_CONTRACT_ID = 200;
  private static final SignedConfigurationUpdate UPDATE =
      TestConfigurations.signUpdate(
          GENESIS,
          next ->
              next.addContracts(
                      ConfigurationDefaults.IDENTITY_CONTRACT.toBuilder()
                          .setId(201)
                          .setName("grain"))
                  .addContracts(
                      ConfigurationDefaults.IDENTITY_CONTRACT.toBuilder()
                          .setId(INSTALLED_CONTRACT_ID)
                          .setName("installed")
                          .setCodeHash(GENESIS.getHash().toByteString())));
  private static final SigningKey ADMIN_KEY = TestConfigurations.createKey(1_001);
  private static final SigningKey CLERK_KEY = TestConfigurations.createKey(3_001);
  private static final ClientRecord CLERK =
      ClientRecord.newBuilder()
          .setPublicKey(CLERK_KEY.getVerifyingKey().getBytes())
          .addRoles("bank")
          .addRoles("trader")
          .build();
  private static final ClientRecord REVOKED_CLERK = CLERK.toBuilder().setIsRevoked(true).build();
  private static final int ENROLL = 0;
  private static final int REVOKE = 1;
  private static final int GET_IDENTITY = 2;

  @Test
  void provesAnEnrollmentAndARevocation() {
    for (Statement.Builder statement :
        List.of(
            createStatement("admin", 0, ENROLL, "clerk", CLERK),
            createStatement("admin", 0, REVOKE, "clerk", REVOKED_CLERK))) {
      var claim = (VerifiedProof.ValidTransaction) verifyStatement(statement);
      assertThat(claim.isResultChecked()).isTrue();
      assertThat(claim.isSignatureChecked()).isTrue();
    }
  }

  @Test
  void refusesAnIdentityTransactionWithAnotherResult() {
    ClientRecord otherKey =
        CLERK.toBuilder().setPublicKey(ADMIN_KEY.getVerifyingKey().getBytes()).build();
    for (Statement.Builder statement :
        List.of(
            createStatement("admin", 0, ENROLL, "clerk", otherKey),
            createStatement("admin", 0, ENROLL, "clerk", CLERK.toBuilder().clearRoles().build()),
            createStatement("admin", 0, ENROLL, "clerk", REVOKED_CLERK),
            createStatement("admin", 0, REVOKE, "clerk", CLERK),
            createStatement("admin", 0, REVOKE, "other", REVOKED_CLERK),
            createStatement("admin", 0, GET_IDENTITY, "clerk", CLERK),
            createStatement("clerk", 0, ENROLL, "clerk", CLERK))) {
      assertThatThrownBy(() -> verifyStatement(statement))
          .hasMessageContaining("result is not that of");
    }
  }

  @Test
  void refusesTheSignatureOfARevokedIdentity() {
    Statement.Builder statement = createStatement("clerk", INSTALLED_CONTRACT_ID, 0, "a", CLERK);
    statement
        .getTransactionBuilder()
        .getChainBuilder()
        .setIdentityRecord(REVOKED_CLERK.toByteString());

    assertThatThrownBy(() -> verifyStatement(statement)).hasMessageContaining("revoked");
  }

  @Test
  void claimsOnlyTheEndorsementOfAnInstalledContractsResult() {
    var claim =
        (VerifiedProof.ValidTransaction)
            verifyStatement(createStatement("clerk", INSTALLED_CONTRACT_ID, 0, "a", CLERK));

    assertThat(claim.isResultChecked()).isFalse();
    assertThat(claim.endorsers()).containsExactly(GENESIS.getOrganizationName(1));
  }

  @Test
  void claimsNoSignatureThatTheStatementLacks() {
    Statement.Builder statement = createStatement("admin", 0, ENROLL, "clerk", CLERK);
    statement.clearHeightConfigurationNumber().getTransactionBuilder().clearChain();

    assertThat(((VerifiedProof.ValidTransaction) verifyStatement(statement)).isSignatureChecked())
        .isFalse();
  }

  @Test
  void earlierReleasesMemoIsNotGivenAsTheWarehouses() {
    String json = "{\"memo\":\"a\",\"note\":\",\\\"memo\\\":\"}";
    Statement.Builder statement = createEmptyStatement();
    statement
        .getReportBuilder()
        .setValue(ByteString.copyFromUtf8(json))
        .getCallBuilder()
        .setContract("grain")
        .setReport("receipt");

    assertThat(((VerifiedProof.ReportAnswer) verifyStatement(statement)).json()).isEqualTo(json);
    statement.clearHeightConfigurationNumber();
    assertThat(((VerifiedProof.ReportAnswer) verifyStatement(statement)).json())
        .isEqualTo(json.replaceFirst("memo", "legacy_memo"));
  }

  /**
   * The call's first argument is "clerk", and its result writes the identity {@code writtenName}.
   */
  private static Statement.Builder createStatement(
      String identity, int contractId, int functionId, String writtenName, ClientRecord written) {
    List<Optional<ByteString>> arguments =
        Stream.of(
                "clerk",
                HexFormat.of().formatHex(CLERK.getPublicKey().toByteArray()),
                "trader, bank,")
            .map(text -> Optional.of(ByteString.copyFromUtf8(text)))
            .toList();
    ByteString proposal =
        new Proposal(1, identity, contractId, functionId, arguments, ByteString.EMPTY, 1, 9)
            .encode();
    var write =
        new KeyEntry(
            StateKeys.create(contractId, "client/1/" + writtenName),
            0,
            new Change.Write(written.toByteString(), null));
    var result =
        new TransactionResult(
            1, 0, OrganizationSet.of(1), List.of(write), List.of(), List.of(), ByteString.EMPTY);
    ByteString salt = ByteString.copyFrom(new byte[Proposal.SALT_BYTES]);
    Hash id =
        Proposal.computeTransactionId(
            GENESIS.getNetworkId(), Proposal.computeNonce(salt), proposal);
    ByteString signature =
        (identity.equals("admin") ? ADMIN_KEY : CLERK_KEY)
            .sign(SignatureDomain.PROPOSAL, GENESIS.getNetworkId(), id);
    Statement.Builder statement = createEmptyStatement();
    statement
        .getTransactionBuilder()
        .setSalt(salt)
        .setProposal(proposal)
        .setResult(result.encode())
        .getChainBuilder()
        .setIdentityRecord(CLERK.toByteString())
        .setAuthorization(new Authorization.Direct(signature).encode());
    return statement;
  }

  private static Statement.Builder createEmptyStatement() {
    return Statement.newBuilder()
        .setConfigurationHash(GENESIS.applyUpdate(UPDATE).getHash().toByteString())
        .setHeightConfigurationNumber(1)
        .setBlockHash(GENESIS.getHash().toByteString());
  }

  private static VerifiedProof.Claim verifyStatement(Statement.Builder statement) {
    byte[] file =
        ProofVerifierTest.signStatement(
            UPDATE, statement.build().toByteString(), SignatureDomain.ATTESTATION, 12, 21, 31);
    return ProofVerifier.verifyProof(file, GENESIS.getNetworkId()).claim();
  }
}
