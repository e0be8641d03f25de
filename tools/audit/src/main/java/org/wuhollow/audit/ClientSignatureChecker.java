package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.CheckQueue;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Authorization;
import org.wuhollow.audit.format.Bundle;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Checks that a client signed, directly or through a session, every transaction that has an
 * outcome. Peers leave this to the endorsers, so only an audit can show that those endorsed an
 * unsigned proposal.
 */
final class ClientSignatureChecker implements AuditObserver {
  private static final long DELEGATION_LIFETIME_MS = 3_600_000;

  /** {@code delegation} is null for a direct signature, and for a position that holds none. */
  private record Check(
      ValidatedTransaction validated,
      Transaction transaction,
      List<ByteString> keys,
      Authorization.@Nullable InlineDelegation delegation) {}

  private final SignatureVerifier verifier;
  private final CheckQueue checks;
  private final Findings findings;

  private final AdminKeyHistory adminKeys = new AdminKeyHistory();
  private long lastHeight;

  private final DelegationHistory delegations;

  ClientSignatureChecker(
      SignatureVerifier verifier,
      DelegationHistory delegations,
      Executor executor,
      Findings findings) {
    this.delegations = delegations;
    this.verifier = verifier;
    this.checks = CheckQueue.createParallel(executor);
    this.findings = findings;
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onConfiguration(Configuration configuration) {
    adminKeys.applyConfiguration(configuration, lastHeight);
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    Transaction transaction = validated.transaction();
    if (transaction == null) {
      return;
    }
    Authorization.InlineDelegation delegation =
        switch (transaction.authorization()) {
          case Authorization.Direct _ -> null;
          case Authorization.RecordedDelegation(long position) ->
              delegations.findDelegation(position);
          case Authorization.InlineDelegation inline -> {
            if (validated.verdict().flag().getNumber() < ValidityFlag.DUPLICATE_VALUE) {
              delegations.addDelegation(validated.getPosition(), inline);
            }
            yield inline;
          }
        };
    if (validated.verdict().isOutcome()) {
      var check =
          new Check(
              validated,
              transaction,
              findKeys(transaction.proposal(), validated.identity()),
              delegation);
      checks.submitCheck(() -> checkAuthorization(check));
    }
  }

  @Override
  public void onBlockEnd(long height) {
    lastHeight = height;
  }

  @Override
  public void awaitChecks() {
    checks.awaitChecks();
  }

  @Override
  public void onFinish(long height) {
    checks.awaitChecks();
  }

  /** Writes the keys that later blocks depend on. */
  void saveCredentials(DataOutputStream output) throws IOException {
    adminKeys.saveTo(output);
  }

  void loadCredentials(DataInputStream input) throws IOException {
    adminKeys.loadFrom(input, lastHeight);
  }

  private List<ByteString> findKeys(Proposal proposal, @Nullable StateValue identity) {
    if (proposal.identity().equals("admin")) {
      return adminKeys.listKeys(proposal.organizationId(), lastHeight + 1);
    }
    try {
      ClientRecord client = identity == null ? null : ClientRecord.parseFrom(identity.value());
      return client == null || client.getIsRevoked() ? List.of() : List.of(client.getPublicKey());
    } catch (InvalidProtocolBufferException e) {
      return List.of();
    }
  }

  private void checkAuthorization(Check check) {
    String defect = findDefect(check);
    if (defect != null) {
      Proposal proposal = check.transaction.proposal();
      findings.addFailure(
          check.validated,
          "the signatures",
          "organization "
              + proposal.organizationId()
              + " endorsed it, but its identity "
              + proposal.identity()
              + " "
              + defect);
    }
  }

  private @Nullable String findDefect(Check check) {
    Transaction transaction = check.transaction;
    if (check.keys.isEmpty()) {
      return "is unknown or revoked";
    }
    if (transaction.authorization() instanceof Authorization.Direct(ByteString signature)) {
      return check.keys.stream()
              .anyMatch(
                  key ->
                      verifier.verify(
                          key, SignatureVerifier.TRANSACTION, transaction.id(), signature))
          ? null
          : "did not sign it";
    }
    if (transaction.proposal().identity().equals("admin")) {
      return "cannot delegate";
    }
    if (check.delegation == null) {
      return "has no delegation at the position that the entry names";
    }
    long remainingMs = check.delegation.expiryMs() - transaction.proposal().timestampMs();
    if (remainingMs < 0 || remainingMs > DELEGATION_LIFETIME_MS) {
      return "has a delegation that does not cover the timestamp";
    }
    Bundle.Session session = Objects.requireNonNull(transaction.session());
    ByteString delegation =
        encodeDelegation(transaction, session.key(), check.delegation.expiryMs());
    if (!verifier.verifyCached(
        check.keys.getFirst(),
        SignatureVerifier.DELEGATION,
        delegation,
        check.delegation.signature())) {
      return "did not sign the delegation";
    }
    return verifier.verifyCached(
            session.key(), SignatureVerifier.SESSION, session.idsDigest(), session.signature())
        ? null
        : "delegated to a session key that did not sign it";
  }

  private static ByteString encodeDelegation(
      Transaction transaction, ByteString sessionKey, long expiryMs) {
    return new FieldWriter()
        .writeUvarint(transaction.proposal().organizationId())
        .writeBytes(ByteString.copyFromUtf8(transaction.proposal().identity()))
        .writeUvarint(Objects.requireNonNull(transaction.result()).identityVersion())
        .writeRaw(sessionKey.toByteArray())
        .writeUvarint(expiryMs)
        .toByteString();
  }
}
