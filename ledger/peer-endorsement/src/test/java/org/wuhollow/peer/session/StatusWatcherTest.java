package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.testsupport.FakeServerStream;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.CallerVersion;
import org.wuhollow.transport.StreamWriter;

class StatusWatcherTest {
  private final TestChain chain = new TestChain();

  @Test
  void watchEndsWithoutBlocksUnlessItIsRenewed() throws Exception {
    try (TestLedger realLedger = TestLedger.openInMemory(chain)) {
      var ledger = new FakeLedger(realLedger.get().getConfiguration());
      var watcher = new StatusWatcher(ledger);
      var writer = StreamWriter.forServer(new FakeServerStream<SessionResponse>(), 0, () -> {});
      var session = new Session(1, CallerVersion.getCurrent(), writer, ledger, new Budget(1), null);

      for (int interval = 1; interval <= 20; interval++) {
        watcher.getStatuses(session, createWatchRequest(0));
        watcher.getStatuses(session, createWatchRequest(interval));
        watcher.removeStaleWatches();
        assertThat(watcher.size()).as("the renewed watch and the newest one").isEqualTo(2);
      }

      watcher.removeStaleWatches();
      assertThat(watcher.size()).isZero();
    }
  }

  private static StatusRequest createWatchRequest(int transactionNumber) {
    StatusRequest.Builder request = StatusRequest.newBuilder().setWatch(true);
    request
        .addTransactionsBuilder()
        .setTransactionId(new Hash(transactionNumber, 0, 0, 0).toByteString())
        .setExpiryHeight(1_000);
    return request.build();
  }
}
