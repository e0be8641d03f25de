package org.wuhollow.audit.history;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.SecretValue;
import org.wuhollow.audit.secret.Plaintexts;
import org.wuhollow.audit.secret.SecretOpener;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.protocol.HistoryEvent;

/**
 * A function and its arguments, as a client passed them or as the ledger holds them. An empty
 * argument equals an omitted one, and a long one is replaced by its hash.
 */
record Request(ByteString encoded) implements SpillFile.Encodable {

  /** No longer text has a canonical form other than itself. */
  private static final int MAX_TEXT_BYTES = 64;

  private enum Kind {
    TEXT,
    DECRYPTED,
    UNREADABLE
  }

  /** The outcome of a comparison. */
  enum Match {
    EQUAL,
    /** Equal, except that no key opens a secret argument. */
    UNKNOWN,
    DIFFERENT
  }

  static Request ofCall(int contractId, HistoryEvent.Call call) {
    FieldWriter writer = new FieldWriter();
    for (int operation = 0; operation <= call.getFurtherOperationsCount(); operation++) {
      writeFunction(writer, operation, contractId, call.getFunctionId());
      List<String> arguments =
          operation == 0
              ? call.getArgumentsList()
              : call.getFurtherOperations(operation - 1).getValuesList();
      for (int index = 0; index < arguments.size(); index++) {
        if (!arguments.get(index).isEmpty()) {
          writeArgument(writer, index, Kind.TEXT, ByteString.copyFromUtf8(arguments.get(index)));
        }
      }
    }
    return new Request(writer.toByteString());
  }

  static Request ofTransaction(Transaction transaction, SecretOpener opener) {
    FieldWriter writer = new FieldWriter();
    int operationIndex = 0;
    for (Proposal.Operation operation : transaction.proposal().listOperations()) {
      Proposal proposal = operation.proposal();
      writeFunction(writer, operationIndex++, proposal.contractId(), proposal.functionId());
      for (int index = 0; index < proposal.arguments().size(); index++) {
        String argument = proposal.arguments().get(index);
        Optional<SecretValue> secret =
            transaction.getSecrets().findArgument(operation.firstArgumentIndex() + index);
        if (secret.isPresent()) {
          Optional<ByteString> text = opener.findPlaintext(secret.get());
          writeArgument(
              writer,
              index,
              text.isPresent() ? Kind.DECRYPTED : Kind.UNREADABLE,
              text.orElse(ByteString.EMPTY));
        } else if (argument != null && !argument.isEmpty()) {
          writeArgument(writer, index, Kind.TEXT, ByteString.copyFromUtf8(argument));
        }
      }
    }
    return new Request(writer.toByteString());
  }

  /** A further operation starts with an argument at an index that no parameter has. */
  private static void writeFunction(
      FieldWriter writer, int operationIndex, int contractId, int functionId) {
    if (operationIndex == 0) {
      writer
          .writeUvarint(Integer.toUnsignedLong(contractId))
          .writeUvarint(Integer.toUnsignedLong(functionId));
    } else {
      writeArgument(
          writer,
          Integer.MAX_VALUE,
          Kind.TEXT,
          ByteString.copyFromUtf8(contractId + "/" + functionId));
    }
  }

  /** This request must be a transaction's, and {@code call} a client's. */
  Match compareWith(Request call) {
    if (equals(call)) {
      return Match.EQUAL;
    }
    var stored = new Decoder(encoded.toByteArray());
    var passed = new Decoder(call.encoded.toByteArray());
    boolean isEqual = stored.readUvarint() == passed.readUvarint(); // contract
    isEqual &= stored.readUvarint() == passed.readUvarint(); // function
    boolean isReadable = true;
    while (isEqual && stored.hasRemaining() && passed.hasRemaining()) {
      isEqual = stored.readInt() == passed.readInt(); // index
      Kind kind = Kind.values()[stored.readInt()];
      passed.readInt(); // kind
      ByteString storedText = ByteString.copyFrom(stored.readBytes());
      ByteString passedText = ByteString.copyFrom(passed.readBytes());
      isReadable &= kind != Kind.UNREADABLE;
      // The ledger holds a secret amount only in its canonical form.
      isEqual &=
          kind == Kind.UNREADABLE
              || storedText.equals(passedText)
              || (kind == Kind.DECRYPTED
                  && storedText.equals(Plaintexts.canonicalizeText(passedText)));
    }
    if (!isEqual || stored.hasRemaining() || passed.hasRemaining()) {
      return Match.DIFFERENT;
    }
    return isReadable ? Match.EQUAL : Match.UNKNOWN;
  }

  static Request readFrom(CodedInputStream input) throws IOException {
    return new Request(input.readBytes());
  }

  @Override
  public void writeTo(CodedOutputStream output) throws IOException {
    output.writeBytesNoTag(encoded);
  }

  @SuppressWarnings("EnumOrdinal") // The encoding does not outlive the process.
  private static void writeArgument(FieldWriter writer, int index, Kind kind, ByteString text) {
    writer
        .writeUvarint(index)
        .writeUvarint(kind.ordinal())
        .writeBytes(
            text.size() > MAX_TEXT_BYTES ? Digest.compute(Digest.AUDIT_SUMMARY, text) : text);
  }
}
