package org.wuhollow.grain.model;

import org.jspecify.annotations.Nullable;

/**
 * A warehouse's request to void a receipt. Only the status changes, so the holder approves what it
 * read.
 *
 * @param quantity the receipt's quantity at the time of the request
 * @param customer for whom the holder held the receipt then, or empty
 */
public record Correction(
    ConsentStatus status,
    long serial,
    long quantity,
    @Nullable Replacement replacement,
    String reason,
    String customer) {
  /** The receipt that is issued instead. */
  public record Replacement(long serial, Goods goods, long quantity, Party holder) {}

  public Correction withStatus(ConsentStatus newStatus) {
    return new Correction(newStatus, serial, quantity, replacement, reason, customer);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    writer.writeNumber(serial);
    writer.writeNumber(quantity);
    writer.writeOptional(
        replacement,
        present -> {
          writer.writeNumber(present.serial());
          present.goods().write(writer);
          writer.writeNumber(present.quantity());
          writer.writeNumber(present.holder().memberId());
        });
    writer.writeText(reason);
    String newCustomer = replacement == null ? "" : replacement.holder().customer();
    if (!customer.isEmpty() || !newCustomer.isEmpty()) {
      writer.writeText(customer);
    }
    writer.writeTrailingText(newCustomer);
    return writer.toBytes();
  }

  public static Correction decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    ConsentStatus status = reader.readEnum(ConsentStatus.VALUES);
    long serial = reader.readNumber();
    long quantity = reader.readNumber();
    Replacement replacement =
        reader.readOptional(
            () ->
                new Replacement(
                    reader.readNumber(),
                    Goods.read(reader),
                    reader.readNumber(),
                    Party.ofMember(reader.readInt())));
    String reason = reader.readText();
    String customer = reader.readTrailingText();
    if (replacement != null) {
      replacement =
          new Replacement(
              replacement.serial(),
              replacement.goods(),
              replacement.quantity(),
              new Party(replacement.holder().memberId(), reader.readTrailingText()));
    }
    return new Correction(status, serial, quantity, replacement, reason, customer);
  }
}
