package org.wuhollow.storage;

import com.google.protobuf.ByteString;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.crypto.Hash;

/**
 * A range of whole records in a chunk, which can be read and verified without the rest of it.
 *
 * @param hash the {@linkplain StateChunk#computeHash hash} of the range's bytes
 */
public record StatePage(int offset, int length, Hash hash) {
  private static final int TARGET_BYTES = 8 << 10;

  /** Returns the pages of {@code chunk} by their first keys, which do not retain its bytes. */
  public static NavigableMap<ByteString, StatePage> splitChunk(ByteString chunk) {
    NavigableMap<ByteString, StatePage> pages =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    var reader = new ByteReader(chunk);
    while (reader.getRemaining() > 0) {
      int startRemaining = reader.getRemaining();
      ByteString firstKey = ByteString.copyFrom(StateRecord.decode(reader).key().toByteArray());
      while (reader.getRemaining() > Math.max(0, startRemaining - TARGET_BYTES)) {
        var _ = StateRecord.decode(reader);
      }
      int offset = chunk.size() - startRemaining;
      int length = startRemaining - reader.getRemaining();
      Hash hash = StateChunk.computeHash(chunk.substring(offset, offset + length));
      pages.put(firstKey, new StatePage(offset, length, hash));
    }
    return pages;
  }
}
