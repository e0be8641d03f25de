package org.wuhollow.grain.model;

/**
 * What reversals can still take back of one transaction's deposits into an account.
 *
 * @param remainder the deposited amount less the approved reversals that name it
 */
public record Deposit(SecretMoney remainder) {
  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    remainder.write(writer);
    return writer.toBytes();
  }

  public static Deposit decode(byte[] value) {
    return new Deposit(SecretMoney.read(new ValueReader(value)));
  }
}
