package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.LongFunction;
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
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ValidityFlag;

class HistoricalStateTest {
  private static final String KEY = "open/item";

  private final TestChain chain = new TestChain();
  private final HistoryCache cache = new HistoryCache();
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
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot();
          var initialValues =
              new InitialValues(
                  Path.of("unused"),
                  Path.of("unused"),
                  ByteString.EMPTY,
                  Runnable::run,
                  () -> false)) {
        LongFunction<HistoricalState> states =
            stateHeight ->
                new HistoricalState(
                    snapshot,
                    chain.getConfiguration().findContract(TestChain.CONTRACT_ID),
                    stateHeight,
                    new BlockSource(() -> 1, ledger.get()::readBlock),
                    initialValues,
                    cache);
        assertThatThrownBy(() -> states.apply(height).get(KEY.getBytes(UTF_8)))
            .isInstanceOf(IndexNotReadyException.class);
        StateReader.Row row = states.apply(height).get(KEY.getBytes(UTF_8));
        assertThat(ByteBuffer.wrap(row.value()).getLong()).isEqualTo(20);
        assertThat(row.guards()).containsExactly(1);
        assertThatThrownBy(() -> states.apply(height).scan(new byte[] {0}, new byte[] {1}, 1))
            .hasMessageContaining("not at height " + height + ", because it reads key ranges");
      }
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
