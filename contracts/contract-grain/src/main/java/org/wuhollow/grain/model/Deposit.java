package org.wuhollow.grain.model;

/**
 * What reversals can still take back of one deposit.
 *
 * @param remainder the deposited amount less the approved reversals that name it
 */
public record Deposit(SecretMoney remainder, String account) {
  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    remainder.write(writer);
    writer.writeText(account);
    return writer.toBytes();
  }

  public static Deposit decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Deposit(SecretMoney.read(reader), reader.readText());
  }
}
