package org.wuhollow.audit.log;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.wuhollow.audit.format.Digest;

/**
 * Checks in constant memory that a run's keys ascend, and that its filter is that of those keys. A
 * lookup misses an entry otherwise.
 */
final class RunFilterCheck {
  static final int LINE_BYTES = 64;

  private final long lineCount;
  private final ByteBuffer line = ByteBuffer.allocate(LINE_BYTES);
  private final Digest expectedDigest = new Digest(Digest.AUDIT_SUMMARY);
  private final Digest storedDigest = new Digest(Digest.AUDIT_SUMMARY);
  private ByteString previousKey = ByteString.EMPTY;
  private long lineIndex;
  private long storedBytes;
  private boolean isAscending = true;

  RunFilterCheck(long filterBytes) {
    lineCount = filterBytes / LINE_BYTES;
  }

  void addKey(ByteString key) {
    isAscending &= ByteString.unsignedLexicographicalComparator().compare(previousKey, key) < 0;
    previousKey = key;
    ByteBuffer words = key.asReadOnlyByteBuffer();
    finishLinesBelow(Math.unsignedMultiplyHigh(words.getLong(), lineCount));
    long bitIndexes = words.getLong();
    for (int offset = 0; offset < LINE_BYTES; offset += Long.BYTES, bitIndexes >>>= 6) {
      line.putLong(offset, line.getLong(offset) | (1L << (bitIndexes & 63)));
    }
  }

  void addFilterPage(ByteBuffer content) {
    int length = Math.clamp(lineCount * LINE_BYTES - storedBytes, 0, content.remaining());
    storedDigest.addRaw(ByteString.copyFrom(content, length));
    storedBytes += length;
  }

  boolean findsAllKeys() {
    finishLinesBelow(lineCount);
    return isAscending && expectedDigest.finish().equals(storedDigest.finish());
  }

  private void finishLinesBelow(long endIndex) {
    for (; lineIndex < endIndex; lineIndex++) {
      expectedDigest.addRaw(line.array());
      Arrays.fill(line.array(), (byte) 0);
    }
  }
}
