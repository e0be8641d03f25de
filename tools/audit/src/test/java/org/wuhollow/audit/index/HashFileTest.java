package org.wuhollow.audit.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashFileTest {
  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE, Long.MIN_VALUE, -1})
  void findsAMissingHashInAnyPartition(long missingHash) throws IOException {
    try (var stored = new HashFile();
        var expected = new HashFile()) {
      new Random(1).longs(50_000).forEach(stored::addHash);
      new Random(1).longs(30_000).forEach(expected::addHash);
      assertThat(stored.containsAll(expected, 100_000)).isTrue();

      expected.addHash(missingHash);
      assertThat(stored.containsAll(expected, 100_000)).isFalse();
    }
  }
}
