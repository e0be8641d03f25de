package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;

/**
 * One call of an operation, and the outcome that its client was told.
 *
 * @param operationKey shared by the calls under one reference; unique for a call without one
 * @param caller the organization's ID and the identity
 * @param deniesApplication whether the message says that the operation was not applied
 */
record RecordedCall(
    JoinKey operationKey,
    CallName name,
    String caller,
    Request request,
    boolean hasReference,
    boolean isCancellation,
    Kind outcome,
    boolean deniesApplication,
    JoinKey transactionId,
    long height,
    int index)
    implements SpillFile.Encodable {
  static String formatCaller(int organizationId, String identity) {
    return organizationId + "/" + identity;
  }

  static RecordedCall readFrom(CodedInputStream input) throws IOException {
    return new RecordedCall(
        JoinKey.readFrom(input),
        CallName.readFrom(input),
        input.readString(),
        Request.readFrom(input),
        input.readBool(),
        input.readBool(),
        Kind.forNumber(input.readUInt32()),
        input.readBool(),
        JoinKey.readFrom(input),
        input.readUInt64(),
        input.readUInt32());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    operationKey.writeTo(output);
    name.writeTo(output);
    output.writeStringNoTag(caller);
    request.writeTo(output);

    output.writeBoolNoTag(hasReference);
    output.writeBoolNoTag(isCancellation);
    output.writeUInt32NoTag(outcome.getNumber());
    output.writeBoolNoTag(deniesApplication);
    transactionId.writeTo(output);
    output.writeUInt64NoTag(height);
    output.writeUInt32NoTag(index);
  }
}
