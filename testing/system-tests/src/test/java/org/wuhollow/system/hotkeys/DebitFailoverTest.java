package org.wuhollow.system.hotkeys;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.system.TestCluster;

class DebitFailoverTest {
  private static final List<String> FIRST_PEER = List.of("bank1-peer1");
  private static final int OPEN_DEBIT_COUNT = 200;
  private static final long DEPOSIT = 1_000_000_000;

  private final AtomicLong committedCount = new AtomicLong();
  private final Semaphore permits = new Semaphore(OPEN_DEBIT_COUNT);

  /**
   * The busy client's debits would win at the second peer, and the other's conflict at the first.
   */
  @Test
  void newClientJoinsThePeerToWhichABusyOneHasFailedOver(@TempDir Path directory) throws Exception {
    try (var cluster = new TestCluster(directory)) {
      cluster
          .startCluster(
              "--orgs",
              "3",
              "--peers-per-org",
              "2",
              "--orderers",
              "1",
              "--ordering",
              "raft",
              "--block-timeout-ms",
              "100")
          .assertSuccess();
      cluster.invokeGrain("bank1", "open_account owner=trader1 account=main").assertSuccess();
      long height =
          cluster
              .invokeGrain("bank1", "deposit_cash owner=trader1 account=main amount=" + DEPOSIT)
              .assertSuccess()
              .parseJson()
              .path("height")
              .asLong();
      Path member = cluster.getDirectory().getOrganizationPath("trader1");
      Operation debit = createDebit(member).withMinHeight(height);

      cluster.getProcesses().killNodes(FIRST_PEER);
      try (LedgerClient busyClient = LedgerClient.open(member)) {
        assertThat(countCommit(busyClient.submit(debit).join())).isTrue();
        Thread load = Thread.startVirtualThread(() -> sendDebits(busyClient, debit));
        try {
          cluster.getProcesses().startNodes(FIRST_PEER);
          cluster.getProcesses().waitUntilReady(FIRST_PEER, TestCluster.TIMEOUT, _ -> {});
          for (int count = 0; count < 3; count++) {
            try (LedgerClient newClient = LedgerClient.open(member)) {
              Outcome outcome = newClient.submit(debit).join();
              assertThat(countCommit(outcome)).as("%s", outcome).isTrue();
            }
          }
        } finally {
          load.interrupt();
          load.join();
          permits.acquire(OPEN_DEBIT_COUNT);
        }
      }

      assertThat(
              cluster
                  .queryGrain("trader1", "get_account bank=bank1 owner=trader1 account=main")
                  .assertSuccess()
                  .parseJson()
                  .findValuesAsText("balance"))
          .containsExactly((DEPOSIT - committedCount.get()) + ".00");
      cluster.assertConsistent();
    }
  }

  private static Operation createDebit(Path member) throws IOException {
    return Operation.of(
            ClientIdentity.load(member, ClientIdentity.ADMIN_NAME),
            "grain",
            "withdraw_cash",
            Map.of("bank", "bank1", "account", "main", "amount", "1"))
        .withTimeout(TestCluster.TIMEOUT);
  }

  /** The pauses spread the debits over all blocks. Ends with an interrupt. */
  private void sendDebits(LedgerClient client, Operation debit) {
    try {
      while (true) {
        Thread.sleep(10);
        permits.acquire();
        var _ = client.submit(debit).thenApply(this::countCommit).thenRun(permits::release);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private boolean countCommit(Outcome outcome) {
    boolean isCommitted = outcome instanceof Outcome.Committed;
    committedCount.addAndGet(isCommitted ? 1 : 0);
    return isCommitted;
  }
}
