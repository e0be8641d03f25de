package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;

/** A transaction that a call submitted, and the final status that its client was told. */
record RecordedAttempt(
    JoinKey transactionId, CallName call, JoinKey operationKey, Decision reported)
    implements SpillFile.Encodable {
  static RecordedAttempt readFrom(CodedInputStream input) throws IOException {
    return new RecordedAttempt(
        JoinKey.readFrom(input),
        CallName.readFrom(input),
        JoinKey.readFrom(input),
        Decision.readFrom(input));
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    transactionId.writeTo(output);
    call.writeTo(output);
    operationKey.writeTo(output);
    reported.writeTo(output);
  }
}
