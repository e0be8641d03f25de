package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Delegation;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.ValidityFlag;

/** Validators accept whatever the endorsers signed, so only the audit finds a bad delegation. */
class DelegationAuditTest {
  private static final long IDENTITY_VERSION = Versions.of(1, 0);
  private static final long EXPIRY_MS = Delegation.LIFETIME_MS;
  private static final Authorization RECORDED =
      new Authorization.RecordedDelegation(Versions.of(2, 0));
  private static final SigningKey CLERK_KEY = TestChain.getKey(300);

  private final TestChain chain = new TestChain();
  @TempDir Path peer;
  @TempDir Path checkpoint;
  private TestLedger ledger;
  private int transactionCount;

  /** Block 2 holds clerk's delegation, and an audit's checkpoint follows it. */
  @BeforeEach
  void recordDelegation() throws Exception {
    Files.write(peer.resolve("genesis.bin"), chain.getGenesisBytes().toByteArray());
    ledger = TestLedger.openOnDisk(chain, peer.resolve("data"));
    ledger.commit(
        new TestTransaction(-1, 10)
            .setEnrollment("clerk", CLERK_KEY)
            .setEnrollment("twin", CLERK_KEY));
    assertThat(commitAndAudit(createDelegated(signDelegation(CLERK_KEY, EXPIRY_MS))))
        .endsWith("Audit passed.");
  }

  @AfterEach
  void closeLedger() throws IOException {
    ledger.close();
  }

  private Authorization signDelegation(SigningKey key, long expiryMs) {
    var delegation =
        new Delegation(
            1,
            "clerk",
            IDENTITY_VERSION,
            chain.getSessionKey().getVerifyingKey().getBytes(),
            expiryMs);
    return new Authorization.InlineDelegation(
        expiryMs,
        key.sign(
            SignatureDomain.DELEGATION, chain.getGenesis().getNetworkId(), delegation.encode()));
  }

  private TestTransaction createDelegated(Authorization authorization) {
    return new TestTransaction(transactionCount++, chain.getHeight() + 8)
        .setIdentity("clerk")
        .setIdentityVersion(IDENTITY_VERSION)
        .setDelegation(authorization);
  }

  private String commitAndAudit(TestTransaction transaction) throws Exception {
    assertThat(ledger.commit(transaction)).containsAnyOf(ValidityFlag.VALID, ValidityFlag.REJECTED);
    return Auditor.audit(AuditOptions.of(peer).withCheckpointDirectory(checkpoint)).formatText();
  }

  @Test
  void recordedDelegationPasses() throws Exception {
    assertThat(commitAndAudit(createDelegated(RECORDED))).endsWith("Audit passed.");
  }

  @Test
  void recordedDelegationPassesAfterTimeStepsBack() throws Exception {
    long laterMs = 4 * Delegation.LIFETIME_MS;
    chain.setClockOffsetMs(laterMs);
    assertThat(ledger.commit(new TestTransaction(-3, 10).setTimestampMs(laterMs)))
        .containsExactly(ValidityFlag.VALID);
    chain.appendEmptyBlocks(1_030);
    ledger.catchUp();
    assertThat(Auditor.audit(AuditOptions.of(peer).withCheckpointDirectory(checkpoint)).failures())
        .isEmpty();
    chain.setClockOffsetMs(1_000);

    assertThat(commitAndAudit(createDelegated(RECORDED))).endsWith("Audit passed.");
    assertThat(Auditor.audit(AuditOptions.of(peer)).failures()).isEmpty();
  }

  @Test
  void delegationSignedByAnotherKeyFails() throws Exception {
    assertThat(commitAndAudit(createDelegated(signDelegation(TestChain.getKey(301), EXPIRY_MS))))
        .contains("did not sign the delegation");
  }

  @Test
  void delegationOfAnotherIdentityFails() throws Exception {
    assertThat(commitAndAudit(createDelegated(RECORDED).setIdentity("twin")))
        .contains("did not sign the delegation");
  }

  @Test
  void delegationToAnotherSessionKeyFails() throws Exception {
    chain.setSessionKey(TestChain.getKey(302));
    assertThat(commitAndAudit(createDelegated(RECORDED))).contains("did not sign the delegation");
  }

  @Test
  void delegationEndsWithAChangeOfTheIdentity() throws Exception {
    ledger.commit(new TestTransaction(-2, 10).setEnrollment("clerk", CLERK_KEY));
    assertThat(commitAndAudit(createDelegated(RECORDED).setIdentityVersion(Versions.of(3, 0))))
        .contains("did not sign the delegation");
  }

  @ParameterizedTest
  @ValueSource(longs = {999, 1_001 + Delegation.LIFETIME_MS})
  void timestampOutsideTheDelegationFails(long expiryMs) throws Exception {
    assertThat(
            commitAndAudit(
                createDelegated(signDelegation(CLERK_KEY, expiryMs)).setTimestampMs(1_000)))
        .contains("does not cover the timestamp");
  }

  @Test
  void positionWithoutADelegationFails() throws Exception {
    assertThat(
            commitAndAudit(
                createDelegated(new Authorization.RecordedDelegation(Versions.of(1, 0)))))
        .contains("has no delegation at the position");
  }

  @Test
  void sessionOfARunIsCheckedToo() throws Exception {
    chain.setUsesSessionRuns(true);
    assertThat(commitAndAudit(createDelegated(RECORDED))).endsWith("Audit passed.");
    chain.forgeSessions();
    assertThat(commitAndAudit(createDelegated(RECORDED)))
        .contains("session key that did not sign it");
  }

  @Test
  void adminCannotDelegate() throws Exception {
    assertThat(commitAndAudit(createDelegated(RECORDED).setIdentity("admin").setIdentityVersion(0)))
        .contains("cannot delegate");
  }

  @Test
  void forgedSessionSignatureFailsAlsoForTheRecordOfARejection() throws Exception {
    chain.forgeSessions();
    assertThat(
            commitAndAudit(
                createDelegated(RECORDED).setReference("r").setKind(ResultKind.REJECTION)))
        .contains("session key that did not sign it");
  }
}
