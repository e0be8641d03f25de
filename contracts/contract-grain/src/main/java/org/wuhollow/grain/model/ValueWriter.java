package org.wuhollow.grain.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.SecretAmount;

/** Encodes a value: a format version, then fields without tags. */
final class ValueWriter {
  static final int FORMAT_VERSION = 1;

  private byte[] buffer = new byte[64];
  private int length;

  ValueWriter() {
    writeNumber(FORMAT_VERSION);
  }

  /** Writes a number in base 128, least significant group first. */
  void writeNumber(long number) {
    if (number < 0) {
      throw new IllegalArgumentException("number must not be negative, but is " + number);
    }
    ensureCapacity(9);
    long rest = number;
    for (; rest >= 0x80; rest >>>= 7) {
      buffer[length++] = (byte) (rest | 0x80);
    }
    buffer[length++] = (byte) rest;
  }

  void writeBoolean(boolean value) {
    writeNumber(value ? 1 : 0);
  }

  @SuppressWarnings("EnumOrdinal")
  void writeEnum(Enum<?> constant) {
    writeNumber(constant.ordinal());
  }

  void writeText(String text) {
    writeBytes(text.getBytes(UTF_8));
  }

  /** Writes a record's last field, which takes no byte if it is empty. */
  void writeTrailingText(String text) {
    if (!text.isEmpty()) {
      writeText(text);
    }
  }

  void writeBytes(byte[] encoded) {
    writeNumber(encoded.length);
    ensureCapacity(encoded.length);
    System.arraycopy(encoded, 0, buffer, length, encoded.length);
    length += encoded.length;
  }

  /** Writes a public or an encrypted amount. */
  void writeAmount(SecretAmount amount) {
    writeBytes(
        amount instanceof SecretAmount.Public known
            ? known.encode()
            : ((SecretAmount.Stored) amount).encoded());
  }

  <T> void writeList(List<T> items, Consumer<T> itemWriter) {
    writeNumber(items.size());
    items.forEach(itemWriter);
  }

  <T> void writeOptional(@Nullable T item, Consumer<T> itemWriter) {
    writeBoolean(item != null);
    if (item != null) {
      itemWriter.accept(item);
    }
  }

  byte[] toBytes() {
    return Arrays.copyOf(buffer, length);
  }

  private void ensureCapacity(int byteCount) {
    if (length + byteCount > buffer.length) {
      buffer = Arrays.copyOf(buffer, 2 * (length + byteCount));
    }
  }
}
