package org.wuhollow.grain.model;

import org.jspecify.annotations.Nullable;

/**
 * An offer to sell a whole receipt, paid into the seller's {@code account} at {@code bankId}.
 *
 * @param buyerCustomer for whom the buyer can accept it, or empty
 */
public record Offer(
    int buyerId,
    String buyerCustomer,
    SecretMoney price,
    int bankId,
    String account,
    long expiryMs) {
  private static final int ABSENT = 0;
  private static final int TO_MEMBER = 1;
  private static final int TO_CUSTOMER = 2;

  /** Creates an offer to a member itself. */
  public Offer(int buyerId, SecretMoney price, int bankId, String account, long expiryMs) {
    this(buyerId, "", price, bankId, account, expiryMs);
  }

  public Party getBuyer() {
    return new Party(buyerId, buyerCustomer);
  }

  static void writeOptional(@Nullable Offer offer, ValueWriter writer) {
    if (offer == null) {
      writer.writeNumber(ABSENT);
      return;
    }
    writer.writeNumber(offer.buyerCustomer.isEmpty() ? TO_MEMBER : TO_CUSTOMER);
    writer.writeNumber(offer.buyerId);
    if (!offer.buyerCustomer.isEmpty()) {
      writer.writeText(offer.buyerCustomer);
    }
    offer.price.write(writer);
    writer.writeNumber(offer.bankId);
    writer.writeText(offer.account);
    writer.writeNumber(offer.expiryMs);
  }

  static @Nullable Offer readOptional(ValueReader reader) {
    int kind = reader.readAtMost(TO_CUSTOMER);
    return kind == ABSENT
        ? null
        : new Offer(
            reader.readInt(),
            kind == TO_CUSTOMER ? reader.readText() : "",
            SecretMoney.read(reader),
            reader.readInt(),
            reader.readText(),
            reader.readNumber());
  }
}
