package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.Comparator;
import org.wuhollow.protocol.ValidityFlag;

/** A final flag and its position. */
record Decision(ValidityFlag flag, long height, int index) implements SpillFile.Encodable {
  static final Decision EXPIRED = new Decision(ValidityFlag.VALIDITY_FLAG_UNSPECIFIED, 0, 0);

  /** No final status was reported. */
  static final Decision UNKNOWN = new Decision(ValidityFlag.VALIDITY_FLAG_UNSPECIFIED, 0, 1);

  static final Comparator<Decision> LEDGER_ORDER =
      Comparator.comparingLong(Decision::height).thenComparingInt(Decision::index);

  static Decision readFrom(CodedInputStream input) throws IOException {
    return new Decision(
        ValidityFlag.forNumber(input.readUInt32()), input.readUInt64(), input.readUInt32());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(flag.getNumber());
    output.writeUInt64NoTag(height);
    output.writeUInt32NoTag(index);
  }

  boolean isValid() {
    return flag == ValidityFlag.VALID;
  }

  @Override
  public String toString() {
    return equals(EXPIRED) ? "EXPIRED" : flag + " at block " + height + ", index " + index;
  }
}
