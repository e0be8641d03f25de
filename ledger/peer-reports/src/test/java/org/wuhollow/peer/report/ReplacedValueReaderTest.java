package org.wuhollow.peer.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.history.fixture.RandomLedger;
import org.wuhollow.peer.history.fixture.TestHistory;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesResponse.Value;

class ReplacedValueReaderTest {
  private RandomLedger model;
  private TestHistory history;
  private boolean isConfined;

  @BeforeEach
  void createLedger(@TempDir Path directory) throws Exception {
    model = new RandomLedger(directory, 1);
    history = new TestHistory(model.getLedger(), directory, RandomLedger::getIndexer);
    model.commitBlocks(10);
  }

  @AfterEach
  void closeLedger() throws IOException {
    history.close();
    model.close();
  }

  @Test
  void findsTheValuesBeforeEachBlock() {
    history.awaitHead();

    for (long height = 1; height <= 10; height++) {
      assertThat(findValuesBefore(height, _ -> Versions.ABSENT)).isEqualTo(listValues(height - 1));
    }
  }

  @Test
  void laggingHistoryFindsAValueThatWasRead() throws Exception {
    history.awaitHead();
    history.stopFollowing();
    model.commitBlocks(1);

    assertThat(findValuesBefore(11, HistoryRow::version)).isNotEmpty().isEqualTo(listValues(10));
  }

  @Test
  void confinedIdentityGetsOnlyValuesThatTheTransactionReplaced() throws Exception {
    isConfined = true;
    model.commitEmptyBlocks(1);
    history.awaitHead();

    assertThat(findValuesBefore(11, HistoryRow::version)).isNotEmpty().noneMatch(Value::hasValue);
    assertThat(
            LongStream.rangeClosed(1, 10)
                .mapToObj(height -> findValuesBefore(height, HistoryRow::version))
                .flatMap(List::stream))
        .anyMatch(Value::hasValue);
  }

  @Test
  void valueBelowTheHistoryIsUnknown() {
    history.setFirstHeight(5);
    history.awaitHead();

    assertThat(findValuesBefore(8, HistoryRow::version)).isNotEmpty().allMatch(Value::getIsUnknown);
  }

  private List<Value> listValues(long height) {
    return model.getRows(height).stream()
        .map(row -> Value.newBuilder().setValue(row.value()).build())
        .toList();
  }

  /** Asks as if the block's first transaction had replaced every row. */
  private List<Value> findValuesBefore(long height, ToLongFunction<HistoryRow> readVersion) {
    var request = ReplacedValuesRequest.newBuilder();
    for (HistoryRow row : model.getRows(height - 1)) {
      request
          .addChangesBuilder()
          .setStateKey(StateKeys.create(TestChain.CONTRACT_ID, row.key()))
          .setVersion(Versions.of(height, 0))
          .setReadVersion(readVersion.applyAsLong(row));
    }
    try (LedgerSnapshot snapshot = model.getLedger().get().acquireSnapshot()) {
      return new ReplacedValueReader(history.get())
          .findValues(snapshot, request.build(), isConfined)
          .getValuesList();
    }
  }
}
