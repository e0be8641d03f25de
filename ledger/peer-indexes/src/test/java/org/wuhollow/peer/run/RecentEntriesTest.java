package org.wuhollow.peer.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Objects;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.peer.reference.Holder;

class RecentEntriesTest {
  @ParameterizedTest
  @CsvSource({"1, 8192", "128, 512", "300, 256", "4096, 128"})
  void firstTableEndsAtTheFirstLimitOfTransactionsOrBlocks(
      int blockTransactionCount, long expectedLastHeight) throws InterruptedException {
    var recent = new RecentEntries<>(0, RecentEntriesTest::createTable);
    for (long height = 1; height <= expectedLastHeight + 1; height++) {
      recent.addBlock(height, blockTransactionCount, createTable());
    }
    recent.close();

    assertThat(Objects.requireNonNull(recent.awaitSealedTable()).span())
        .isEqualTo(new HeightSpan(1, expectedLastHeight));
  }

  private static EntryTable<Holder> createTable() {
    return new EntryTable<>(IndexKind.REFERENCES, Holder::read);
  }
}
