package org.wuhollow.grain.model;

import java.util.List;

/** The status of an opened loan, which was paid from the bank's own {@code bankAccount}. */
public record Loan(Status status, int borrowerId, String bankAccount) {
  /** Only OPEN can change. */
  public enum Status {
    OPEN,
    REPAID,
    ENFORCED
  }

  public Loan withStatus(Status newStatus) {
    return new Loan(newStatus, borrowerId, bankAccount);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    writer.writeNumber(borrowerId);
    writer.writeText(bankAccount);
    return writer.toBytes();
  }

  public static Loan decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Loan(reader.readEnum(List.of(Status.values())), reader.readInt(), reader.readText());
  }
}
