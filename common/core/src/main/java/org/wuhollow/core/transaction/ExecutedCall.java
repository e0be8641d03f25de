package org.wuhollow.core.transaction;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * A function that ran in a transaction, and its share of the effects. Like the rest of a result, it
 * is what the endorsers state.
 *
 * @param operationIndex the operation that it is, or whose contract called it
 * @param isNested whether a contract called it
 * @param keyIndexes the keys that it changed; one with deltas is listed once per delta, in order
 * @param paymentCount how many payments it made, after those of the earlier calls
 */
public record ExecutedCall(
    FunctionCall function,
    int operationIndex,
    boolean isNested,
    List<Integer> keyIndexes,
    int paymentCount) {

  /** Returns null if none of {@code calls} states a change of that key. */
  public static @Nullable ExecutedCall findLastChanging(List<ExecutedCall> calls, int keyIndex) {
    for (ExecutedCall call : calls.reversed()) {
      if (call.keyIndexes.contains(keyIndex)) {
        return call;
      }
    }
    return null;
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
        reader.readInt());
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
        .writeUvarint(paymentCount);
  }
}
