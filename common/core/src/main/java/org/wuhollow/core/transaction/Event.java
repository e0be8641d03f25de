package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/** A message from a contract to subscribers. */
public record Event(ByteString name, ByteString payload) {
  static Event decode(ByteReader reader) {
    return new Event(reader.readBytes(), reader.readBytes());
  }

  void encode(ByteWriter writer) {
    writer.writeBytes(name).writeBytes(payload);
  }
}
