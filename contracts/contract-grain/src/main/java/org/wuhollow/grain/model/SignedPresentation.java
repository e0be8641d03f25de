package org.wuhollow.grain.model;

import java.util.List;

/**
 * The latest presentation under a credit, in a record that the beneficiary guards too.
 *
 * @param number 1 for the first presentation
 */
public record SignedPresentation(
    int number,
    int applicantId,
    Credit.Presentation presentation,
    boolean isReclaimed,
    List<Document> documents) {
  public SignedPresentation(int number, int applicantId, Credit.Presentation presentation) {
    this(number, applicantId, presentation, false, List.of());
  }

  public SignedPresentation toReclaimed() {
    return new SignedPresentation(number, applicantId, presentation, true, documents);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeNumber(number);
    writer.writeNumber(applicantId);
    presentation.write(writer);
    writer.writeBoolean(isReclaimed);
    Document.writeTrailingList(documents, writer);
    return writer.toBytes();
  }

  public static SignedPresentation decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new SignedPresentation(
        reader.readInt(),
        reader.readInt(),
        Credit.Presentation.read(reader),
        reader.hasMoreFields() && reader.readBoolean(),
        Document.readTrailingList(reader));
  }
}
