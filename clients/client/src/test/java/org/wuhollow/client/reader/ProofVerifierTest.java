package org.wuhollow.client.reader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Supplier;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.TestConfigurations;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.Statement;
import org.wuhollow.protocol.Suspension;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.ExpectedFailure;

/** The network has 6 organizations, so a proof needs 3. */
class ProofVerifierTest {
  private static final NetworkConfiguration GENESIS = TestConfigurations.GENESIS;
  private static final SignedConfigurationUpdate PEER_REMOVAL =
      TestConfigurations.signUpdate(GENESIS, next -> next.removePeers(0));
  private static final NetworkConfiguration UPDATED = GENESIS.applyUpdate(PEER_REMOVAL);

  @Test
  void acceptsMoreThanAThirdOfTheOrganizations() {
    VerifiedProof proof = verify(createProof(UPDATED, SignatureDomain.ATTESTATION, 12, 21, 61));
    assertThat(proof.signers()).hasSize(3);
    assertThat(proof.configurationNumber()).isEqualTo(1);
    assertThat(proof.claim()).isEqualTo(new VerifiedProof.ReportAnswer("", "", Map.of(), "{}"));
  }

  /** The file omits the update that has removed peer 11, as one from before that update does. */
  @Test
  @ExpectedFailure("an offline verifier cannot know that a signer's key has been removed")
  void refusesAStatementThatARemovedPeerSignedUnderItsLastConfiguration() {
    ProofFile signed =
        ProofFile.decode(createProof(GENESIS, SignatureDomain.ATTESTATION, 11, 21, 61));
    byte[] withoutUpdates =
        new ProofFile(signed.genesis(), List.of(), signed.statement(), signed.signatures())
            .encode();

    assertThatThrownBy(() -> verify(withoutUpdates)).isInstanceOf(LedgerException.class);
  }

  @Test
  void refusesAnEarlierReleasesAnswerThatDependedOnTheCaller() throws IOException {
    Statement.Builder statement = Statement.parseFrom(createStatement(UPDATED)).toBuilder();
    ReportCall.Builder call =
        statement.getReportBuilder().getCallBuilder().setContract("grain").setReport("loans");
    Supplier<byte[]> signProof =
        () ->
            signStatement(
                PEER_REMOVAL,
                statement.build().toByteString(),
                SignatureDomain.ATTESTATION,
                12,
                21,
                31);
    assertRefused(signProof.get(), "without the argument party");

    call.addArgumentsBuilder().setName("party").setValue("1");
    assertThat(verify(signProof.get()).signers()).hasSize(3);
  }

  @Test
  void refusesInsufficientSigners() {
    assertRefused(createProof(UPDATED, SignatureDomain.ATTESTATION, 12, 21), "needs 3");
    assertRefused(createProof(UPDATED, SignatureDomain.ATTESTATION, 12, 21, 22), "two signatures");
    assertRefused(
        createProof(UPDATED, SignatureDomain.ATTESTATION, 11, 21, 31), "node 11 is not a peer");
    assertRefused(
        createProof(UPDATED, SignatureDomain.ATTESTATION, 101, 102, 103), "node 101 is not a peer");
    assertRefused(createProof(UPDATED, SignatureDomain.ENDORSEMENT_ROOT, 12, 21, 31), "is wrong");
    assertRefused(
        createProof(GENESIS, SignatureDomain.ATTESTATION, 12, 21, 31), "not of configuration 1");
  }

  @Test
  void countsNoSuspendedMember() {
    SignedConfigurationUpdate suspension =
        TestConfigurations.signUpdate(
            GENESIS, next -> next.addSuspensions(Suspension.newBuilder().setOrganizationId(6)));
    ByteString statement = createStatement(GENESIS.applyUpdate(suspension));

    assertRefused(
        signStatement(suspension, statement, SignatureDomain.ATTESTATION, 21, 61), "needs 2");
    assertThat(
            verify(signStatement(suspension, statement, SignatureDomain.ATTESTATION, 21, 31))
                .signers())
        .hasSize(2);
  }

  @Test
  void refusesEveryChangedByteAndTruncation() {
    byte[] bytes = createProof(UPDATED, SignatureDomain.ATTESTATION, 12, 21, 31);
    for (int offset = 0; offset < bytes.length; offset++) {
      byte[] changed = bytes.clone();
      changed[offset] ^= 1;
      assertRefused(changed, "");
      assertRefused(Arrays.copyOf(bytes, offset), "");
    }
  }

