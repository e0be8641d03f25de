package org.wuhollow.grain.model;

import org.jspecify.annotations.Nullable;

/**
 * A scale ticket, which never changes. It has no stored guards.
 *
 * @param cropYear 0 if not stated
 * @param moistureBasisPoints 0 if not measured
 * @param serial the receipt that was issued for it
 * @param shipment the shipment that delivered it, if any
 * @param ticketSpelling the ticket as it was given, or empty if its key spells it so
 * @param customer for whom the owner received it, or empty
 */
public record Lot(
    Goods goods,
    long net,
    long gross,
    long tare,
    int moistureBasisPoints,
    int cropYear,
    int ownerId,
    long serial,
    Title.@Nullable OfShipment shipment,
    String ticketSpelling,
    String customer) {
  public Party getOwner() {
    return new Party(ownerId, customer);
  }

  public Lot withTicketSpelling(String spelling) {
    return new Lot(
        goods,
        net,
        gross,
        tare,
        moistureBasisPoints,
        cropYear,
        ownerId,
        serial,
        shipment,
        spelling,
        customer);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    goods.write(writer);
    writer.writeNumber(net);
    writer.writeNumber(gross);
    writer.writeNumber(tare);
    writer.writeNumber(moistureBasisPoints);
    writer.writeNumber(cropYear);
    writer.writeNumber(ownerId);
    writer.writeNumber(serial);
    writer.writeOptional(shipment, title -> title.write(writer));
    if (!ticketSpelling.isEmpty() || !customer.isEmpty()) {
      writer.writeText(ticketSpelling);
    }
    writer.writeTrailingText(customer);
    return writer.toBytes();
  }

  public static Lot decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Lot(
        Goods.read(reader),
        reader.readNumber(),
        reader.readNumber(),
        reader.readNumber(),
        reader.readInt(),
        reader.readInt(),
        reader.readInt(),
        reader.readNumber(),
        reader.readOptional(() -> Title.OfShipment.read(reader)),
        reader.readTrailingText(),
        reader.readTrailingText());
  }
}
