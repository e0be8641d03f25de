package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Authorization;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.state.StateValue;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ClientRecord;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;

/**
 * Checks that a client signed every valid transaction. Peers leave this to the endorsers of the
 * creator's organization, so only an audit can show that those endorsed an unsigned proposal.
 */
final class ClientSignatureChecker implements AuditObserver {

  private record Check(
      ValidatedTransaction validated, Transaction transaction, List<ByteString> keys) {}

  private final SignatureVerifier verifier;
  private final CheckQueue checks;
  private final Findings findings;

  /** Includes replaced keys, since a transaction can be ordered after its admin key's rotation. */
  private final Map<Integer, List<ByteString>> adminKeysByOrganization = new HashMap<>();

  ClientSignatureChecker(SignatureVerifier verifier, Executor executor, Findings findings) {
    this.verifier = verifier;
    this.checks = CheckQueue.createParallel(executor);
    this.findings = findings;
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onConfiguration(Configuration configuration) {
    for (Organization organization : configuration.getOrganizationsList()) {
      adminKeysByOrganization.merge(
          organization.getId(),
          organization.getAdminKeysList(),
          (earlier, current) ->
              Stream.concat(current.stream(), earlier.stream()).distinct().toList());
    }
  }

  @Override
  public void onTransaction(ValidatedTransaction validated) {
    Transaction transaction = validated.transaction();
    if (transaction != null && validated.verdict().isValid()) {
      var check =
          new Check(validated, transaction, findKeys(transaction.proposal(), validated.identity()));
      checks.submitCheck(() -> verifySignature(check));
    }
  }

  @Override
  public void onFinish(long height) {
    checks.awaitChecks();
  }

  private List<ByteString> findKeys(Proposal proposal, @Nullable StateValue identity) {
    if (proposal.identity().equals("admin")) {
      return adminKeysByOrganization.getOrDefault(proposal.organizationId(), List.of());
    }
    try {
      ClientRecord client = identity == null ? null : ClientRecord.parseFrom(identity.value());
      return client == null || client.getIsRevoked() ? List.of() : List.of(client.getPublicKey());
    } catch (InvalidProtocolBufferException e) {
      return List.of();
    }
  }

  private void verifySignature(Check check) {
    Transaction transaction = check.transaction;
    if (!(transaction.authorization() instanceof Authorization.Direct(ByteString signature))
        || check.keys.stream()
            .noneMatch(
                key ->
                    verifier.verify(
                        key, SignatureVerifier.TRANSACTION, transaction.id(), signature))) {
      findings.addFailure(
          check.validated,
          String.format(
              Locale.ROOT,
              "organization %d endorsed it, but its identity %s %s",
              transaction.proposal().organizationId(),
              transaction.proposal().identity(),
              check.keys.isEmpty() ? "is unknown or revoked" : "did not sign it"));
    }
  }
}
