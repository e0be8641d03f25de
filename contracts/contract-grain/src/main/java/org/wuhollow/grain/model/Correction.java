package org.wuhollow.grain.model;

import org.jspecify.annotations.Nullable;

/**
 * A warehouse's request to void a receipt. Only the status changes, so the holder approves what it
 * read.
 *
 * @param quantity the receipt's quantity at the time of the request
 */
public record Correction(
    ConsentStatus status,
    long serial,
    long quantity,
    @Nullable Replacement replacement,
    String reason) {
  /** The receipt that is issued instead. */
  public record Replacement(long serial, Goods goods, long quantity, int holderId) {}

  public Correction withStatus(ConsentStatus newStatus) {
    return new Correction(newStatus, serial, quantity, replacement, reason);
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
          writer.writeNumber(present.holderId());
        });
    writer.writeText(reason);
    return writer.toBytes();
  }

  public static Correction decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Correction(
        reader.readEnum(ConsentStatus.VALUES),
        reader.readNumber(),
        reader.readNumber(),
        reader.readOptional(
            () ->
                new Replacement(
                    reader.readNumber(),
                    Goods.read(reader),
                    reader.readNumber(),
                    reader.readInt())),
        reader.readText());
  }
}
