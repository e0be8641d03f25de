package org.wuhollow.grain.model;

import java.time.Duration;

/**
 * The terms that protect a borrower from an enforcement.
 *
 * @param graceMs from the maturity until the earliest enforcement
 * @param disputeMs by how much a dispute postpones that
 * @param arbiterId 0 without an arbiter
 */
public record LoanProtection(long graceMs, long disputeMs, int arbiterId) {
  /** Before contract version 4, only a tender postponed an enforcement, for at least 14 days. */
  public static final LoanProtection LEGACY =
      new LoanProtection(0, Duration.ofDays(14).toMillis(), 0);

  void write(ValueWriter writer) {
    writer.writeNumber(graceMs);
    writer.writeNumber(disputeMs);
    writer.writeNumber(arbiterId);
  }

  static LoanProtection read(ValueReader reader) {
    return new LoanProtection(reader.readNumber(), reader.readNumber(), reader.readInt());
  }
}
