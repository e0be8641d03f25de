package org.wuhollow.grain.model;

/** An offer to sell a whole receipt, paid into the seller's {@code account} at {@code bankId}. */
public record Offer(int buyerId, SecretMoney price, int bankId, String account, long expiryMs) {
  void write(ValueWriter writer) {
    writer.writeNumber(buyerId);
    price.write(writer);
    writer.writeNumber(bankId);
    writer.writeText(account);
    writer.writeNumber(expiryMs);
  }

  static Offer read(ValueReader reader) {
    return new Offer(
        reader.readInt(),
        SecretMoney.read(reader),
        reader.readInt(),
        reader.readText(),
        reader.readNumber());
  }
}
