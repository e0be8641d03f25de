package org.wuhollow.chaos;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.node.ClusterDirectory;

/**
 * Withdraws concurrently from an account that slower deposits keep nearly empty. A debit that the
 * bank's peers fail to count then overdraws it, which the final audit finds.
 */
final class DebitLoad implements AutoCloseable {
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration INTERVAL = Duration.ofMillis(200);
  private static final int WITHDRAWER_COUNT = 4;
  private static final String BANK = "bank1";
  private static final String OWNER = "warehouse1";
  private static final String ACCOUNT = "chaos-debits";

  private final LedgerClient bankClient;
  private final LedgerClient ownerClient;
  private final ClientIdentity bankAdmin;
  private final ClientIdentity ownerAdmin;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong commitCount = new AtomicLong();
  private final AtomicLong rejectionCount = new AtomicLong();

  DebitLoad(ClusterDirectory directory) throws IOException {
    Path bank = directory.getOrganizationPath(BANK);
    Path owner = directory.getOrganizationPath(OWNER);
    bankAdmin = ClientIdentity.load(bank, ClientIdentity.ADMIN_NAME);
    ownerAdmin = ClientIdentity.load(owner, ClientIdentity.ADMIN_NAME);
    bankClient = LedgerClient.open(bank);
    ownerClient = LedgerClient.open(owner);
  }

  /** Opens the account, and starts the deposits and withdrawals. */
  void start(Duration timeout) throws RecoveryException {
    Outcome opening =
        bankClient
            .submit(
                Operation.of(
                        bankAdmin,
                        "grain",
                        "open_account",
                        Map.of("owner", OWNER, "account", ACCOUNT))
                    .withTimeout(timeout))
            .join();
    if (!(opening instanceof Outcome.Committed commit)) {
      throw new RecoveryException("account " + ACCOUNT + " is not opened: " + opening);
    }
    Operation deposit =
        Operation.of(
                bankAdmin,
                "grain",
                "deposit_cash",
                Map.of("owner", OWNER, "account", ACCOUNT, "amount", "1"))
            .withTimeout(OPERATION_TIMEOUT);
    startLoop(() -> bankClient.submit(deposit).join());
    for (int index = 0; index < WITHDRAWER_COUNT; index++) {
      Operation withdrawal =
          Operation.of(
                  ownerAdmin,
                  "grain",
                  "withdraw_cash",
                  Map.of("bank", BANK, "account", ACCOUNT, "amount", "0." + (index + 4)))
              .withMinHeight(commit.height())
              .withTimeout(OPERATION_TIMEOUT);
      startLoop(() -> countOutcome(ownerClient.submit(withdrawal).join()));
    }
  }

  long getCommitCount() {
    return commitCount.get();
  }

  long getRejectionCount() {
    return rejectionCount.get();
  }

  @Override
  public void close() {
    threads.forEach(Thread::interrupt);
    bankClient.close();
    ownerClient.close();
  }

  private void countOutcome(Outcome outcome) {
    if (outcome instanceof Outcome.Committed) {
      commitCount.incrementAndGet();
    } else if (outcome instanceof Outcome.Rejected) {
      rejectionCount.incrementAndGet();
    }
  }

  private void startLoop(Runnable call) {
    threads.add(
        Thread.startVirtualThread(
            () -> {
              try {
                while (true) {
                  call.run();
                  Thread.sleep(INTERVAL);
                }
              } catch (InterruptedException _) {
                // The run has ended.
              }
            }));
  }
}
