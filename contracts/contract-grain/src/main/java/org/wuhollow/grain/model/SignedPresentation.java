package org.wuhollow.grain.model;

/**
 * The latest presentation under a credit, in a record that the beneficiary guards too.
 *
 * @param number 1 for the first presentation
 */
public record SignedPresentation(
    int number, int applicantId, Credit.Presentation presentation, boolean isReclaimed) {
  public SignedPresentation(int number, int applicantId, Credit.Presentation presentation) {
    this(number, applicantId, presentation, false);
  }

  public SignedPresentation toReclaimed() {
    return new SignedPresentation(number, applicantId, presentation, true);
  }

  public byte[] encode() {
    ValueWriter writer = new ValueWriter();
    writer.writeNumber(number);
    writer.writeNumber(applicantId);
    presentation.write(writer);
    writer.writeBoolean(isReclaimed);
    return writer.toBytes();
  }

  public static SignedPresentation decode(byte[] value) {
    ValueReader reader = new ValueReader(value);
    return new SignedPresentation(
        reader.readInt(),
        reader.readInt(),
        Credit.Presentation.read(reader),
        reader.hasMoreFields() && reader.readBoolean());
  }
}
