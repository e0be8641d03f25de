package org.wuhollow.peer.history;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.transaction.Versions;

/**
 * The keys of a store. A <em>temporal</em> entry holds from a start version up to but excluding an
 * end version. While it holds, it is <em>open</em>. A <em>closed</em> one is filed under the
 * smallest aligned window of 2^8, 2^12, ... heights that contains both its versions, so a read at
 * any height consults one window of each size, however long the ledger is.
 *
 * <pre>
 * O logical_key                        start version, payload
 * C window_bits window logical_key end start version, payload
 * H height                             block time
 * L space ~height kind                 a block's changes of sums, or a checkpoint's marker
 * M                                    StoreHead
 * P account version sequence           a posting
 * U account version sequence           the ciphertext of a posting that did not decrypt
 * </pre>
 *
 * A logical key is a space's byte and then parts, encoded so that none is a prefix of another.
 */
final class StoreKeys {
  static final int MIN_WINDOW_BITS = 8;
  static final int WINDOW_STEP_BITS = 4;

  static final byte CLOSED = 'C';
  static final byte BLOCK_TIME = 'H';
  static final byte SUM_LOG = 'L';
  static final byte HEAD = 'M';
  static final byte OPEN = 'O';
  static final byte POSTING = 'P';
  static final byte UNDECRYPTED = 'U';

  /** The spaces of logical keys. */
  static final byte INVARIANT = 'i';

  static final byte ROW = 'r';
  static final byte TOTAL = 's';
  static final byte TERM = 't';
  static final byte TIME = 'z';

  private static final byte ESCAPED_ZERO = (byte) 0xff;
  private static final byte TERMINATOR = 1;

  private StoreKeys() {}

  static byte[] createKey(byte space, ByteString part) {
    byte[] key = new byte[part.size() + 3];
    key[0] = space;
    part.copyTo(key, 1);
    key[key.length - 1] = TERMINATOR;
    for (int index = 1; index < key.length - 2; index++) {
      if (key[index] == 0) {
        return writePart(new ByteWriter().writeByte(space), part.toByteArray()).toByteArray();
      }
    }
    return key;
  }

  /** Returns {@code prefix} followed by the parts of {@code logicalKey}. */
  static byte[] appendParts(byte[] prefix, byte[] logicalKey) {
    byte[] key = Arrays.copyOf(prefix, prefix.length + logicalKey.length - 1);
    System.arraycopy(logicalKey, 1, key, prefix.length, logicalKey.length - 1);
    return key;
  }

  static byte[] createTermKey(ByteString term, ByteString key) {
    return appendParts(createKey(TERM, term), createKey(ROW, key));
  }

  /** Returns a key above those of {@code term}, and below those of every higher term. */
  static byte[] createTermEnd(ByteString term) {
    byte[] key = createKey(TERM, term);
    key[key.length - 1]++;
    return key;
  }

  /** Returns a key above those of {@code space}. */
  static byte[] createSpaceEnd(byte space) {
    return new byte[] {(byte) (space + 1)};
  }

  /** Later times sort first, so that a seek finds the last one up to {@code timeMs}. */
  static byte[] createTimeKey(long timeMs) {
    return createNumberKey(TIME, ~timeMs);
  }

  static byte[] createNumberKey(byte space, long number) {
    return new ByteWriter(1 + Long.BYTES).writeByte(space).writeLong(number).toByteArray();
  }

  static byte[] createOpenKey(byte[] logicalKey) {
    return Bytes.concat(new byte[] {OPEN}, logicalKey);
  }

  /** Returns the number of a closed entry's window, followed by a byte with its bits. */
  static long findWindowId(long startVersion, long endVersion) {
    long endHeight = Versions.getHeight(endVersion);
    int windowBits = MIN_WINDOW_BITS;
    while ((Versions.getHeight(startVersion) ^ endHeight) >>> windowBits != 0) {
      windowBits += WINDOW_STEP_BITS;
    }
    return endHeight >>> windowBits << Byte.SIZE | windowBits;
  }

  static byte[] createWindowPrefix(long windowId) {
    int windowBits = (int) windowId & 0xff;
    return startWindowKey(windowBits, windowId >>> Byte.SIZE << windowBits).toByteArray();
  }

  static ByteWriter startWindowKey(int windowBits, long height) {
    return new ByteWriter(96)
        .writeByte(CLOSED)
        .writeByte(windowBits)
        .writeUvarint(height >>> windowBits);
  }

  static ByteString readPart(ByteReader reader) {
    var part = new ByteWriter(reader.getRemaining());
    while (true) {
      int next = reader.readByte();
      if (next == 0 && reader.readByte() == TERMINATOR) {
        return part.toByteString();
      }
      part.writeByte(next);
    }
  }

  /** Returns a reader of the parts of {@code logicalKey}. */
  static ByteReader openParts(byte[] logicalKey) {
    return new ByteReader(logicalKey, 1, logicalKey.length);
  }

  static boolean hasPrefix(byte[] key, byte[] prefix) {
    return key.length >= prefix.length
        && Arrays.equals(key, 0, prefix.length, prefix, 0, prefix.length);
  }

  static ByteWriter writePart(ByteWriter writer, byte[] bytes) {
    int start = 0;
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == 0) {
        writer.writeRaw(bytes, start, index + 1 - start).writeByte(ESCAPED_ZERO);
        start = index + 1;
      }
    }
    return writer.writeRaw(bytes, start, bytes.length - start).writeByte(0).writeByte(TERMINATOR);
  }
}
