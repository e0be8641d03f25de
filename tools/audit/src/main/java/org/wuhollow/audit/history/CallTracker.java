package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.protocol.ValidityFlag;

/** Collects the events of one call of an operation, and checks the rules about their order. */
final class CallTracker {
  private static final Pattern DENIAL = Pattern.compile("(not|never)( be| been)? applied");
  private static final Result NO_RESULT = Result.newBuilder().setKind(Kind.UNRESOLVED).build();

  private final CallName name;
  private final HistoryEvent.Call call;
  private final Request request;
  private final CallFindings findings;
  private final Map<JoinKey, Decision> reportsById = HashMap.newHashMap(1);
  private JoinKey lastTransactionId = JoinKey.NONE;
  private JoinKey committedId = JoinKey.NONE;
  private Result result = NO_RESULT;

  CallTracker(CallName name, HistoryEvent.Call call, Request request, CallFindings findings) {
    this.name = name;
    this.call = call;
    this.request = request;
    this.findings = findings;
  }

  void addSubmission(ByteString transactionId) {
    checkLastAttemptFailed("got another transaction");
    lastTransactionId = JoinKey.ofHash(transactionId);
    reportsById.putIfAbsent(lastTransactionId, Decision.UNKNOWN);
  }

  void addStatus(TransactionStatus status) {
    JoinKey id = resolveId(status.getTransactionId());
    if (status.getState() == State.DECIDED) {
      addReport(id, new Decision(status.getFlag(), status.getHeight(), status.getIndex()));
    } else if (status.getState() == State.EXPIRED) {
      addReport(id, Decision.EXPIRED);
    }
  }

  void addResult(Result newResult) {
    result = newResult;
    Kind kind = result.getKind();
    boolean hasReference = !call.getReference().isEmpty();
    if (kind == Kind.COMMITTED || kind == Kind.ALREADY_COMMITTED) {
      committedId = resolveId(result.getTransactionId());
      if (call.getIsViaGateway() && !hasReference) {
        addSubmission(result.getTransactionId());
      }
      if (!hasReference || (kind == Kind.COMMITTED && !call.getIsViaGateway())) {
        addReport(
            committedId, new Decision(ValidityFlag.VALID, result.getHeight(), result.getIndex()));
      }
    } else if (kind == Kind.FAILED || (kind == Kind.REJECTED && !hasReference)) {
      checkLastAttemptFailed("reported as " + kind);
    }
  }

  boolean hasPendingTransaction() {
    return reportsById.containsValue(Decision.UNKNOWN);
  }

  /** Returns whether the result is this call's own, and not the older one of another call. */
  boolean hasOwnResult() {
    return call.getReference().isEmpty()
        || result.getKind() == Kind.COMMITTED
        || reportsById.getOrDefault(lastTransactionId, Decision.UNKNOWN).height()
            == result.getHeight();
  }

  void storeRecords(OperationJoin.CallWriter writer) {
    boolean hasReference = !call.getReference().isEmpty();
    JoinKey operationKey =
        hasReference
            ? JoinKey.ofReference(call.getOrganizationId(), call.getReferenceBytes())
            : new JoinKey(Long.reverse(name.callId() * 0x9e3779b97f4a7c15L), name.fileIndex() + 1L);
    reportsById.forEach(
        (id, reported) -> writer.addAttempt(new RecordedAttempt(id, name, operationKey, reported)));
    writer.addCall(
        new RecordedCall(
            operationKey,
            name,
            RecordedCall.formatCaller(call.getOrganizationId(), call.getIdentity()),
            request,
            hasReference,
            call.getIsCancellation(),
            result.getKind(),
            !result.getMessage().isEmpty() && DENIAL.matcher(result.getMessage()).find(),
            committedId,
            result.getHeight(),
            result.getIndex()));
  }

  private JoinKey resolveId(ByteString abbreviatedId) {
    return abbreviatedId.isEmpty() ? lastTransactionId : JoinKey.ofHash(abbreviatedId);
  }

  /** A transaction that can still commit is a fault even in a run in which it never does. */
  private void checkLastAttemptFailed(String action) {
    Decision last = reportsById.get(lastTransactionId);
    if (last != null && (last.equals(Decision.UNKNOWN) || last.isValid())) {
      findings.addFailure(name, null, action + " before its last transaction had failed finally");
    }
  }

  private void addReport(JoinKey id, Decision decision) {
    Decision previous = reportsById.get(id);
    if (previous == null) {
      findings.addFailure(
          name, null, "reported as " + decision + ", for a transaction that it never submitted");
    } else if (previous.equals(Decision.UNKNOWN)) {
      reportsById.put(id, decision);
    } else if (!previous.equals(decision)) {
      findings.addFailure(name, null, "reported as " + previous + ", and later as " + decision);
    }
  }
}
