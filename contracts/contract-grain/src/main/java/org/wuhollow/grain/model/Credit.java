package org.wuhollow.grain.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The status of an opened letter of credit, which the bank alone guards.
 *
 * @param presentation the presentation that is pending or was honored
 * @param discrepancies those that the contract found in the pending presentation, or else the
 *     reasons for the refusal of the last one
 */
public record Credit(
    Status status,
    int applicantId,
    int beneficiaryId,
    @Nullable Presentation presentation,
    List<String> discrepancies) {

  /** OPEN to PRESENTED or CLOSED; PRESENTED to OPEN or HONORED; HONORED to CLOSED. */
  public enum Status {
    OPEN,
    PRESENTED,
    HONORED,
    CLOSED
  }

  /** A title, and the beneficiary's account at the bank that is to be paid for it. */
  public record Presentation(Title title, String account) {
    void write(ValueWriter writer) {
      writer.writeBoolean(title instanceof Title.OfShipment);
      switch (title) {
        case Title.OfReceipt receipt -> receipt.write(writer);
        case Title.OfShipment shipment -> shipment.write(writer);
      }
      writer.writeText(account);
    }

    static Presentation read(ValueReader reader) {
      Title title =
          reader.readBoolean() ? Title.OfShipment.read(reader) : Title.OfReceipt.read(reader);
      return new Presentation(title, reader.readText());
    }
  }

  public Credit {
    discrepancies = List.copyOf(discrepancies);
  }

  public Credit withStatus(Status newStatus) {
    return new Credit(newStatus, applicantId, beneficiaryId, presentation, discrepancies);
  }

  public Credit withPresentation(Presentation newPresentation, List<String> newDiscrepancies) {
    return new Credit(
        Status.PRESENTED, applicantId, beneficiaryId, newPresentation, newDiscrepancies);
  }

  public Credit withRefusal(List<String> newDiscrepancies) {
    return new Credit(Status.OPEN, applicantId, beneficiaryId, null, newDiscrepancies);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeEnum(status);
    writer.writeNumber(applicantId);
    writer.writeNumber(beneficiaryId);
    writer.writeOptional(presentation, present -> present.write(writer));
    writer.writeList(discrepancies, writer::writeText);
    return writer.toBytes();
  }

  public static Credit decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new Credit(
        reader.readEnum(List.of(Status.values())),
        reader.readInt(),
        reader.readInt(),
        reader.readOptional(() -> Presentation.read(reader)),
        reader.readList(reader::readText));
  }
}
