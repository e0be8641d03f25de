package org.wuhollow.core.secret;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * The public part of a secret value.
 *
 * @param type the decimals of an amount, or {@link #BYTE_STRING}
 * @param readers strictly ascending by organization
 * @param writerIndex the index in {@code readers} of the member that encrypted the value
 */
public record SecretHeader(int type, List<ReaderKey> readers, int writerIndex) {
  public static final int MAX_SCALE = 18;
  public static final int BYTE_STRING = 255;

  public boolean isAmount() {
    return type != BYTE_STRING;
  }

  public ReaderKey getWriter() {
    return readers.get(writerIndex);
  }

  public boolean hasReader(int organizationId) {
    return findReaderIndex(organizationId) >= 0;
  }

  public List<Integer> listReaderIds() {
    List<Integer> ids = new ArrayList<>(readers.size());
    readers.forEach(reader -> ids.add(reader.organizationId()));
    return ids;
  }

  /** Returns -1 if the organization is no reader. */
  int findReaderIndex(int organizationId) {
    for (int i = 0; i < readers.size(); i++) {
      if (readers.get(i).organizationId() == organizationId) {
        return i;
      }
    }
    return -1;
  }

  int getWrapCount() {
    return computeWrapCount(readers.size());
  }

  static int computeWrapCount(int readerCount) {
    return Math.max(1, readerCount - 1);
  }

  /** Returns the key that shares the wrap at {@code wrapIndex} with the writer. */
  ReaderKey getWrapReader(int wrapIndex) {
    return readers.get(wrapIndex < writerIndex || readers.size() == 1 ? wrapIndex : wrapIndex + 1);
  }

  /** Consumes a header, and returns its reader count. Throws {@link MalformedDataException}. */
  static int checkHeader(ByteReader reader) {
    int type = reader.readByte();
    if (type > MAX_SCALE && type != BYTE_STRING) {
      throw new MalformedDataException("unknown type " + type + " of a secret value");
    }
    int readerCount = reader.readInt("reader count", 1, reader.getRemaining());
    int previousId = 0;
    for (int i = 0; i < readerCount; i++) {
      int organizationId = reader.readInt();
      reader.readInt(); // key_number
      if (organizationId <= previousId) {
        throw new MalformedDataException("reader " + i + " of a secret value is out of order");
      }
      previousId = organizationId;
    }
    reader.readInt("writer_index", 0, readerCount - 1);
    return readerCount;
  }

  /** Decodes a header that {@link #checkHeader} accepts. */
  static SecretHeader decode(ByteReader reader) {
    int type = reader.readByte();
    var readers = new ReaderKey[reader.readInt()];
    for (int i = 0; i < readers.length; i++) {
      readers[i] = new ReaderKey(reader.readInt(), reader.readInt());
    }
    return new SecretHeader(type, Arrays.asList(readers), reader.readInt());
  }

  void encode(ByteWriter writer) {
    writer.writeByte(type).writeList(readers, ReaderKey::encode).writeUvarint(writerIndex);
  }
}
