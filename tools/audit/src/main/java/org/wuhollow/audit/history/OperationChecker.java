package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.ValidityFlag;

/** Judges what all calls of one operation were told against its entries in the ledger. */
final class OperationChecker {

  /**
   * A transaction that a call of the operation submitted, or that took its reference.
   *
   * @param submitter null if no history shows the submission
   */
  record Entry(JoinKey operationKey, LedgerEntry transaction, @Nullable CallName submitter)
      implements SpillFile.Encodable {
    static Entry readFrom(CodedInputStream input) throws IOException {
      return new Entry(
          JoinKey.readFrom(input),
          LedgerEntry.readFrom(input),
          input.readBool() ? CallName.readFrom(input) : null);
    }

    @Override
    public void writeTo(CodedOutputStream output) throws IOException {
      operationKey.writeTo(output);
      transaction.writeTo(output);
      output.writeBoolNoTag(submitter != null);
      if (submitter != null) {
        submitter.writeTo(output);
      }
    }
  }

  private final List<RecordedCall> calls = new ArrayList<>(1);
  private final List<Entry> entries = new ArrayList<>(1);
  private final CallFindings findings;
  private @Nullable LedgerEntry application;

  /** The first transaction that took the reference. */
  private @Nullable LedgerEntry holder;

  OperationChecker(CallFindings findings) {
    this.findings = findings;
  }

  void addCall(RecordedCall call) {
    calls.add(call);
  }

  void addEntry(Entry entry) {
    entries.add(entry);
  }

  void checkOperation() {
    entries.sort(
        Comparator.comparing(entry -> entry.transaction.decision(), Decision.LEDGER_ORDER));
    entries.forEach(this::checkEntry);
    calls.forEach(this::checkOutcome);
  }

  private void checkEntry(Entry entry) {
    LedgerEntry transaction = entry.transaction;
    boolean isValid = transaction.decision().isValid();
    boolean takesReference = transaction.takenReference().equals(entry.operationKey);
    if (isValid && application != null) {
      addFailure(
          calls.getFirst(), transaction, "applied twice; it was already " + application.decision());
    } else if (takesReference && holder != null) {
      addFailure(
          calls.getFirst(),
          transaction,
          "its reference was taken again after " + holder.decision());
    }
    if (takesReference && holder == null) {
      holder = transaction;
    }
    if (isValid) {
      application = Objects.requireNonNullElse(application, transaction);
      checkApplication(entry);
    }
  }

  private void checkApplication(Entry entry) {
    LedgerEntry transaction = entry.transaction;
    RecordedCall origin = null;
    for (RecordedCall call : calls) {
      boolean isSubmitter = call.name().equals(entry.submitter);
      if (isSubmitter && call.outcome() == Kind.FAILED) {
        addFailure(call, transaction, "reported as FAILED, but applied");
      }
      if ((isSubmitter || entry.submitter == null)
          && !call.isCancellation()
          && call.caller().equals(transaction.caller())
          && transaction.request().compareWith(call.request()) != Request.Match.DIFFERENT) {
        origin = call;
      }
    }
    if (origin == null) {
      addFailure(
          calls.getFirst(), transaction, "applied with another caller, function or arguments");
      return;
    }
    if (origin.hasReference() && !transaction.takenReference().equals(entry.operationKey)) {
      addFailure(origin, transaction, "applied without its reference");
    }
    if (!transaction.partialApplication().isEmpty()) {
      addFailure(origin, transaction, "applied partly: " + transaction.partialApplication());
    }
  }

  private void checkOutcome(RecordedCall call) {
    switch (call.outcome()) {
      case COMMITTED, ALREADY_COMMITTED -> checkCommit(call);
      case REJECTED, CANCELLED -> checkRejection(call);
      case REFERENCE_REUSED -> {
        if (holder == null || holder.request().compareWith(call.request()) == Request.Match.EQUAL) {
          reportHolder(call);
        }
      }
      default -> {
        if (call.deniesApplication() && application != null) {
          addFailure(call, application, "its message says \"not applied\", but it is applied");
        }
      }
    }
  }

  private void checkCommit(RecordedCall call) {
    // The commit of a call without a reference is checked as the status of its transaction.
    if (!call.hasReference()) {
      return;
    }
    if (holder == null
        || !holder.decision().equals(new Decision(ValidityFlag.VALID, call.height(), call.index()))
        || !holder.transactionId().equals(call.transactionId())) {
      reportHolder(call);
    } else {
      checkSameRequest(call, holder);
    }
  }

  private void checkRejection(RecordedCall call) {
    boolean isCancelled = call.outcome() == Kind.CANCELLED;
    if (application != null) {
      addFailure(call, application, "reported as " + call.outcome() + ", but applied");
    } else if (!call.hasReference()) {
      return;
    } else if (holder == null
        || holder.decision().height() > call.height()
        || isCancelled != (holder.decision().flag() == ValidityFlag.REFERENCE_CANCELLED)) {
      // Without the record, another call could have committed, even if none did.
      reportHolder(call);
    } else if (!isCancelled) {
      checkSameRequest(call, holder);
    }
  }

  private void checkSameRequest(RecordedCall call, LedgerEntry transaction) {
    if (!call.isCancellation()
        && transaction.request().compareWith(call.request()) == Request.Match.DIFFERENT) {
      addFailure(call, transaction, "got the outcome of another request with the same reference");
    }
  }

  private void reportHolder(RecordedCall call) {
    findings.addFailure(
        call.name(),
        call.height(),
        "reported as %s, but %s"
            .formatted(
                call.outcome(),
                holder == null
                    ? "no transaction took its reference"
                    : "its reference is " + holder.decision()));
  }

  private void addFailure(RecordedCall call, LedgerEntry transaction, String message) {
    findings.addFailure(call.name(), transaction.decision().height(), message);
  }
}
