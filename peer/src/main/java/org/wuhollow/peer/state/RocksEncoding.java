package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/** The bytes that the state store gives to RocksDB. */
final class RocksEncoding {
  /** No state key is empty, and every scan starts above the empty key. */
  static final byte[] SAVEPOINT_KEY = new byte[0];

  private static final int BATCH_HEADER_BYTES = 12;
  private static final int DELETE_RECORD = 0;
  private static final int PUT_RECORD = 1;
  private static final int ESTIMATED_CHANGE_BYTES = 128;

  private RocksEncoding() {}

  static byte[] encodeEntry(StateEntry entry) {
    ByteWriter writer = new ByteWriter(entry.value().size() + 32);
    writeEntryPrefix(entry, writer);
    return writer.writeRaw(entry.value()).toByteArray();
  }

  static @Nullable StateEntry decodeEntry(byte @Nullable [] bytes) {
    return bytes == null ? null : decodePresentEntry(bytes);
  }

  static StateEntry decodePresentEntry(byte[] bytes) {
    try {
      ByteReader reader = new ByteReader(bytes);
      long version = reader.readUvarint();
      OrganizationSet guards = OrganizationSet.decode(reader);
      ByteString value = reader.readRaw(reader.getRemaining());
      return new StateEntry(version, guards, value);
    } catch (MalformedDataException e) {
      throw new StateDamagedException("the state store holds a malformed entry", e);
    }
  }

  /**
   * Returns a write batch in RocksDB's serialized form, which is that of its log files and so is
   * stable. Building it here costs one JNI call per batch instead of one per key.
   */
  static byte[] encodeWriteBatch(List<StateChange> changes, byte[] savepoint) {
    ByteWriter batch = new ByteWriter(ESTIMATED_CHANGE_BYTES * (changes.size() + 2));
    ByteBuffer header = ByteBuffer.allocate(BATCH_HEADER_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    batch.writeRaw(header.putLong(0).putInt(changes.size() + 1).array());
    ByteWriter prefix = new ByteWriter();
    for (StateChange change : changes) {
      StateEntry entry = change.entry();
      batch.writeByte(entry == null ? DELETE_RECORD : PUT_RECORD);
      batch.writeBytes(change.key().getBytes());
      if (entry != null) {
        prefix.clear();
        writeEntryPrefix(entry, prefix);
        batch.writeUvarint((long) prefix.size() + entry.value().size());
        writeEntryPrefix(entry, batch);
        batch.writeRaw(entry.value());
      }
    }
    return batch
        .writeByte(PUT_RECORD)
        .writeBytes(SAVEPOINT_KEY)
        .writeBytes(savepoint)
        .toByteArray();
  }

  private static void writeEntryPrefix(StateEntry entry, ByteWriter writer) {
    entry.storedGuards().encode(writer.writeUvarint(entry.version()));
  }
}
