package org.wuhollow.audit.state;

import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.FieldWriter;

/** A whole state key with its value, in the encoding of a state file. Version 0 is a deletion. */
@SuppressWarnings("ArrayRecordComponent")
record StateRow(byte[] key, StateValue value) {
  static StateRow decode(Decoder decoder) {
    return new StateRow(decoder.readBytes(), decodeValue(decoder));
  }

  static StateValue decodeValue(Decoder decoder) {
    return new StateValue(decoder.readUvarint(), decoder.readIds(), decoder.readBytes());
  }

  static void skipValue(Decoder decoder) {
    decoder.readUvarint();
    for (int guardCount = decoder.readInt(); guardCount > 0; guardCount--) {
      decoder.readInt();
    }
    decoder.skipBytes();
  }

  boolean isDeletion() {
    return value.version() == 0;
  }

  void encodeTo(FieldWriter writer) {
    writer.writeBytes(key).writeUvarint(value.version()).writeUvarint(value.guards().size());
    value.guards().forEach(writer::writeUvarint);
    writer.writeBytes(value.value());
  }
}
