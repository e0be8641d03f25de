package org.wuhollow.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.StringJoiner;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction with a final flag in the ledger.
 *
 * @param takenReference the reference that it took, or {@link JoinKey#NONE}
 * @param contractVersion 0 without a result, 1 if the code of version 1 ran, or else that of its
 *     result
 * @param changedTypes the first segments of the keys that it changed, in key order
 */
record LedgerEntry(
    JoinKey transactionId,
    Decision decision,
    JoinKey takenReference,
    String caller,
    long requestDigest,
    int contractVersion,
    String changedTypes)
    implements SpillFile.Encodable {
  static LedgerEntry summarizeTransaction(
      ValidatedTransaction validated, Transaction transaction, boolean isVersionOne) {
    Proposal proposal = transaction.proposal();
    ValidityFlag flag = validated.verdict().flag();
    boolean takesReference =
        switch (flag) {
          case VALID, REJECTED, REFERENCE_CANCELLED -> true;
          // Only a proposal of rules version 2 has a checked height.
          case DELTA_NOT_INTEGER, DELTA_OUT_OF_BOUNDS -> proposal.checkedHeight() >= 0;
          default -> false;
        };
    var changedTypes = new StringJoiner(", ");
    for (AppliedChange change : validated.changes()) {
      if (change.contractId() == proposal.contractId()) {
        String key = new String(change.key(), UTF_8);
        changedTypes.add(key.substring(0, Math.max(0, key.indexOf('/'))));
      }
    }
    return new LedgerEntry(
        JoinKey.ofHash(transaction.id()),
        new Decision(flag, validated.height(), validated.index()),
        takesReference
            ? JoinKey.ofReference(proposal.organizationId(), proposal.reference())
            : JoinKey.NONE,
        RecordedCall.formatCaller(proposal.organizationId(), proposal.identity()),
        JoinKey.digestRequest(proposal.contractId(), proposal.functionId(), proposal.arguments()),
        transaction.result() == null
            ? 0
            : isVersionOne ? 1 : transaction.result().contractVersion(),
        changedTypes.toString());
  }

  static LedgerEntry readFrom(CodedInputStream input) throws IOException {
    return new LedgerEntry(
        JoinKey.readFrom(input),
        Decision.readFrom(input),
        JoinKey.readFrom(input),
        input.readString(),
        input.readFixed64(),
        input.readUInt32(),
        input.readString());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    transactionId.writeTo(output);
    decision.writeTo(output);
    takenReference.writeTo(output);
    output.writeStringNoTag(caller);
    output.writeFixed64NoTag(requestDigest);
    output.writeUInt32NoTag(contractVersion);
    output.writeStringNoTag(changedTypes);
  }
}
