package org.wuhollow.csv;

import java.time.Duration;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.grain.GrainContract;

/**
 * Checks and makes payments. Each has its row's reference, so the ledger itself is the only record
 * of an import's progress. Methods block and are thread-safe.
 */
public record PaymentLedger(LedgerClient client, ClientIdentity identity, Duration timeout) {
  /** Applies nothing: it simulates a new payment, and repeats one whose reference is taken. */
  public RowResult compareRow(PlannedPayment row) {
    if (isSettled(row)) {
      return importRow(row);
    }
    try {
      var _ = createCalls().awaitRead(() -> client.simulate(createOperation(row)));
      return new RowResult.Absent();
    } catch (LedgerException e) {
      if (e.getCode() != ErrorCode.REJECTED && e.getCode() != ErrorCode.INVALID_REQUEST) {
        throw e;
      }
      // The payment of a killed or concurrent import can have spent the funds since the look-up.
      return isSettled(row)
          ? importRow(row)
          : createFailure(row, "", String.valueOf(e.getMessage()));
    }
  }

  public RowResult importRow(PlannedPayment row) {
    return switch (createCalls()
        .submitOperation(createOperation(row).withReference(row.reference()))) {
      case Outcome.Committed _ -> new RowResult.Imported();
      case Outcome.AlreadyCommitted _ -> new RowResult.Present();
      case Outcome.Rejected rejected ->
          createFailure(
              row,
              "reference",
              "it was not paid, and needs a new reference: " + rejected.message());
      case Outcome.Failed failed ->
          createFailure(
              row,
              failed.code() == ErrorCode.REFERENCE_REUSED ? "reference" : "",
              failed.message());
      case Outcome.Unsettled unsettled ->
          new RowResult.Unresolved(
              new RowError(
                  row.rowNumber(),
                  "",
                  "not settled under reference " + row.reference() + ": " + unsettled.message()));
    };
  }

  private boolean isSettled(PlannedPayment row) {
    return createCalls().awaitRead(() -> client.findOutcome(identity, row.reference())).isPresent();
  }

  private RetryingCalls createCalls() {
    return new RetryingCalls(client, timeout);
  }

  private Operation createOperation(PlannedPayment row) {
    return Operation.of(identity, GrainContract.NAME, "transfer_cash", row.arguments())
        .withTimeout(timeout);
  }

  private static RowResult createFailure(PlannedPayment row, String column, String message) {
    return new RowResult.Failed(new RowError(row.rowNumber(), column, message));
  }
}
