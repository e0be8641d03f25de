package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * Encodes the operations and permits of an atomic proposal as the arguments of one reserved
 * function. The first argument is their directory.
 */
public final class AtomicCalls {
  public static final int CONTRACT_ID = StateKeys.IDENTITY_CONTRACT_ID;
  public static final int FUNCTION_ID = Integer.MAX_VALUE - 1;

  /** Of operations and permits together. */
  public static final int MAX_CALL_COUNT = 256;

  private AtomicCalls() {}

  public static boolean isReservedFunction(int contractId, int functionId) {
    return contractId == CONTRACT_ID && functionId == FUNCTION_ID;
  }

  /** Returns the proposal's arguments. The calls' {@code firstArgumentIndex} is ignored. */
  public static List<Optional<ByteString>> encodeArguments(List<FunctionCall> calls) {
    var directory = new ByteWriter();
    directory.writeList(
        calls,
        (call, writer) ->
            writer
                .writeByte(call.contractId())
                .writeUvarint(call.functionId())
                .writeUvarint(2L * call.arguments().size() + (call.isPermit() ? 1 : 0)));
    List<Optional<ByteString>> arguments = new ArrayList<>();
    arguments.add(Optional.of(directory.toByteString()));
    calls.forEach(call -> arguments.addAll(call.arguments()));
    return arguments;
  }

  /**
   * Returns the operations and permits of any proposal. One of the reserved function without a
   * well-formed directory is a plain call, of a function that does not exist.
   */
  public static List<FunctionCall> decodeCalls(
      int contractId, int functionId, List<Optional<ByteString>> arguments) {
    List<FunctionCall> plain =
        List.of(new FunctionCall(contractId, functionId, 0, arguments, false));
    if (!isReservedFunction(contractId, functionId) || arguments.isEmpty()) {
      return plain;
    }
    try {
      return decodeDirectory(arguments);
    } catch (MalformedDataException e) {
      return plain;
    }
  }

  static int getMaxArgumentCount(int contractId, int functionId) {
    return isReservedFunction(contractId, functionId)
        ? 1 + MAX_CALL_COUNT * Proposal.MAX_ARGUMENTS
        : Proposal.MAX_ARGUMENTS;
  }

  private static List<FunctionCall> decodeDirectory(List<Optional<ByteString>> arguments) {
    var reader = new ByteReader(arguments.getFirst().orElse(ByteString.EMPTY));
    int callCount = reader.readInt("call count", 1, MAX_CALL_COUNT);
    List<FunctionCall> calls = new ArrayList<>(callCount);
    int startIndex = 1;
    for (int i = 0; i < callCount; i++) {
      int contractId = reader.readByte();
      int functionId = reader.readInt();
      int code = reader.readInt("argument count", 0, 2 * Proposal.MAX_ARGUMENTS + 1);
      int endIndex = startIndex + code / 2;
      boolean isPermit = code % 2 == 1;
      if (contractId == CONTRACT_ID || endIndex > arguments.size() || (isPermit && i == 0)) {
        throw new MalformedDataException("call " + i + " of the directory is malformed");
      }
      calls.add(
          new FunctionCall(
              contractId,
              functionId,
              startIndex,
              arguments.subList(startIndex, endIndex),
              isPermit));
      startIndex = endIndex;
    }
    reader.requireEnd();
    if (startIndex != arguments.size()) {
      throw new MalformedDataException("the directory does not cover all arguments");
    }
    return calls;
  }
}
