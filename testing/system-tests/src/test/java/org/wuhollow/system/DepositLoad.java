package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.PublicFiles;

/** Deposits 1.00 again and again, from a directory that has none of the organization's own keys. */
final class DepositLoad implements AutoCloseable {
  private static final int THREAD_COUNT = 4;
  private static final List<String> CLIENT_FILES =
      List.of("genesis.bin", "updates.bin", "keys/tls.pem", "identities/teller.key");

  private final Path organizationPath;
  private final Path clientPath;
  private final LedgerClient client;
  private final Operation deposit;
  private final List<Thread> threads = new ArrayList<>();
  private final AtomicLong committedCount = new AtomicLong();
  private final AtomicLong maxLatencyMs = new AtomicLong();
  private final ConcurrentLinkedQueue<Outcome> failures = new ConcurrentLinkedQueue<>();
  private volatile boolean isStopped;

  DepositLoad(Path organizationPath, Path clientPath, String owner) throws IOException {
    this.organizationPath = organizationPath;
    this.clientPath = clientPath;
    for (String name : CLIENT_FILES) {
      // A network without updates has no updates.bin.
      if (Files.exists(organizationPath.resolve(name))) {
        copyFile(name);
      }
    }
    var identity =
        new ClientIdentity(
            "teller", OrganizationDirectory.load(clientPath).loadIdentityKey("teller"));
    deposit =
        Operation.of(
                identity,
                "grain",
                "deposit_cash",
                Map.of("owner", owner, "account", "main", "amount", "1.00"))
            .withTimeout(TestCluster.TIMEOUT.dividedBy(2));
    client = LedgerClient.open(clientPath);
    for (int index = 0; index < THREAD_COUNT; index++) {
      threads.add(Thread.ofVirtual().start(this::submitDeposits));
    }
  }

  void copyFile(String name) throws IOException {
    PublicFiles.writeFile(
        clientPath.resolve(name), Files.readAllBytes(organizationPath.resolve(name)));
  }

  private void submitDeposits() {
    while (!isStopped && failures.isEmpty()) {
      long startNanos = System.nanoTime();
      Outcome outcome = client.submit(deposit).join();
      maxLatencyMs.accumulateAndGet((System.nanoTime() - startNanos) / 1_000_000, Math::max);
      if (outcome instanceof Outcome.Committed) {
        committedCount.incrementAndGet();
      } else {
        failures.add(outcome);
      }
    }
  }

  /**
   * Waits until a deposit that started after this call has committed, and asserts that none failed.
   */
  void assertProgress(String stepName) throws InterruptedException {
    long expectedCount = committedCount.get() + THREAD_COUNT + 1;
    // Every operation has a timeout, which bounds this loop.
    while (committedCount.get() < expectedCount && failures.isEmpty()) {
      Thread.sleep(20);
    }
    assertThat(failures).as(stepName).isEmpty();
    System.out.printf(
        "%s: %d deposits so far, highest latency %d ms%n",
        stepName, committedCount.get(), maxLatencyMs.getAndSet(0));
  }

  /** Returns the number of deposits, all of which must have committed. */
  long stopLoad() throws InterruptedException {
    isStopped = true;
    for (Thread thread : threads) {
      thread.join();
    }
    assertThat(failures).isEmpty();
    return committedCount.get();
  }

  @Override
  public void close() {
    isStopped = true;
    client.close();
  }
}
