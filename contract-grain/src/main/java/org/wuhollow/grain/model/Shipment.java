package org.wuhollow.grain.model;

import org.jspecify.annotations.Nullable;

/**
 * A bill of lading.
 *
 * @param goods as at the origin, whose unit applies to {@code quantity} and the outturn weight
 * @param origin the receipt that was shipped
 * @param outturn null until delivery
 */
public record Shipment(
    Goods goods,
    long quantity,
    Holding holding,
    Title.OfReceipt origin,
    int destinationId,
    String destinationSite,
    @Nullable Outturn outturn) {

  /** The destination's ticket and net weight. The loss is the quantity less that weight. */
  public record Outturn(String ticket, long weight) {}

  public Shipment withHolding(Holding newHolding) {
    return new Shipment(
        goods, quantity, newHolding, origin, destinationId, destinationSite, outturn);
  }

  public Shipment withOutturn(Outturn newOutturn) {
    return new Shipment(
        goods,
        quantity,
        holding.withStatus(TitleStatus.DELIVERED),
        origin,
        destinationId,
        destinationSite,
        newOutturn);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    goods.write(writer);
    writer.writeNumber(quantity);
    holding.write(writer);
    origin.write(writer);
    writer.writeNumber(destinationId);
    writer.writeText(destinationSite);
    writer.writeOptional(
        outturn,
        present -> {
          writer.writeText(present.ticket());
          writer.writeNumber(present.weight());
        });
    return writer.toBytes();
  }

  public static Shipment decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Shipment(
        Goods.read(reader),
        reader.readNumber(),
        Holding.read(reader),
        Title.OfReceipt.read(reader),
        reader.readInt(),
        reader.readText(),
        reader.readOptional(() -> new Outturn(reader.readText(), reader.readNumber())));
  }
}
