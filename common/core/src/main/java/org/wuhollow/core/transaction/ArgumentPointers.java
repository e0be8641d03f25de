package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * Encodes or decodes the values of one result that point to an argument instead of repeating it.
 * Each of the first 64 arguments serves once, so the values are never larger than their
 * transaction.
 */
final class ArgumentPointers {
  private static final int MIN_ARGUMENT_BYTES = 16;

  private final Supplier<List<Optional<ByteString>>> argumentSource;

  /** Null until the first use, since most results need no argument decoded. */
  private @Nullable List<Optional<ByteString>> arguments;

  /** Bit i is set once a value points to argument i. */
  private long usedArguments;

  ArgumentPointers(Supplier<List<Optional<ByteString>>> argumentSource) {
    this.argumentSource = argumentSource;
  }

  /** Returns {@code value} encoded around its longest available argument, or null without one. */
  @Nullable ByteString encodeValue(ByteString value) {
    int bestIndex = 0;
    int bestOffset = 0;
    int bestLength = 0;
    for (int i = 0; i < getArguments().size(); i++) {
      ByteString argument = findAvailableArgument(i);
      if (argument != null && argument.size() > bestLength && argument.size() <= value.size()) {
        int offset = findOffset(value, argument);
        if (offset >= 0) {
          bestIndex = i;
          bestOffset = offset;
          bestLength = argument.size();
        }
      }
    }
    if (bestLength == 0) {
      return null;
    }
    usedArguments |= 1L << bestIndex;
    return new ByteWriter()
        .writeBytes(value.substring(0, bestOffset))
        .writeUvarint(bestIndex)
        .writeBytes(value.substring(bestOffset + bestLength))
        .toByteString();
  }

  byte[] decodeValue(ByteReader reader) {
    ByteString prefix = reader.readBytes();
    int index = reader.readInt("argument_index", 0, getArguments().size() - 1);
    ByteString argument = findAvailableArgument(index);
    if (argument == null) {
      throw new MalformedDataException("argument " + index + " is too short or already used");
    }
    usedArguments |= 1L << index;
    ByteString suffix = reader.readBytes();
    byte[] value = new byte[prefix.size() + argument.size() + suffix.size()];
    prefix.copyTo(value, 0);
    argument.copyTo(value, prefix.size());
    suffix.copyTo(value, prefix.size() + argument.size());
    return value;
  }

  private List<Optional<ByteString>> getArguments() {
    if (arguments == null) {
      List<Optional<ByteString>> all = argumentSource.get();
      arguments = all.size() > Long.SIZE ? all.subList(0, Long.SIZE) : all;
    }
    return arguments;
  }

  private @Nullable ByteString findAvailableArgument(int index) {
    ByteString argument = getArguments().get(index).orElse(ByteString.EMPTY);
    return argument.size() >= MIN_ARGUMENT_BYTES && (usedArguments & (1L << index)) == 0
        ? argument
        : null;
  }

  /** Tries only the first match of the argument's start, since a full search can be quadratic. */
  private static int findOffset(ByteString value, ByteString argument) {
    ArrayView text = ArrayView.of(value);
    ArrayView part = ArrayView.of(argument);
    byte[] bytes = text.getArray();
    byte first = part.getArray()[part.getStart()];
    for (int start = text.getStart(); start <= text.getEnd() - argument.size(); start++) {
      if (bytes[start] == first) {
        int index =
            Arrays.mismatch(
                bytes,
                start,
                start + argument.size(),
                part.getArray(),
                part.getStart(),
                part.getEnd());
        if (index < 0 || index >= MIN_ARGUMENT_BYTES) {
          return index < 0 ? start - text.getStart() : -1;
        }
      }
    }
    return -1;
  }
}
