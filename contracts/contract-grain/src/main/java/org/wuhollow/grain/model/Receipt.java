package org.wuhollow.grain.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A warehouse receipt. It stays in the state after its last change, so its serial is never reused.
 *
 * @param isPartlyRedeemed true if {@code quantity} is less than at creation
 * @param ticket the lot that it was issued for, or empty if it replaces other receipts
 * @param parentSerials the receipts that it replaces
 * @param correction the name of a correction that the warehouse has requested and not withdrawn, or
 *     empty
 * @param correctionHolderId the member to which the latest correction was requested, also after its
 *     withdrawal; 0 if there was none since contract version 5
 * @param documents what the warehouse attached at the issue
 */
public record Receipt(
    Goods goods,
    long quantity,
    Holding holding,
    @Nullable Offer offer,
    boolean isPartlyRedeemed,
    String ticket,
    List<Long> parentSerials,
    Memos memos,
    String correction,
    int correctionHolderId,
    List<Document> documents) {
  private static final int PARTLY_REDEEMED = 1;
  private static final int HAS_MEMO_KEY = 2;
  private static final int TEXT_IS_NOTE = 4;
  private static final int MOVED_ORIGINAL = 8;
  private static final int HAS_CORRECTION = 16;
  private static final int HAS_DOCUMENTS = 32;

  /**
   * The free text of a receipt. At most one of the two strings is not empty.
   *
   * @param hasMemoKey whether the warehouse's memo is under its own key, where no change rewrites
   *     it
   * @param isMovedOriginal whether that memo was moved from a receipt of version 1 that had not
   *     changed since its issue
   * @param inlineMemo a new memo, or one that version 1 stored in the receipt; the next write moves
   *     it to that key
   * @param note the memo argument of the latest change
   */
  public record Memos(boolean hasMemoKey, boolean isMovedOriginal, String inlineMemo, String note) {
    public static final Memos NONE = new Memos(false, false, "", "");
  }

  public Receipt {
    parentSerials = List.copyOf(parentSerials);
    documents = List.copyOf(documents);
  }

  public static Receipt ofLot(Goods goods, long quantity, int holderId, String ticket) {
    return ofLot(goods, quantity, Party.ofMember(holderId), ticket);
  }

  public static Receipt ofLot(Goods goods, long quantity, Party holder, String ticket) {
    return new Receipt(
        goods,
        quantity,
        Holding.ofHolder(holder),
        null,
        false,
        ticket,
        List.of(),
        Memos.NONE,
        "",
        0,
        List.of());
  }

  public static Receipt ofParents(
      Goods goods, long quantity, Party holder, List<Long> parentSerials) {
    return new Receipt(
        goods,
        quantity,
        Holding.ofHolder(holder),
        null,
        false,
        "",
        parentSerials,
        Memos.NONE,
        "",
        0,
        List.of());
  }

  /** Returns a copy with {@code newHolding} and no offer. */
  public Receipt withHolding(Holding newHolding) {
    return new Receipt(
        goods,
        quantity,
        newHolding,
        null,
        isPartlyRedeemed,
        ticket,
        parentSerials,
        memos,
        correction,
        correctionHolderId,
        documents);
  }

  /** Returns a copy that no bank controls, and that has no offer. */
  public Receipt withStatus(TitleStatus status) {
    return withHolding(holding.withStatus(status));
  }

  /** Returns a partly redeemed copy with no offer. */
  public Receipt withRemainder(long remainder) {
    return new Receipt(
        goods,
        remainder,
        holding,
        null,
        true,
        ticket,
        parentSerials,
        memos,
        correction,
        correctionHolderId,
        documents);
  }

  public Receipt withOffer(@Nullable Offer newOffer) {
    return new Receipt(
        goods,
        quantity,
        holding,
        newOffer,
        isPartlyRedeemed,
        ticket,
        parentSerials,
        memos,
        correction,
        correctionHolderId,
        documents);
  }

  public Receipt withMemos(Memos newMemos) {
    return new Receipt(
        goods,
        quantity,
        holding,
        offer,
        isPartlyRedeemed,
        ticket,
        parentSerials,
        newMemos,
        correction,
        correctionHolderId,
        documents);
  }

  /** Returns a copy with the mark {@code name} and no offer. */
  public Receipt withCorrection(String name, int holderId) {
    return new Receipt(
        goods,
        quantity,
        holding,
        null,
        isPartlyRedeemed,
        ticket,
        parentSerials,
        memos,
        name,
        holderId,
        documents);
  }

  public Receipt withDocuments(List<Document> newDocuments) {
    return new Receipt(
        goods,
        quantity,
        holding,
        offer,
        isPartlyRedeemed,
        ticket,
        parentSerials,
        memos,
        correction,
        correctionHolderId,
        newDocuments);
  }

  public byte[] encode() {
    boolean hasNote = !memos.note().isEmpty();
    ValueWriter writer = new ValueWriter();
    goods.write(writer);
    writer.writeNumber(quantity);
    holding.write(writer);
    Offer.writeOptional(offer, writer);
    writer.writeNumber(
        (isPartlyRedeemed ? PARTLY_REDEEMED : 0)
            | (memos.hasMemoKey() ? HAS_MEMO_KEY : 0)
            | (hasNote ? TEXT_IS_NOTE : 0)
            | (memos.isMovedOriginal() ? MOVED_ORIGINAL : 0)
            | (correction.isEmpty() ? 0 : HAS_CORRECTION)
            | (documents.isEmpty() ? 0 : HAS_DOCUMENTS));
    writer.writeText(ticket);
    writer.writeList(parentSerials, writer::writeNumber);
    writer.writeText(hasNote ? memos.note() : memos.inlineMemo());
    if (!correction.isEmpty()) {
      writer.writeText(correction);
    }
    Document.writeTrailingList(documents, writer);
    if (correctionHolderId != 0) {
      writer.writeNumber(correctionHolderId);
    }
    return writer.toBytes();
  }

  public static Receipt decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    Goods goods = Goods.read(reader);
    long quantity = reader.readNumber();
    Holding holding = Holding.read(reader);
    Offer offer = Offer.readOptional(reader);
    int flags =
        reader.readAtMost(
            PARTLY_REDEEMED
                | HAS_MEMO_KEY
                | TEXT_IS_NOTE
                | MOVED_ORIGINAL
                | HAS_CORRECTION
                | HAS_DOCUMENTS);
    String ticket = reader.readText();
    List<Long> parentSerials = reader.readList(reader::readNumber);
    String text = reader.readText();
    String correction = (flags & HAS_CORRECTION) == 0 ? "" : reader.readText();
    List<Document> documents =
        (flags & HAS_DOCUMENTS) == 0 ? List.of() : Document.readTrailingList(reader);
    boolean isNote = (flags & TEXT_IS_NOTE) != 0;
    Memos memos =
        new Memos(
            (flags & HAS_MEMO_KEY) != 0,
            (flags & MOVED_ORIGINAL) != 0,
            isNote ? "" : text,
            isNote ? text : "");
    return new Receipt(
        goods,
        quantity,
        holding,
        offer,
        (flags & PARTLY_REDEEMED) != 0,
        ticket,
        parentSerials,
        memos,
        correction,
        reader.hasMoreFields() ? reader.readInt() : 0,
        documents);
  }
}
