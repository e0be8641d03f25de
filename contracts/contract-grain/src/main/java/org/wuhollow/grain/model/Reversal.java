package org.wuhollow.grain.model;

/**
 * A bank's request to take back a deposit. Only the status changes, so the owner approves what it
 * read.
 *
 * @param depositId the hexadecimal transaction ID that the bank states, or empty
 * @param customer for whom the owner holds the account, or empty
 */
public record Reversal(
    ConsentStatus status,
    SecretMoney amount,
    String account,
    String reason,
    String depositId,
    String customer) {
  public Account toAccount(int bankId, int ownerId) {
    return new Account(bankId, ownerId, customer, amount.currency(), account);
  }

  public Reversal withStatus(ConsentStatus newStatus) {
    return new Reversal(newStatus, amount, account, reason, depositId, customer);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    amount.write(writer);
    writer.writeText(account);
    writer.writeText(reason);
    writer.writeText(depositId);
    writer.writeTrailingText(customer);
    return writer.toBytes();
  }

  public static Reversal decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Reversal(
        reader.readEnum(ConsentStatus.VALUES),
        SecretMoney.read(reader),
        reader.readText(),
        reader.readText(),
        reader.readText(),
        reader.readTrailingText());
  }
}
