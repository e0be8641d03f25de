package org.wuhollow.audit.history;

import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/**
 * Brings each operation's calls together with its ledger entries, by two partitioned hash joins on
 * disk: first by transaction ID, and then by operation. A thread holds one partition in memory.
 */
final class OperationJoin implements AutoCloseable {
  private static final long HISTORY_BYTES_PER_PARTITION = 8 << 20;

  /** Stores the calls of one thread. */
  final class CallWriter {
    private final SpillFile.Writer attemptWriter = attempts.createWriter();
    private final SpillFile.Writer callWriter = calls.createWriter();

    void addAttempt(RecordedAttempt attempt) {
      attemptWriter.appendRecord(findPartition(attempt.transactionId()), attempt);
    }

    void addCall(RecordedCall call) {
      callWriter.appendRecord(findPartition(call.operationKey()), call);
    }

    void flush() {
      attemptWriter.flush();
      callWriter.flush();
    }
  }

  private final SpillFile attempts = new SpillFile();
  private final SpillFile calls = new SpillFile();
  private final SpillFile entriesById = new SpillFile();
  private final SpillFile entriesByOperation = new SpillFile();
  private final SpillFile.Writer entryWriter = entriesById.createWriter();
  private final CallFindings findings;
  private final int partitionCount;

  OperationJoin(CallFindings findings, long historyBytes) {
    this.findings = findings;
    // The minimum covers a short history of a long ledger.
    partitionCount = Math.clamp(historyBytes / HISTORY_BYTES_PER_PARTITION, 256, 4096);
  }

  CallWriter createCallWriter() {
    return new CallWriter();
  }

  /** One thread at a time may call this. */
  void addTransaction(ValidatedTransaction validated, CallModel model, SecretOpener opener) {
    Transaction transaction = validated.transaction();
    // A duplicate and a copy that fails stage 1 leave the ID's verdict as it was.
    if (transaction != null
        && validated.verdict().flag().getNumber() < ValidityFlag.DUPLICATE_VALUE) {
      LedgerEntry entry = LedgerEntry.summarizeTransaction(validated, transaction, model, opener);
      entryWriter.appendRecord(findPartition(entry.transactionId()), entry);
    }
  }

  /** Runs after the last block, whose height is ledgerHeight. */
  void checkOperations(long ledgerHeight) {
    entryWriter.flush();
    int taskCount = Runtime.getRuntime().availableProcessors();
    IntStream.range(0, taskCount)
        .parallel()
        .forEach(
            task -> {
              SpillFile.Writer writer = entriesByOperation.createWriter();
              for (int partition = task; partition < partitionCount; partition += taskCount) {
                joinByTransactionId(partition, ledgerHeight, writer);
              }
              writer.flush();
            });
    IntStream.range(0, partitionCount).parallel().forEach(this::joinByOperation);
  }

  private void joinByTransactionId(int partition, long ledgerHeight, SpillFile.Writer writer) {
    Map<JoinKey, RecordedAttempt> attemptsById = new HashMap<>();
    attempts.takeRecords(
        partition,
        input -> {
          RecordedAttempt attempt = RecordedAttempt.readFrom(input);
          RecordedAttempt other = attemptsById.putIfAbsent(attempt.transactionId(), attempt);
          if (other != null) {
            findings.addFailure(
                attempt.call(),
                null,
                "its transaction is also that of " + findings.describeCall(other.call()));
          }
        });
    Map<JoinKey, Decision> firstDecisions = new HashMap<>();
    entriesById.takeRecords(
        partition,
        input -> {
          LedgerEntry entry = LedgerEntry.readFrom(input);
          RecordedAttempt attempt = attemptsById.get(entry.transactionId());
          JoinKey operationKey = attempt == null ? JoinKey.NONE : attempt.operationKey();
          if (attempt != null) {
            firstDecisions.merge(
                entry.transactionId(),
                entry.decision(),
                BinaryOperator.minBy(Decision.LEDGER_ORDER));
            addToOperation(writer, new OperationChecker.Entry(operationKey, entry, attempt.call()));
          }
          if (!entry.takenReference().equals(JoinKey.NONE)
              && !entry.takenReference().equals(operationKey)) {
            addToOperation(writer, new OperationChecker.Entry(entry.takenReference(), entry, null));
          }
        });
    attemptsById.forEach(
        (id, attempt) ->
            checkStatus(attempt, firstDecisions.getOrDefault(id, Decision.EXPIRED), ledgerHeight));
  }

  private void addToOperation(SpillFile.Writer writer, OperationChecker.Entry entry) {
    writer.appendRecord(findPartition(entry.operationKey()), entry);
  }

  private void checkStatus(RecordedAttempt attempt, Decision actual, long ledgerHeight) {
    if (!attempt.reported().equals(Decision.UNKNOWN) && !attempt.reported().equals(actual)) {
      findings.addFailure(
          attempt.call(),
          null,
          "transaction %s... was reported as %s, but %s"
              .formatted(
                  HexFormat.of().toHexDigits(attempt.transactionId().high()),
                  attempt.reported(),
                  actual.equals(Decision.EXPIRED)
                      ? "has no verdict in the ledger, which ends at block " + ledgerHeight
                      : "the ledger has it as " + actual));
    }
  }

  private void joinByOperation(int partition) {
    Map<JoinKey, OperationChecker> operations = new HashMap<>();
    calls.takeRecords(
        partition,
        input -> {
          RecordedCall call = RecordedCall.readFrom(input);
          operations
              .computeIfAbsent(call.operationKey(), _ -> new OperationChecker(findings))
              .addCall(call);
        });
    entriesByOperation.takeRecords(
        partition,
        input -> {
          OperationChecker.Entry entry = OperationChecker.Entry.readFrom(input);
          OperationChecker operation = operations.get(entry.operationKey());
          if (operation != null) {
            operation.addEntry(entry);
          }
        });
    operations.values().forEach(OperationChecker::checkOperation);
  }

  private int findPartition(JoinKey key) {
    return Math.floorMod(key.high(), partitionCount);
  }

  @Override
  public void close() {
    List.of(attempts, calls, entriesById, entriesByOperation).forEach(SpillFile::close);
  }
}
