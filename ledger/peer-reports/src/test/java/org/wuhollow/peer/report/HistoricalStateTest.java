package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.IntegerValues;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.BlockSummary;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ValidityFlag;

class HistoricalStateTest {
  private static final String KEY = "open/item";

  private final TestChain chain = new TestChain();
  private final HistoryCache cache = new HistoryCache(() -> BlockSummary.EMPTY, Path.of("unused"));
  private long version = Versions.ABSENT;
  private long saltNumber;

  @Test
  void continuesASearchThatExceedsOneRequestAndRecoversTheGuards() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      commitWrites(ledger, 1, 10, OrganizationSet.of(1));
      commitWrites(ledger, 1, 20, null);
      long height = chain.getHeight();
      for (int index = 0; index < 21; index++) {
        commitWrites(ledger, 100, 30, OrganizationSet.of(2));
      }
      assertThatThrownBy(() -> readState(ledger, height, state -> state.get(KEY.getBytes(UTF_8))))
          .isInstanceOf(IndexNotReadyException.class);
      StateReader.Row row = readState(ledger, height, state -> state.get(KEY.getBytes(UTF_8)));
      assertThat(ByteBuffer.wrap(row.value()).getLong()).isEqualTo(20);
      assertThat(row.guards()).containsExactly(1);
    }
  }

  @Test
  void readsIntegersAndRangesAtEveryHeightAsTheyWereThen() throws Exception {
    var random = new Random(1);
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      Map<String, Long> values = new TreeMap<>();
      Map<Long, List<String>> expectedByHeight = new TreeMap<>();
      for (int blockIndex = 0; blockIndex < 30; blockIndex++) {
        var transactions = new TestTransaction[3];
        for (int index = 0; index < transactions.length; index++) {
          String key = "open/" + random.nextInt(25);
          long amount = random.nextInt(100);
          var transaction = new TestTransaction(++saltNumber, chain.getHeight() + 1);
          transactions[index] =
              values.containsKey(key)
                  ? transaction.addDelta(key, amount)
                  : transaction.addRead(key, Versions.ABSENT).addWrite(key, amount);
          values.merge(key, amount, Long::sum);
        }
        assertThat(ledger.commit(transactions)).containsOnly(ValidityFlag.VALID);
        expectedByHeight.put(
            chain.getHeight(), values.entrySet().stream().map(Object::toString).toList());
        var invalid =
            new TestTransaction(++saltNumber, chain.getHeight() + 1)
                .addDelta(values.keySet().iterator().next(), 1_000)
                .addDelta("open/absent", 1);
        assertThat(ledger.commit(invalid)).containsOnly(ValidityFlag.DELTA_NOT_INTEGER);
        // Later rounds find the rollbacks of this one in the cache.
        expectedByHeight.forEach((height, expected) -> assertRows(ledger, height, expected));
      }
    }
  }

  @Test
  void refusesAnIntegerThatAWriteReplacedAfterADelta() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      commitWrites(ledger, 1, 10, null);
      ledger.commit(new TestTransaction(++saltNumber, chain.getHeight() + 1).addDelta(KEY, 5));
      long height = chain.getHeight();
      version = Versions.of(height, 0);
      commitWrites(ledger, 1, 20, null);

      assertThatThrownBy(() -> scanRows(ledger, height, 10))
          .hasMessageContaining("its history is unknown");
    }
  }

  @Test
  void keyThatWasDeletedLaterExistsAtItsHeight() throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain)) {
      commitWrites(ledger, 1, 10, null);
      long height = chain.getHeight();
      ledger.commit(
          new TestTransaction(++saltNumber, height + 1)
              .addRead(KEY, version)
              .addChange(KEY, new Change.Delete()));

      StateReader.Row row = readState(ledger, height, state -> state.get(KEY.getBytes(UTF_8)));

      assertThat(row).isNotNull();
    }
  }

  private void assertRows(TestLedger ledger, long height, List<String> expected) {
    assertThat(scanRows(ledger, height, 100)).isEqualTo(expected);
    assertThat(scanRows(ledger, height, 4)).isEqualTo(expected.stream().limit(4).toList());
    StateReader.Row row = readState(ledger, height, state -> state.get("open/7".getBytes(UTF_8)));
    assertThat(Stream.ofNullable(row).map(HistoricalStateTest::formatRow))
        .isEqualTo(expected.stream().filter(text -> text.startsWith("open/7=")).toList());
  }

  private List<String> scanRows(TestLedger ledger, long height, int rowLimit) {
    return readState(
            ledger,
            height,
            state -> state.scan("open/".getBytes(UTF_8), "open0".getBytes(UTF_8), rowLimit))
        .stream()
        .map(HistoricalStateTest::formatRow)
        .toList();
  }

  private static String formatRow(StateReader.Row row) {
    return new String(row.key(), UTF_8) + "=" + ByteBuffer.wrap(row.value()).getLong();
  }

  private <T> T readState(TestLedger ledger, long height, Function<HistoricalState, T> read) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot();
        var initialValues =
            new InitialValues(
                Path.of("unused"),
                Path.of("unused"),
                ByteString.EMPTY,
                Runnable::run,
                () -> false)) {
      return read.apply(
          new HistoricalState(
              snapshot,
              chain.getConfiguration().findContract(TestChain.CONTRACT_ID),
              null,
              height,
              new BlockSource(() -> 1, ledger.get()::readBlock),
              initialValues,
              new ReportProgress(cache)));
    }
  }

  private void commitWrites(
      TestLedger ledger, int count, long value, @Nullable OrganizationSet guards) throws Exception {
    long height = chain.getHeight() + 1;
    var transactions = new TestTransaction[count];
    for (int index = 0; index < count; index++) {
      transactions[index] =
          new TestTransaction(++saltNumber, height)
              .addRead(KEY, version)
              .addChange(KEY, new Change.Write(IntegerValues.encode(value), guards));
      version = Versions.of(height, index);
    }
    assertThat(ledger.commit(transactions)).containsOnly(ValidityFlag.VALID);
  }
}
