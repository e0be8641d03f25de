package org.wuhollow.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.Findings;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Compares the outcomes and statuses that clients got with the verdicts of the ledger. Before the
 * replay, several threads may add events, each for its own operations.
 */
final class OperationChecker {
  /** The types of the records that the benchmark's form of each function changes, in key order. */
  private static final Map<String, List<String>> CHANGED_TYPES =
      Map.of(
          "transfer_receipt", List.of("receipt"),
          "offer_trade", List.of("receipt"),
          "settle_trade", List.of("account", "account", "receipt"),
          "split_receipt", List.of("receipt", "receipt", "receipt"),
          "pledge_receipt", List.of("receipt"),
          "release_pledge", List.of("receipt"),
          "issue_receipt", List.of("balance", "lot", "receipt"),
          "redeem_receipt", List.of("balance", "receipt"),
          "adjust_stock", List.of("balance"));

  /** A stage 2 flag and its position. */
  private record Decision(ValidityFlag flag, long height, int index) {
    static final Decision EXPIRED = new Decision(ValidityFlag.VALIDITY_FLAG_UNSPECIFIED, 0, 0);

    @Override
    public String toString() {
      return equals(EXPIRED) ? "EXPIRED" : flag + " at block " + height + ", index " + index;
    }
  }

  /** One business action. */
  static final class Operation {
    private final CallName name;
    private final ByteString callDigest;
    private Kind outcome = Kind.UNRESOLVED;
    private ByteString lastTransactionId = ByteString.EMPTY;
    private @Nullable Decision application;

    Operation(CallName name, ByteString callDigest) {
      this.name = name;
      this.callDigest = callDigest;
    }
  }

  /** One transaction of an operation: what its client was told, and what the ledger holds. */
  private static final class Attempt {
    final Operation operation;
    @Nullable Decision reported;
    @Nullable Decision recorded;

    Attempt(Operation operation) {
      this.operation = operation;
    }
  }

  private final Map<ByteString, Attempt> attempts = new ConcurrentHashMap<>();
  private final Findings findings;

  OperationChecker(Findings findings) {
    this.findings = findings;
  }

  void addSubmission(Operation operation, ByteString transactionId) {
    checkLastAttemptFailed(operation, "got another transaction");
    operation.lastTransactionId = transactionId;
    Attempt other = attempts.putIfAbsent(transactionId, new Attempt(operation));
    if (other != null && !other.operation.equals(operation)) {
      addFailure(operation, null, "its transaction is also that of " + other.operation.name);
    }
  }

  void addStatus(Operation operation, TransactionStatus status) {
    if (status.getState() == State.DECIDED) {
      var decision = new Decision(status.getFlag(), status.getHeight(), status.getIndex());
      addReport(operation, status.getTransactionId(), decision);
    } else if (status.getState() == State.EXPIRED) {
      addReport(operation, status.getTransactionId(), Decision.EXPIRED);
    }
  }

  void addResult(Operation operation, HistoryEvent.Result result) {
    operation.outcome = result.getKind();
    if (result.getKind() == Kind.COMMITTED) {
      var decision = new Decision(ValidityFlag.VALID, result.getHeight(), result.getIndex());
      addReport(operation, result.getTransactionId(), decision);
    } else if (result.getKind() == Kind.REJECTED || result.getKind() == Kind.FAILED) {
      checkLastAttemptFailed(operation, "reported as " + result.getKind());
    }
  }

  /** A transaction that can still commit is a fault even in a run in which it never does. */
  private void checkLastAttemptFailed(Operation operation, String action) {
    Attempt last = attempts.get(operation.lastTransactionId);
    if (last != null && (last.reported == null || last.reported.flag == ValidityFlag.VALID)) {
      addFailure(operation, null, action + " before its last transaction had failed finally");
    }
  }

  private void addReport(Operation operation, ByteString transactionId, Decision decision) {
    Attempt attempt =
        attempts.get(transactionId.isEmpty() ? operation.lastTransactionId : transactionId);
    if (attempt == null || !attempt.operation.equals(operation)) {
      addFailure(
          operation,
          null,
          "reported as " + decision + ", for a transaction that it never submitted");
    } else if (attempt.reported == null) {
      attempt.reported = decision;
    } else if (!attempt.reported.equals(decision)) {
      addFailure(operation, null, "reported as " + attempt.reported + ", and later as " + decision);
    }
  }

