package org.wuhollow.grain.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;

/** Decodes what {@link ValueWriter} wrote. Bad bytes cause an {@link IllegalArgumentException}. */
final class ValueReader {
  private final byte[] value;
  private int offset;

  ValueReader(byte[] value) {
    this.value = value;
    long version = readNumber();
    if (version != ValueWriter.FORMAT_VERSION) {
      throw new IllegalArgumentException("a grain value has the unknown format version " + version);
    }
  }

  long readNumber() {
    long number = 0;
    for (int shift = 0; shift < 63 && offset < value.length; shift += 7) {
      byte group = value[offset++];
      number |= (long) (group & 0x7f) << shift;
      if (group >= 0) {
        return number;
      }
    }
    throw createMalformedException();
  }

  /** Version 2 of the contract appends fields, which the records of version 1 lack. */
  boolean hasMoreFields() {
    return offset < value.length;
  }

  int readInt() {
    return readAtMost(Integer.MAX_VALUE);
  }

  boolean readBoolean() {
    return readAtMost(1) == 1;
  }

  <T> T readEnum(List<T> constants) {
    return constants.get(readAtMost(constants.size() - 1));
  }

  String readText() {
    int length = skipBytes();
    return length == 0 ? "" : new String(value, offset - length, length, UTF_8);
  }

  /** Returns the empty string if the record has ended. */
  String readTrailingText() {
    return hasMoreFields() ? readText() : "";
  }

  byte[] readBytes() {
    int length = skipBytes();
    return Arrays.copyOfRange(value, offset - length, offset);
  }

  /** Consumes a length and that many bytes, and returns the length. */
  private int skipBytes() {
    int length = readInt();
    if (length > value.length - offset) {
      throw createMalformedException();
    }
    offset += length;
    return length;
  }

  SecretAmount readAmount() {
    return SecretAmount.decode(readBytes());
  }

  <T> List<T> readList(Supplier<T> itemReader) {
    int count = readAtMost(value.length);
    if (count == 0) {
      return List.of();
    }
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(itemReader.get());
    }
    return items;
  }

  <T> @Nullable T readOptional(Supplier<T> itemReader) {
    return readBoolean() ? itemReader.get() : null;
  }

  int readAtMost(int maximum) {
    long number = readNumber();
    if (number > maximum) {
      throw createMalformedException();
    }
    return (int) number;
  }

  private IllegalArgumentException createMalformedException() {
    return new IllegalArgumentException("a grain value is malformed at offset " + offset);
  }
}
