package org.wuhollow.peer.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.crypto.Hash;

class StatusIndexBuilderTest {
  private static final LedgerSettings SETTINGS = new LedgerSettings(1, 1, 1, 1, 0, 400, 1_000);

  @ParameterizedTest
  @CsvSource({
    "400, 1, true",
    "399, 255, false",
    "100, 256, true",
    "99, 999, false",
    "0, 1000, true"
  })
  void fileOfManyBlocksIsFullWithFewerEntries(int entryCount, long lastHeight, boolean isFull) {
    var builder = new StatusIndexBuilder(1);
    for (int index = 0; index < entryCount; index++) {
      builder.addEntry(new Hash(index, 0, 0, 0), 1, index);
    }

    assertThat(builder.isFull(lastHeight, SETTINGS)).isEqualTo(isFull);
  }
}
