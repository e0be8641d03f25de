package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexEnvironment;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;

/** Totals at a height below the start of the peer's index. */
class UnindexedHeightTest {
  private static final Indexer SINGLE_TERM_INDEXER =
      new Indexer() {
        @Override
        public void addTerms(String key, byte[] value, Consumer<String> terms) {
          terms.accept("term");
        }

        @Override
        public List<String> getTermKeyPrefixes() {
          return List.of("open/");
        }
      };

  @TempDir private Path directory;
  private final TestChain chain = new TestChain();

  @Test
  void totalCoversASmallState() throws Exception {
    assertTotalCoversAllKeys(200);
  }

  @Test
  void totalCoversALargeState() {
    assertThatCode(() -> assertTotalCoversAllKeys(20_100)).doesNotThrowAnyException();
  }

  private void assertTotalCoversAllKeys(int keyCount) throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      // The last block is above the report's height.
      for (int firstIndex = 0; firstIndex <= keyCount; firstIndex += 100) {
        var transaction = new TestTransaction(firstIndex, chain.getHeight() + 1);
        for (int index = firstIndex; index < firstIndex + 100; index++) {
          transaction.addRead("open/" + index, Versions.ABSENT).addWrite("open/" + index, 1);
        }
        ledger.commit(transaction);
      }
      assertThat(countEntries(ledger, chain.getHeight() - 1)).isEqualTo(keyCount);
    }
  }

  private int countEntries(TestLedger ledger, long height) {
    var blocks = new BlockSource(() -> 1, ledger.get()::readBlock);
    var environment =
        new IndexEnvironment(
            ledger.get(),
            blocks,
            directory.resolve("index"),
            100_000,
            () -> BlockSummary.EMPTY,
            Runnable::run,
            () -> false);
    var indexes =
        new ContractIndexes(
            environment, TestChain.CONTRACT_ID, SINGLE_TERM_INDEXER, _ -> ByteString.EMPTY);
    var contract = chain.getConfiguration().findContract(TestChain.CONTRACT_ID);
    var progress = new ReportProgress(new HistoryCache(() -> BlockSummary.EMPTY, directory));
    PageSource source = null;
    for (int attempt = 0; ; attempt++) {
      PageSource.Reduction interrupted = source == null ? null : source.getReduction();
      try (var initialValues =
              new InitialValues(
                  directory, directory, ByteString.EMPTY, Runnable::run, () -> false);
          LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        var state =
            new HistoricalState(
                snapshot, contract, indexes, height, blocks, initialValues, progress);
        source = new PageSource(state, indexes, PageCursor.ofFirstPage(height, 0), 1);
        source.resumeReduction(interrupted);
        return source
            .reduceEntries(
                "term", _ -> true, new AtomicInteger(), (count, _) -> count.incrementAndGet())
            .get();
      } catch (IndexNotReadyException e) {
        if (attempt == 100) {
          throw e;
        }
      }
    }
  }
}
