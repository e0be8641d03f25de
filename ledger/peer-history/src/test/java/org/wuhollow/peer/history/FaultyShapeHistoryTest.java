package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.peer.fixture.FaultyTransactions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.history.fixture.TestHistory;
import org.wuhollow.testsupport.Allocations;
import org.wuhollow.testsupport.FaultyShape;

/** Member 1's history of faulty results, on keys that all have totals. */
class FaultyShapeHistoryTest {
  private static final int SEED_COUNT = 3;
  private static final Indexer INDEXER =
      new Indexer() {
        @Override
        public List<String> getTotalKeyPrefixes() {
          return List.of("owned/");
        }
      };

  @ParameterizedTest
  @EnumSource
  void allocatesInProportionToTheBytes(FaultyShape shape, @TempDir Path directory)
      throws Exception {
    assertThat(measureAllocationRatio(shape, "owned/2/", directory)).isLessThan(400);
  }

  /** Each leg of the member's own account is a posting, with several copies of its key. */
  @ParameterizedTest
  @EnumSource(names = {"SHARED_AMOUNT", "CALLS_OF_SHARED_AMOUNT"})
  void ownPostingsDoNotRepeatALargeValue(FaultyShape shape, @TempDir Path directory)
      throws Exception {
    assertThat(measureAllocationRatio(shape, "owned/1/", directory)).isLessThan(3_000);
  }

  private static long measureAllocationRatio(FaultyShape shape, String keyPrefix, Path directory)
      throws Exception {
    TestChain chain = TestChain.createWithRulesVersion(4);
    long blockBytes = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      blockBytes +=
          chain
              .appendTransactions(FaultyTransactions.create(chain, shape, keyPrefix, seed))
              .getSerializedSize();
    }
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var history = new TestHistory(ledger, directory, (_, _) -> BatchIndexer.of(INDEXER))) {
      ledger.catchUp();

      return Allocations.measureProcessBytes(history::awaitHead) / blockBytes;
    }
  }
}
