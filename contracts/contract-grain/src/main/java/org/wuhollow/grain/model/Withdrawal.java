package org.wuhollow.grain.model;

import java.util.List;

/**
 * An owner's request to take cash off the ledger. Only the status and the reason change, so the
 * bank confirms what it read.
 *
 * @param reason the bank's, if it has declined
 */
public record Withdrawal(
    Status status, SecretMoney amount, String customer, String account, String reason) {
  /** Only REQUESTED can change. */
  public enum Status {
    REQUESTED,
    CONFIRMED,
    DECLINED,
    CANCELLED
  }

  public Withdrawal withDecision(Status newStatus, String newReason) {
    return new Withdrawal(newStatus, amount, customer, account, newReason);
  }

  public Account toAccount(int bankId, int ownerId) {
    return new Account(bankId, ownerId, customer, amount.currency(), account);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    amount.write(writer);
    writer.writeText(customer);
    writer.writeText(account);
    writer.writeText(reason);
    return writer.toBytes();
  }

  public static Withdrawal decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Withdrawal(
        reader.readEnum(List.of(Status.values())),
        SecretMoney.read(reader),
        reader.readText(),
        reader.readText(),
        reader.readText());
  }
}
