package org.wuhollow.csv;

/** The state of a valid row on the ledger. */
public sealed interface RowResult {
  /** It can be imported. */
  record Absent() implements RowResult {}

  /** It was on the ledger already, with equal values. */
  record Present() implements RowResult {}

  record Imported() implements RowResult {}

  /** The ledger holds a request for it, which a second identity must approve. */
  record AwaitingApproval(long row, String reference, String approvalId) implements RowResult {}

  /** It contradicts the ledger, or was not applied. */
  record Failed(RowError error) implements RowResult {}

  /** Its look-up got no answer, or its transaction can still commit. */
  record Unresolved(RowError error) implements RowResult {}
}