  void checkTransaction(ValidatedTransaction validated) {
    Transaction transaction = validated.transaction();
    ValidityFlag flag = validated.verdict().flag();
    Attempt attempt = transaction == null ? null : attempts.get(transaction.id());
    // A duplicate and a copy that fails stage 1 leave the ID's verdict as it was.
    if (transaction == null
        || attempt == null
        || flag.getNumber() >= ValidityFlag.DUPLICATE_VALUE) {
      return;
    }
    var decision = new Decision(flag, validated.height(), validated.index());
    if (attempt.recorded == null) {
      attempt.recorded = decision;
    }
    if (flag == ValidityFlag.VALID) {
      checkApplication(attempt.operation, decision);
      checkContent(attempt.operation, transaction.proposal(), validated);
    }
  }

  private void checkApplication(Operation operation, Decision decision) {
    if (operation.outcome == Kind.REJECTED || operation.outcome == Kind.FAILED) {
      addFailure(operation, decision.height, "reported as " + operation.outcome + ", but applied");
    }
    if (operation.application != null) {
      addFailure(
          operation, decision.height, "applied twice; it was already " + operation.application);
    }
    operation.application = decision;
  }

  private void checkContent(
      Operation operation, Proposal proposal, ValidatedTransaction validated) {
    ByteString digest =
        digestCall(
            List.of(
                proposal.organizationId(),
                proposal.identity(),
                proposal.contractId(),
                proposal.functionId()),
            proposal.arguments());
    if (!digest.equals(operation.callDigest)) {
      addFailure(
          operation, validated.height(), "applied with another caller, function or arguments");
    }
    List<String> expectedTypes = CHANGED_TYPES.get(operation.name.function());
    List<String> changedTypes =
        validated.changes().stream()
            .filter(change -> change.contractId() == proposal.contractId())
            .map(OperationChecker::getType)
            .toList();
    if (expectedTypes != null && !expectedTypes.equals(changedTypes)) {
      addFailure(
          operation,
          validated.height(),
          "applied partly: it changed " + changedTypes + " instead of " + expectedTypes);
    }
  }

  /** Runs after the last block, whose height is ledgerHeight. */
  void checkReports(long ledgerHeight) {
    attempts.forEach(
        (id, attempt) -> {
          Decision recorded = Objects.requireNonNullElse(attempt.recorded, Decision.EXPIRED);
          if (attempt.reported != null && !attempt.reported.equals(recorded)) {
            addFailure(
                attempt.operation,
                null,
                "transaction %s was reported as %s, but %s"
                    .formatted(
                        HexFormat.of().formatHex(id.toByteArray()),
                        attempt.reported,
                        attempt.recorded == null
                            ? "has no verdict in the ledger, which ends at block " + ledgerHeight
                            : "the ledger has it as " + recorded));
          }
        });
  }

  private static String getType(AppliedChange change) {
    return new String(change.key(), UTF_8).split("/", 2)[0];
  }

  static ByteString digestCall(int contractId, HistoryEvent.Call call) {
    return digestCall(
        List.of(call.getOrganizationId(), call.getIdentity(), contractId, call.getFunctionId()),
        call.getArgumentsList());
  }

  /** Keeps 32 bytes of a call, so that memos do not stay in memory. */
  private static ByteString digestCall(
      List<Object> fields, List<? extends @Nullable String> arguments) {
    var digest = new Digest(Digest.AUDIT_SUMMARY);
    digest.addBytes(fields.toString().getBytes(UTF_8));
    for (int i = 0; i < arguments.size(); i++) {
      String argument = arguments.get(i);
      if (argument != null && !argument.isEmpty()) {
        digest.addUvarint(i);
        digest.addBytes(argument.getBytes(UTF_8));
      }
    }
    return digest.finish();
  }

  private void addFailure(Operation operation, @Nullable Long height, String message) {
    findings.addFailure(null, height, operation.name + ": " + message);
  }
}
