package org.wuhollow.grain.model;

import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A bill of lading, or the holder's request for one.
 *
 * @param goods as at the origin, whose unit applies to {@code quantity} and the outturn weight
 * @param origin the receipt that is shipped
 * @param outturn null until delivery
 * @param toleranceBasisPoints the difference from {@code quantity} that needs no acceptance
 * @param documents those of the request, then those of the acceptance
 */
public record Shipment(
    Goods goods,
    long quantity,
    Holding holding,
    Title.OfReceipt origin,
    int destinationId,
    String destinationSite,
    @Nullable Outturn outturn,
    int toleranceBasisPoints,
    @Nullable AcceptedOutturn acceptedOutturn,
    List<Document> documents) {
  public static final int DEFAULT_TOLERANCE_BASIS_POINTS = 50;
  public static final int MAX_TOLERANCE_BASIS_POINTS = 500;

  /** The destination's ticket and net weight. The loss is the quantity less that weight. */
  public record Outturn(String ticket, long weight) {}

  /** A delivery to which the holder consents, in the destination's unit. */
  public record AcceptedOutturn(long net, WeightUnit unit, String grade) {}

  /** Returns a copy with {@code newHolding} and no accepted outturn. */
  public Shipment withHolding(Holding newHolding) {
    return withChanges(newHolding, outturn, null);
  }

  public Shipment withStatus(TitleStatus status) {
    return withHolding(holding.withStatus(status));
  }

  /** Returns a copy that goes to another site, and has no accepted outturn. */
  public Shipment withDestination(int warehouseId, String site) {
    return new Shipment(
        goods,
        quantity,
        holding,
        origin,
        warehouseId,
        site,
        outturn,
        toleranceBasisPoints,
        null,
        documents);
  }

  public Shipment withAcceptedOutturn(AcceptedOutturn accepted) {
    return withChanges(holding, outturn, accepted);
  }

  public Shipment withOutturn(Outturn newOutturn) {
    return withChanges(holding.withStatus(TitleStatus.DELIVERED), newOutturn, acceptedOutturn);
  }

  private Shipment withChanges(
      Holding newHolding, @Nullable Outturn newOutturn, @Nullable AcceptedOutturn accepted) {
    return new Shipment(
        goods,
        quantity,
        newHolding,
        origin,
        destinationId,
        destinationSite,
        newOutturn,
        toleranceBasisPoints,
        accepted,
        documents);
  }

  public Shipment withAddedDocuments(List<Document> added) {
    return new Shipment(
        goods,
        quantity,
        holding,
        origin,
        destinationId,
        destinationSite,
        outturn,
        toleranceBasisPoints,
        acceptedOutturn,
        Stream.concat(documents.stream(), added.stream()).toList());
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
    writer.writeNumber(toleranceBasisPoints);
    writer.writeOptional(
        acceptedOutturn,
        present -> {
          writer.writeNumber(present.net());
          writer.writeEnum(present.unit());
          writer.writeText(present.grade());
        });
    Document.writeTrailingList(documents, writer);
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
        reader.readOptional(() -> new Outturn(reader.readText(), reader.readNumber())),
        reader.hasMoreFields()
            ? reader.readAtMost(MAX_TOLERANCE_BASIS_POINTS)
            : DEFAULT_TOLERANCE_BASIS_POINTS,
        reader.hasMoreFields() && reader.readBoolean()
            ? new AcceptedOutturn(
                reader.readNumber(), reader.readEnum(WeightUnit.VALUES), reader.readText())
            : null,
        Document.readTrailingList(reader));
  }
}
