package org.wuhollow.peer.run;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteOrder;

/**
 * A split-block Bloom filter outside the heap. A key sets one bit in each word of one cache line.
 * With 16 bits per key, about 0.1% of absent keys pass. Each of those costs disk reads, so the
 * state store's one-word filter, which passes five times as many, does not suit.
 */
final class KeyFilter implements AutoCloseable {
  private static final int LINE_WORDS = 8;
  static final int LINE_BYTES = LINE_WORDS * Long.BYTES;
  private static final int KEYS_PER_LINE = 32;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  private final Arena arena = Arena.ofShared();
  private final MemorySegment lines;

  KeyFilter(long keyCapacity) {
    lines = arena.allocate(computeSizeBytes(keyCapacity), LINE_BYTES);
  }

  static long computeSizeBytes(long keyCapacity) {
    return (keyCapacity / KEYS_PER_LINE + 1) * LINE_BYTES;
  }

  MemorySegment getBytes() {
    return lines;
  }

  void addKey(RunKey key) {
    long firstWord = getFirstWord(key);
    for (int i = 0; i < LINE_WORDS; i++) {
      lines.setAtIndex(
          WORD, firstWord + i, lines.getAtIndex(WORD, firstWord + i) | getMask(key, i));
    }
  }

  boolean mayContain(RunKey key) {
    return mayContain(lines, getFirstWord(key), key);
  }

  /** Returns where the line of {@code key} begins in a filter of {@code sizeBytes}. */
  static long computeLineOffset(RunKey key, long sizeBytes) {
    return Math.unsignedMultiplyHigh(key.high(), sizeBytes / LINE_BYTES) * LINE_BYTES;
  }

  static boolean mayLineContain(byte[] line, RunKey key) {
    return mayContain(MemorySegment.ofArray(line), 0, key);
  }

  private static boolean mayContain(MemorySegment lines, long firstWord, RunKey key) {
    long missingBits = 0;
    for (int i = 0; i < LINE_WORDS; i++) {
      missingBits |= getMask(key, i) & ~lines.getAtIndex(WORD, firstWord + i);
    }
    return missingBits == 0;
  }

  @Override
  public void close() {
    arena.close();
  }

  private long getFirstWord(RunKey key) {
    return computeLineOffset(key, lines.byteSize()) / Long.BYTES;
  }

  private static long getMask(RunKey key, int wordIndex) {
    return 1L << ((key.low() >>> (6 * wordIndex)) & 63);
  }
}
