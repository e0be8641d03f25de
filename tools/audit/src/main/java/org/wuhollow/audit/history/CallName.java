package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** Identifies a call by the index of its history file and its ID in that file. */
record CallName(int fileIndex, long callId, int functionId) implements SpillFile.Encodable {
  static CallName readFrom(CodedInputStream input) throws IOException {
    return new CallName(input.readUInt32(), input.readUInt64(), input.readUInt32());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    output.writeUInt32NoTag(fileIndex);
    output.writeUInt64NoTag(callId);
    output.writeUInt32NoTag(functionId);
  }
}
