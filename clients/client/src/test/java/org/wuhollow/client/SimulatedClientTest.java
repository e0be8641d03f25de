package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A client of organization 1 on a fake network. It prefers peer 11, then orderers 101 and 103. */
abstract class SimulatedClientTest {
  final FakeNetwork network = new FakeNetwork();
  final SimulatedEventLoop loop = network.loop;
  final FakeLedger ledger = network.ledger;
  final LedgerClient client = network.openClient(1);

  <T extends Outcome> T runExpecting(Class<T> expectedType, Operation operation) {
    Outcome outcome = network.run(client, operation).outcome();
    assertThat(outcome).isInstanceOf(expectedType);
    return expectedType.cast(outcome);
  }

  LedgerException awaitFailure(CompletableFuture<?> future) {
    Throwable error = loop.await(future.handle((_, thrown) -> thrown));
    assertThat(error).isInstanceOf(LedgerException.class);
    return (LedgerException) error;
  }

  static void assertAllCommitted(List<FakeNetwork.Completion> completions, long maxLatencyMs) {
    assertThat(completions).isNotEmpty();
    for (FakeNetwork.Completion completion : completions) {
      assertThat(completion.outcome()).isInstanceOf(Outcome.Committed.class);
      assertThat(completion.latencyMs()).as("%s", completion).isLessThanOrEqualTo(maxLatencyMs);
    }
  }
}
