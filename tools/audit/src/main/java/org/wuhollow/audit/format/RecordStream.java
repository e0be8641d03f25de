package org.wuhollow.audit.format;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** The framing of an audit checkpoint: records with a 4-byte length, and lists of them. */
public final class RecordStream {
  private RecordStream() {}

  public static void writeRecord(DataOutputStream output, FieldWriter record) throws IOException {
    output.writeInt(record.size());
    record.toByteString().writeTo(output);
  }

  public static Decoder readRecord(DataInputStream input) throws IOException {
    int length = input.readInt();
    // readNBytes allocates only as much as the stream holds.
    byte[] record = input.readNBytes(Math.max(0, length));
    BadDataException.require(record.length == length, "a record's length is out of range");
    return new Decoder(record);
  }

  /** Writes one record for each entry. */
  public static <K, V> void writeEntries(
      DataOutputStream output, Map<K, V> entries, BiFunction<K, V, FieldWriter> encoder)
      throws IOException {
    output.writeInt(entries.size());
    for (Map.Entry<K, V> entry : entries.entrySet()) {
      writeRecord(output, encoder.apply(entry.getKey(), entry.getValue()));
    }
  }

  public static void readEntries(DataInputStream input, Consumer<Decoder> consumer)
      throws IOException {
    for (int count = input.readInt(); count > 0; count--) {
      consumer.accept(readRecord(input));
    }
  }
}
