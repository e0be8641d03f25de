package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.List;
import java.util.OptionalInt;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/** How the return value and the rejection of an atomic transaction refer to its operations. */
public final class OperationResults {
  private static final Pattern PREFIX = Pattern.compile("operations\\[([0-9]{1,3})] \\(");

  private OperationResults() {}

  /** Returns the transaction's return value. That of a single operation is its own. */
  public static ByteString joinReturnValues(List<ByteString> values) {
    return values.size() == 1
        ? values.getFirst()
        : new ByteWriter()
            .writeList(values, (value, writer) -> writer.writeBytes(value))
            .toByteString();
  }

  /** Returns one value per operation; all are empty unless {@code returnValue} has that many. */
  public static List<ByteString> splitReturnValue(ByteString returnValue, int operationCount) {
    if (operationCount == 1) {
      return List.of(returnValue);
    }
    List<ByteString> empty = Collections.nCopies(operationCount, ByteString.EMPTY);
    try {
      List<ByteString> values = new ByteReader(returnValue).readList(ByteReader::readBytes);
      return values.size() == operationCount ? values : empty;
    } catch (MalformedDataException e) {
      return empty;
    }
  }

  /** Returns {@code message} after the index and the function of its operation. */
  public static String formatMessage(int operationIndex, String functionName, String message) {
    return "operations[" + operationIndex + "] (" + functionName + "): " + message;
  }

  /** Returns nothing if the message is about the whole transaction. */
  public static OptionalInt findOperationIndex(String message) {
    Matcher matcher = PREFIX.matcher(message);
    return matcher.lookingAt()
        ? OptionalInt.of(Integer.parseInt(matcher.group(1)))
        : OptionalInt.empty();
  }
}
