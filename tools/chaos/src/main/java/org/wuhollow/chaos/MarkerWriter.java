package org.wuhollow.chaos;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.transport.OrganizationDirectory;

/**
 * Commits markers one after another: deposits of 1.00, each repeated under its reference until it
 * is confirmed. The balance then shows that each was applied exactly once.
 */
final class MarkerWriter implements AutoCloseable {
  /** Short, so that faults cause cancellations and unresolved outcomes. */
  private static final Duration OPERATION_TIMEOUT = Duration.ofSeconds(2);

  private static final Duration INTERVAL = Duration.ofMillis(100);
  private static final String BANK = "bank1";
  private static final String OWNER = "trader1";
  private static final String ACCOUNT = "chaos";

  /** A confirmed commit. */
  record Marker(Hash transactionId, long expiryHeight, long height, int index) {}

  private final LedgerClient client;
  private final ClientIdentity admin;
  private final Violations violations;
  private final List<Marker> markers = new CopyOnWriteArrayList<>();
  private final Thread thread = Thread.ofVirtual().unstarted(this::writeMarkers);
  private volatile boolean isStopping;

  MarkerWriter(Path bankDirectory, Violations violations) throws IOException {
    this.admin = ClientIdentity.load(bankDirectory, OrganizationDirectory.ADMIN_IDENTITY);
    this.client = LedgerClient.open(bankDirectory);
    this.violations = violations;
  }

  static String getOrganizationName() {
    return BANK;
  }

  void start() {
    thread.start();
  }

  /** Returns a live view, which only grows. The first marker opens the account. */
  List<Marker> getMarkers() {
    return markers;
  }

  /** Completes the marker in progress, and compares the balance with the number of deposits. */
  void stopAndCheckBalance(Duration timeout) throws IOException, InterruptedException {
    isStopping = true;
    if (!thread.join(timeout)) {
      throw new RecoveryException("the last marker is not committed after " + timeout);
    }
    var arguments = Map.of("bank", BANK, "owner", OWNER, "account", ACCOUNT);
    String account =
        client
            .evaluate(Query.of(admin, "grain", "get_account", arguments).withTimeout(timeout))
            .join()
            .getText();
    var balance = new BigDecimal(new ObjectMapper().readTree(account).path("balance").asText());
    if (balance.compareTo(BigDecimal.valueOf(markers.size() - 1L)) != 0) {
      violations.add(
          String.format(
              Locale.ROOT, "%d confirmed deposits of 1.00 left %s", markers.size() - 1, account));
    }
  }

  private void writeMarkers() {
    try {
      commitMarker("open_account", Map.of("owner", OWNER, "account", ACCOUNT));
      while (!isStopping) {
        commitMarker("deposit_cash", Map.of("owner", OWNER, "account", ACCOUNT, "amount", "1"));
      }
    } catch (InterruptedException _) {
      // The run has ended.
    }
  }

  private void commitMarker(String function, Map<String, String> arguments)
      throws InterruptedException {
    Map<Hash, Long> expiryHeights = new ConcurrentHashMap<>();
    Operation operation =
        Operation.of(admin, "grain", function, arguments)
            .withReference("marker-" + markers.size())
            .withTimeout(OPERATION_TIMEOUT)
            .withListener(
                new AttemptListener() {
                  @Override
                  public void onSubmit(Hash transactionId, long expiryHeight) {
                    expiryHeights.put(transactionId, expiryHeight);
                  }
                });
    boolean mayBeApplied = false;
    for (int count = markers.size(); markers.size() == count; Thread.sleep(INTERVAL)) {
      switch (client.submit(operation).join()) {
        case Outcome.Committed(Hash id, long height, int index, _, _) ->
            markers.add(new Marker(id, expiryHeights.getOrDefault(id, 0L), height, index));
        case Outcome.AlreadyCommitted(Hash id, long height, int index, _, _, _) -> {
          if (!mayBeApplied) {
            violations.add(operation.reference() + " was applied, but only reported as failed");
          }
          markers.add(new Marker(id, expiryHeights.getOrDefault(id, 0L), height, index));
        }
        case Outcome.Unresolved _ -> mayBeApplied = true;
        case Outcome.Rejected rejected ->
            violations.add(operation.reference() + " was rejected: " + rejected.message());
        case Outcome.Refused _, Outcome.Failed _ -> {}
      }
    }
  }

  @Override
  public void close() {
    thread.interrupt();
    client.close();
  }
}
