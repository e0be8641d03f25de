package org.wuhollow.storage;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;

/**
 * One key of a state file.
 *
 * @param key the state key: the contract ID's byte, then the contract's key
 * @param version 1 in an initial state
 */
public record StateRecord(
    ByteString key, long version, OrganizationSet storedGuards, ByteString value) {

  static StateRecord decode(ByteReader reader) {
    return new StateRecord(
        reader.readBytes(),
        reader.readUvarint(),
        OrganizationSet.decode(reader),
        reader.readBytes());
  }

  void encode(ByteWriter writer) {
    writer.writeBytes(key).writeUvarint(version);
    storedGuards.encode(writer);
    writer.writeBytes(value);
  }
}
