package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class KeyedHashTest {
  @Test
  void hashDependsOnTheLengthOnEveryByteAndOnTheSecret() {
    var random = new Random(1);
    List<Integer> hashes = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      var keyedHash = new KeyedHash(random.nextLong(), random.nextLong());
      for (int length = 1; length <= 33; length++) {
        hashes.add(keyedHash.hashBytes(new byte[length], 0, length));
        for (int index = 0; index < length; index++) {
          byte[] bytes = new byte[1 + length];
          bytes[1 + index] = 1;
          hashes.add(keyedHash.hashBytes(bytes, 1, length));
        }
      }
    }

    assertThat(hashes).doesNotHaveDuplicates();
  }
}
