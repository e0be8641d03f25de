package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/**
 * A row of a result's key table. Decoded keys and values are copies, so a cache can keep them.
 *
 * @param readVersion the version read, or {@link #NOT_READ}
 * @param change null if the key is only read
 */
public record KeyEntry(ByteString stateKey, long readVersion, @Nullable Change change) {
  public static final long NOT_READ = -1;

  private static final int READ_BIT = 0x08;
  private static final int NONE = 0;
  private static final int WRITE = 1;
  private static final int WRITE_WITH_GUARDS = 2;
  private static final int DELETE = 3;
  private static final int ADD = 4;

  /** Added to the kind of a write whose value points to an argument. */
  private static final int POINTER = 4;

  public boolean isRead() {
    return readVersion != NOT_READ;
  }

  static KeyEntry decode(int contractId, ArgumentPointers pointers, ByteReader reader) {
    ByteString stateKey = StateKeys.create(contractId, StateKeys.readKey(reader, 1));
    int operation = reader.readByte();
    if (operation == NONE) {
      throw new MalformedDataException("a key entry has neither a read nor a change");
    }
    long readVersion = (operation & READ_BIT) != 0 ? reader.readUvarint() : NOT_READ;
    return new KeyEntry(
        stateKey, readVersion, decodeChange(operation & ~READ_BIT, pointers, reader));
  }

  private static @Nullable Change decodeChange(
      int kind, ArgumentPointers pointers, ByteReader reader) {
    return switch (kind) {
      case NONE -> null;
      case WRITE -> new Change.Write(reader.readBytesCopy(), null);
      case WRITE_WITH_GUARDS -> {
        OrganizationSet guards = OrganizationSet.decode(reader);
        yield new Change.Write(reader.readBytesCopy(), guards);
      }
      case WRITE + POINTER -> new Change.Write(pointers.decodeValue(reader), null);
      case WRITE_WITH_GUARDS + POINTER -> {
        OrganizationSet guards = OrganizationSet.decode(reader);
        yield new Change.Write(pointers.decodeValue(reader), guards);
      }
      case DELETE -> new Change.Delete();
      case ADD -> {
        List<Delta> deltas = reader.readList(Delta::decode);
        if (deltas.isEmpty()) {
          throw new MalformedDataException("a key entry has an empty list of deltas");
        }
        yield new Change.Add(deltas);
      }
      default -> throw new MalformedDataException("unknown change kind " + kind);
    };
  }

  void encode(ArgumentPointers pointers, ByteWriter writer) {
    ByteString pointerValue =
        change instanceof Change.Write write ? pointers.encodeValue(write.value()) : null;
    int kind =
        switch (change) {
          case null -> NONE;
          case Change.Write write -> write.guards() == null ? WRITE : WRITE_WITH_GUARDS;
          case Change.Delete _ -> DELETE;
          case Change.Add _ -> ADD;
        };
    writer
        .writeBytes(StateKeys.getContractKey(stateKey))
        .writeByte((pointerValue == null ? kind : kind + POINTER) | (isRead() ? READ_BIT : 0));
    if (isRead()) {
      writer.writeUvarint(readVersion);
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
