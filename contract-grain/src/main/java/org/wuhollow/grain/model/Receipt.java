package org.wuhollow.grain.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse receipt. It stays in the state after its last change, so its serial is never reused.
 *
 * @param isPartlyRedeemed true if {@code quantity} is less than at creation
 * @param ticket the lot that it was issued for, or empty if it comes from a split or a merge
 * @param parentSerials the receipts that were split or merged into it
 */
public record Receipt(
    Goods goods,
    long quantity,
    Holding holding,
    @Nullable Offer offer,
    boolean isPartlyRedeemed,
    String ticket,
    List<Long> parentSerials,
    String memo) {
  public Receipt {
    parentSerials = List.copyOf(parentSerials);
  }

  public static Receipt ofLot(Goods goods, long quantity, int holderId, String ticket) {
    return new Receipt(
        goods, quantity, Holding.ofHolder(holderId), null, false, ticket, List.of(), "");
  }

  public static Receipt ofParents(
      Goods goods, long quantity, int holderId, List<Long> parentSerials) {
    return new Receipt(
        goods, quantity, Holding.ofHolder(holderId), null, false, "", parentSerials, "");
  }

  /** Returns a copy with {@code newHolding} and no offer. */
  public Receipt withHolding(Holding newHolding) {
    return new Receipt(
        goods, quantity, newHolding, null, isPartlyRedeemed, ticket, parentSerials, memo);
  }

  /** Returns a copy that is live or final, and has no offer. */
  public Receipt withStatus(TitleStatus status) {
    return withHolding(holding.withStatus(status));
  }

  /** Returns a partly redeemed copy with no offer. */
  public Receipt withRemainder(long remainder) {
    return new Receipt(goods, remainder, holding, null, true, ticket, parentSerials, memo);
  }

  public Receipt withOffer(@Nullable Offer newOffer) {
    return new Receipt(
        goods, quantity, holding, newOffer, isPartlyRedeemed, ticket, parentSerials, memo);
  }

  public Receipt withMemo(String newMemo) {
    return new Receipt(
        goods, quantity, holding, offer, isPartlyRedeemed, ticket, parentSerials, newMemo);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    goods.write(writer);
    writer.writeNumber(quantity);
    holding.write(writer);
    writer.writeOptional(offer, present -> present.write(writer));
    writer.writeBoolean(isPartlyRedeemed);
    writer.writeText(ticket);
    writer.writeList(parentSerials, writer::writeNumber);
    writer.writeText(memo);
    return writer.toBytes();
  }

  public static Receipt decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Receipt(
        Goods.read(reader),
        reader.readNumber(),
        Holding.read(reader),
        reader.readOptional(() -> Offer.read(reader)),
        reader.readBoolean(),
        reader.readText(),
        reader.readList(reader::readNumber),
        reader.readText());
  }
}
