package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Comparator;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.ByteWriter;

class KeySorterTest {
  private static final byte[] ALPHABET = {0, 0, 1, (byte) 0x80, (byte) 0xff};

  /** Each key extends a prefix of an earlier one, so many are equal or differ only in zeros. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 12, 13, 100, 20_000})
  void orderEqualsThatOfAStableComparisonSort(int keyCount) {
    var random = new Random(keyCount);
    byte[][] keys = new byte[keyCount][];
    for (int index = 0; index < keyCount; index++) {
      byte[] parent = index == 0 ? new byte[0] : keys[random.nextInt(index)];
      int prefixLength = Math.max(0, parent.length - random.nextInt(4));
      keys[index] = Arrays.copyOf(parent, prefixLength + random.nextInt(9));
      for (int offset = prefixLength; offset < keys[index].length; offset++) {
        keys[index][offset] = ALPHABET[random.nextInt(ALPHABET.length)];
      }
    }
    var data = new ByteWriter();
    long[] packedKeys = new long[keyCount];
    for (int index = 0; index < keyCount; index++) {
      packedKeys[index] = KeySorter.packKey(data.size(), keys[index].length);
      data.writeRaw(keys[index]).writeLong(random.nextLong());
    }
    long[] expected =
        IntStream.range(0, keyCount)
            .boxed()
            .sorted(Comparator.comparing(index -> keys[index], Arrays::compareUnsigned))
            .mapToLong(index -> packedKeys[index])
            .toArray();

    KeySorter.sortKeys(data.toByteArray(), packedKeys, keyCount);

    assertThat(packedKeys).isEqualTo(expected);
  }
}
