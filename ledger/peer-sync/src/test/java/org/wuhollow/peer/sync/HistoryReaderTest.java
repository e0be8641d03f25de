package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.StoredBlock;

class HistoryReaderTest {
  private static final int BYTES_PER_SECOND = 40 << 20;
  private static final int BLOCK_OVERHEAD_BYTES = 2048;

  private final TestChain chain = new TestChain();
  private final AtomicLong timeNanos = new AtomicLong();

  @ParameterizedTest
  @ValueSource(ints = {0, 60})
  void readsKeepTheRateLimitAfterAnyIdleTime(int idleSeconds) throws Exception {
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var reader = new HistoryReader(ledger.get(), timeNanos::get, timeNanos::addAndGet)) {
      chain.appendEmptyBlocks(1);
      ledger.catchUp();
      long startNanos = timeNanos.addAndGet(Duration.ofSeconds(idleSeconds).toNanos());

      for (int chargedBytes = 0; chargedBytes < BYTES_PER_SECOND; ) {
        var block = new CompletableFuture<StoredBlock>();
        reader.readBlock(1, block::complete, block::completeExceptionally);
        chargedBytes += block.get().getSerializedSize() + BLOCK_OVERHEAD_BYTES;
      }

      assertThat(Duration.ofNanos(timeNanos.get() - startNanos))
          .isBetween(Duration.ofMillis(979), Duration.ofMillis(1001));
    }
  }
}
