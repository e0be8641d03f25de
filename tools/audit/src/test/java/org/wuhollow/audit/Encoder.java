package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.io.ByteArrayOutputStream;
import java.util.Collection;
import java.util.function.Consumer;

/** Writes the compact encoding. */
final class Encoder {
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();

  void writeNumbers(long... numbers) {
    for (long number : numbers) {
      long rest = number;
      for (; Long.compareUnsigned(rest, 0x80) >= 0; rest >>>= 7) {
        output.write((int) (rest | 0x80));
      }
      output.write((int) rest);
    }
  }

  void writeSigned(long number) {
    writeNumbers((number << 1) ^ (number >> 63));
  }

  void writeRaw(ByteString bytes) {
    output.writeBytes(bytes.toByteArray());
  }

  void writeBytes(byte[] bytes) {
    writeNumbers(bytes.length);
    output.writeBytes(bytes);
  }

  <T> void writeList(Collection<T> items, Consumer<T> itemWriter) {
    writeNumbers(items.size());
    items.forEach(itemWriter);
  }

  ByteString toByteString() {
    return ByteString.copyFrom(output.toByteArray());
  }
}
