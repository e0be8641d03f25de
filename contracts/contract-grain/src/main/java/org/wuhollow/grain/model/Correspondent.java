package org.wuhollow.grain.model;

/**
 * A bank's standing consent to pay sellers at another bank for its own customers.
 *
 * @param limit the largest payment, in minor units
 * @param account its account at the other bank, which pays the seller
 * @param bankAccount its account at itself, which the buyer pays
 */
public record Correspondent(long limit, String account, String bankAccount) {
  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeNumber(limit);
    writer.writeText(account);
    writer.writeText(bankAccount);
    return writer.toBytes();
  }

  public static Correspondent decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Correspondent(reader.readNumber(), reader.readText(), reader.readText());
  }
}