  @Test
  void refusesChangedContentWithRightChecksum() {
    byte[] bytes = createProof(UPDATED, SignatureDomain.ATTESTATION, 12, 21, 31);
    int checksumOffset = bytes.length - Integer.BYTES;
    for (int offset = 0; offset < checksumOffset; offset += 7) {
      byte[] changed = bytes.clone();
      changed[offset] ^= 1;
      assertRefused(appendChecksum(ByteString.copyFrom(changed, 0, checksumOffset)), "");
    }
  }

  @Test
  void mutatedProofWithRightChecksumIsRefusedOrProvesTheSame() {
    byte[] bytes = createProof(UPDATED, SignatureDomain.ATTESTATION, 12, 21, 31);
    VerifiedProof expected = verify(bytes);

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                ByteString.copyFrom(bytes, 0, bytes.length - Integer.BYTES),
                300,
                mutated -> assertThat(verify(appendChecksum(mutated))).isEqualTo(expected),
                LedgerException.class);

    assertThat(refusalCount).isPositive();
  }

  @Test
  void mutatedStatementWithRightSignaturesIsRefusedOrDecoded() {
    ByteString text = ByteString.copyFromUtf8("text");
    var proposal =
        new Proposal(1, "user", 1, 0, List.of(Optional.of(text), Optional.empty()), text, 1, 9);
    var write = new KeyEntry(StateKeys.create(1, "client/1/a"), 0, new Change.Write(text, null));
    var result =
        new TransactionResult(
            1,
            0,
            OrganizationSet.of(1),
            List.of(write),
            List.of(),
            List.of(new Event(text, text)),
            text);
    Statement statement =
        Statement.newBuilder()
            .setConfigurationHash(UPDATED.getHash().toByteString())
            .setBlockHash(GENESIS.getHash().toByteString())
            .setTransaction(
                Statement.ValidTransaction.newBuilder()
                    .setSalt(ByteString.copyFrom(new byte[Proposal.SALT_BYTES]))
                    .setProposal(proposal.encode())
                    .setResult(result.encode()))
            .build();

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                statement.toByteString(),
                300,
                mutated ->
                    assertThat(
                            verify(
                                    signStatement(
                                        PEER_REMOVAL,
                                        mutated,
                                        SignatureDomain.ATTESTATION,
                                        12,
                                        21,
                                        31))
                                .signers())
                        .hasSize(3),
                LedgerException.class);

    assertThat(refusalCount).isStrictlyBetween(0, ByteMutator.scaleIterationCount(300));
  }

  private static byte[] appendChecksum(ByteString content) {
    CRC32C checksum = new CRC32C();
    checksum.update(content.toByteArray());
    return ByteBuffer.allocate(content.size() + Integer.BYTES)
        .put(content.toByteArray())
        .putInt((int) checksum.getValue())
        .array();
  }

  private static byte[] createProof(
      NetworkConfiguration namedConfiguration, SignatureDomain domain, int... nodeIds) {
    return signStatement(PEER_REMOVAL, createStatement(namedConfiguration), domain, nodeIds);
  }

  private static ByteString createStatement(NetworkConfiguration namedConfiguration) {
    return Statement.newBuilder()
        .setConfigurationHash(namedConfiguration.getHash().toByteString())
        .setBlockHash(GENESIS.getHash().toByteString())
        .setReport(Statement.ReportAnswer.newBuilder().setValue(ByteString.copyFromUtf8("{}")))
        .build()
        .toByteString();
  }

  static byte[] signStatement(
      SignedConfigurationUpdate update,
      ByteString statement,
      SignatureDomain domain,
      int... nodeIds) {
    List<NodeSignature> signatures =
        Arrays.stream(nodeIds)
            .mapToObj(
                id ->
                    NodeSignature.newBuilder()
                        .setNodeId(id)
                        .setSignature(
                            TestConfigurations.createKey(id)
                                .sign(domain, GENESIS.getNetworkId(), statement))
                        .build())
            .toList();
    return new ProofFile(
            GENESIS.getGenesis().toByteString(),
            List.of(update.toByteString()),
            statement,
            signatures)
        .encode();
  }

  private static VerifiedProof verify(byte[] bytes) {
    return ProofVerifier.verifyProof(bytes, GENESIS.getNetworkId());
  }

  private static void assertRefused(byte[] bytes, String expectedCause) {
    assertThatThrownBy(() -> verify(bytes))
        .isInstanceOf(LedgerException.class)
        .hasMessageContaining("the proof is invalid")
        .hasMessageContaining(expectedCause);
  }
}
