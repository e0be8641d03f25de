package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.testsupport.FakeServerStream;
import org.wuhollow.transport.CallerIdentity;

class BlockPublisherTest {
  private final TestChain chain = new TestChain();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedOrCancelledStreamLeavesNoQueuedRead(boolean isCancelled) throws Exception {
    var readCount = new AtomicInteger();
    var readerRelease = new CompletableFuture<Void>();
    try (TestLedger ledger = TestLedger.openInMemory(chain);
        var history = new HistoryReader(ledger.get(), () -> 0, _ -> {})) {
      chain.appendEmptyBlocks(1);
      ledger.catchUp();
      var publisher =
          new BlockPublisher<StoredBlock>(
              1,
              ledger.get(),
              history,
              0,
              block -> {
                readCount.incrementAndGet();
                return block;
              });
      history.readBlock(1, _ -> readerRelease.join(), _ -> {});
      var caller = new CallerIdentity(1, isCancelled ? 0 : 999);
      DeliverRequest request = DeliverRequest.newBuilder().setStartHeight(1).build();
      for (int index = 0; index < 1_000; index++) {
        var stream = new FakeServerStream<StoredBlock>();
        publisher.subscribe(caller, request, stream);
        if (isCancelled) {
          stream.cancelCall();
        }
      }
      var lastStream = new FakeServerStream<StoredBlock>();
      publisher.subscribe(caller, request, lastStream);
      readerRelease.complete(null);

      lastStream.awaitFirstMessage();
      assertThat(readCount).hasValue(1);
    }
  }
}
