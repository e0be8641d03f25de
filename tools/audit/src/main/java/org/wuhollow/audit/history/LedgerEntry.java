package org.wuhollow.audit.history;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.model.CallModel;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A transaction with a final flag in the ledger.
 *
 * @param takenReference the reference that it took, or {@link JoinKey#NONE}
 * @param partialApplication how its changes differ from the expected ones; empty if they do not
 */
record LedgerEntry(
    JoinKey transactionId,
    Decision decision,
    JoinKey takenReference,
    String caller,
    Request request,
    String partialApplication)
    implements SpillFile.Encodable {
  static LedgerEntry summarizeTransaction(
      ValidatedTransaction validated,
      Transaction transaction,
      CallModel model,
      SecretOpener opener) {
    Proposal proposal = transaction.proposal();
    ValidityFlag flag = validated.verdict().flag();
    boolean takesReference =
        switch (flag) {
          case VALID, REJECTED, REFERENCE_CANCELLED -> true;
          // Only a proposal of rules version 2 has a checked height.
          case DELTA_NOT_INTEGER, DELTA_OUT_OF_BOUNDS -> proposal.checkedHeight() >= 0;
          default -> false;
        };
    return new LedgerEntry(
        JoinKey.ofHash(transaction.id()),
        new Decision(flag, validated.height(), validated.index()),
        takesReference
            ? JoinKey.ofReference(proposal.organizationId(), proposal.reference())
            : JoinKey.NONE,
        RecordedCall.formatCaller(proposal.organizationId(), proposal.identity()),
        Request.ofTransaction(transaction, opener),
        flag == ValidityFlag.VALID
            ? model.findPartialApplication(transaction, validated.changes()).orElse("")
            : "");
  }

  static LedgerEntry readFrom(CodedInputStream input) throws IOException {
    return new LedgerEntry(
        JoinKey.readFrom(input),
        Decision.readFrom(input),
        JoinKey.readFrom(input),
        input.readString(),
        Request.readFrom(input),
        input.readString());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    transactionId.writeTo(output);
    decision.writeTo(output);
    takenReference.writeTo(output);
    output.writeStringNoTag(caller);
    request.writeTo(output);

    output.writeStringNoTag(partialApplication);
  }
}
