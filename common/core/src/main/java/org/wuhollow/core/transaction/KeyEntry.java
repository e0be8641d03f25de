package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;

/**
 * A row of a result's key table. Decoded keys and values are copies, so a cache can keep them.
 *
 * @param readVersion the version read, or {@link #NOT_READ}
 * @param change null if the key is only read
 * @param readBounds null if the transaction states none
 */
public record KeyEntry(
    ByteString stateKey,
    long readVersion,
    @Nullable Change change,
    @Nullable ReadBounds readBounds) {
  public static final long NOT_READ = -1;

  static final int READ_BIT = 0x08;
  static final int BOUNDS_BIT = 0x10;
  static final int NONE = 0;
  static final int WRITE = 1;
  static final int WRITE_WITH_GUARDS = 2;
  static final int DELETE = 3;
  static final int ADD = 4;

  /** Added to the kind of a write whose value points to an argument. */
  static final int POINTER = 4;

  /** Creates an entry without read bounds. */
  public KeyEntry(ByteString stateKey, long readVersion, @Nullable Change change) {
    this(stateKey, readVersion, change, null);
  }

  public boolean isRead() {
    return readVersion != NOT_READ;
  }

  void encode(ArgumentPointers pointers, ByteWriter writer) {
    ByteString pointerValue =
        change instanceof Change.Write write ? pointers.encodeValue(write.value()) : null;
    int kind =
        switch (change) {
          case null -> NONE;
          case Change.Write write -> write.guards() == null ? WRITE : WRITE_WITH_GUARDS;
          case Change.Delete unused -> DELETE;
          case Change.Add unused -> ADD;
        };
    writer
        .writeBytes(StateKeys.getContractKey(stateKey))
        .writeByte(
            (pointerValue == null ? kind : kind + POINTER)
                | (isRead() ? READ_BIT : 0)
                | (readBounds == null ? 0 : BOUNDS_BIT));
    if (isRead()) {
      writer.writeUvarint(readVersion);
    }
    if (readBounds != null) {
      readBounds.encode(writer);
    }
    if (change instanceof Change.Write write) {
      if (write.guards() != null) {
        write.guards().encode(writer);
      }
      if (pointerValue == null) {
        writer.writeBytes(write.value());
      } else {
        writer.writeRaw(pointerValue);
      }
    } else if (change instanceof Change.Add add) {
      writer.writeList(add.deltas(), Delta::encode);
    }
  }
}
