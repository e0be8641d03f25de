package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;

/**
 * A function that ran in a transaction, and its share of the effects. Like the rest of a result, it
 * is what the endorsers state.
 *
 * @param operationIndex the operation that it is, or whose contract called it
 * @param isNested whether a contract called it
 * @param keyIndexes the keys that it changed; one with deltas is listed once per delta, in order
 * @param paymentCount how many payments it made, after those of the earlier calls
 * @param eventCount how many events it emitted, after those of its contract's earlier calls
 * @param interimValues what it left in each key without deltas that a later call changes
 * @param nestedReturnValue empty unless it is nested
 */
public record ExecutedCall(
    FunctionCall function,
    int operationIndex,
    boolean isNested,
    List<Integer> keyIndexes,
    int paymentCount,
    int eventCount,
    List<InterimValue> interimValues,
    ByteString nestedReturnValue) {

  /**
   * A key's state between two calls. {@code write} is null for a deleted key, and has its guards.
   */
  public record InterimValue(int keyIndex, Change.@Nullable Write write) {
    private static InterimValue decode(ByteReader reader, int keyCount) {
      int code = reader.readInt("key_index", 0, 2 * keyCount - 1);
      if (code % 2 == 0) {
        return new InterimValue(code / 2, null);
      }
      OrganizationSet guards = OrganizationSet.decode(reader);
      return new InterimValue(code / 2, new Change.Write(reader.readBytes(), guards));
    }

    private void encode(ByteWriter writer) {
      writer.writeUvarint(2L * keyIndex + (write == null ? 0 : 1));
      if (write != null) {
        Objects.requireNonNull(write.guards()).encode(writer);
        writer.writeBytes(write.value());
      }
    }
  }

  /** Describes an operation whose changes are final. */
  public static ExecutedCall ofOperation(
      FunctionCall function,
      int operationIndex,
      List<Integer> keyIndexes,
      int paymentCount,
      int eventCount) {
    return new ExecutedCall(
        function,
        operationIndex,
        false,
        keyIndexes,
        paymentCount,
        eventCount,
        List.of(),
        ByteString.EMPTY);
  }

  static ExecutedCall decode(ByteReader reader, List<FunctionCall> operations, int keyCount) {
    int code = reader.readInt("operation_index", 0, 2 * operations.size() - 1);
    boolean isNested = code % 2 == 1;
    FunctionCall function =
        isNested
            ? new FunctionCall(
                reader.readByte(),
                reader.readInt(),
                reader.readInt(
                    "first_argument_index", 0, AtomicCalls.MAX_CALL_COUNT * Proposal.MAX_ARGUMENTS),
                reader.readList(
                    "argument count", Proposal.MAX_ARGUMENTS, ProposalView::readArgument),
                false)
            : operations.get(code / 2);
    return new ExecutedCall(
        function,
        code / 2,
        isNested,
        reader.readList(input -> input.readInt("key_index", 0, keyCount - 1)),
        reader.readInt(),
        reader.readInt(),
        reader.readList(input -> InterimValue.decode(input, keyCount)),
        isNested ? reader.readBytes() : ByteString.EMPTY);
  }

  void encode(ByteWriter writer) {
    writer.writeUvarint(2L * operationIndex + (isNested ? 1 : 0));
    if (isNested) {
      writer
          .writeByte(function.contractId())
          .writeUvarint(function.functionId())
          .writeUvarint(function.firstArgumentIndex())
          .writeList(function.arguments(), Proposal::encodeArgument);
    }
    writer
        .writeList(keyIndexes, (index, output) -> output.writeUvarint(index))
        .writeUvarint(paymentCount)
        .writeUvarint(eventCount)
        .writeList(interimValues, InterimValue::encode);
    if (isNested) {
      writer.writeBytes(nestedReturnValue);
    }
  }
}
