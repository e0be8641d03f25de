package org.wuhollow.peer.state.runs;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * A Bloom filter that keeps all bits of a key in one word, so a test is one load without a branch.
 * With 16 bits per key, about 0.5% of the absent keys pass.
 */
final class BloomFilter {
  private static final int KEYS_PER_WORD = 4;

  private final long[] words;

  private BloomFilter(long[] words) {
    this.words = words;
  }

  static BloomFilter createEmpty(int maxKeyCount) {
    return new BloomFilter(new long[maxKeyCount / KEYS_PER_WORD + 1]);
  }

  /** Returns a filter that every key passes. */
  static BloomFilter createFull() {
    return new BloomFilter(new long[] {-1});
  }

  static BloomFilter decode(ByteReader reader) {
    long[] words = new long[reader.readInt("filter words", 1, reader.getRemaining() / Long.BYTES)];
    reader.readRaw(words.length * Long.BYTES).asReadOnlyByteBuffer().asLongBuffer().get(words);
    return new BloomFilter(words);
  }

  /** Returns a key's bits, which are the same in every filter. A shift uses 6 bits of its count. */
  static long selectBits(long hash) {
    return (1L << hash)
        | (1L << (hash >>> 6))
        | (1L << (hash >>> 12))
        | (1L << (hash >>> 18))
        | (1L << (hash >>> 24));
  }

  /** Takes many keys at once, so that their cache misses overlap. */
  void addHashes(long[] hashes, int count) {
    for (int i = 0; i < count; i++) {
      words[getWordIndex(hashes[i])] |= selectBits(hashes[i]);
    }
  }

  /** Returns those of a key's bits that are not set, which is 0 if the key may be present. */
  long findMissingBits(long hash, long bits) {
    return bits & ~words[getWordIndex(hash)];
  }

  void writeTo(SectionWriter file) {
    byte[] count = new ByteWriter().writeUvarint(words.length).toByteArray();
    file.appendBytes(count, 0, count.length);
    for (long word : words) {
      file.appendWord(word, Long.BYTES);
    }
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> Integer.SIZE) * words.length) >>> Integer.SIZE);
  }
}
