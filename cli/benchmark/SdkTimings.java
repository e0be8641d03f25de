import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.core.crypto.Hash;

/**
 * Times the SDK's calls for the script {@code run}. Arguments: the directory of warehouse1, the
 * serial of one of its receipts, and the number of operations of the bulk submission.
 */
final class SdkTimings {
  private static final int CALL_COUNT = 21;
  private static final int MAX_OPEN_OPERATIONS = 1_000;
  private static final Duration TIMEOUT = Duration.ofSeconds(120);

  private interface Call<T> {
    T execute() throws Exception;
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    Map<String, String> receipt = Map.of("warehouse", "warehouse1", "serial", arguments[1]);
    timeCall("open and close", () -> openAndClose(directory));
    try (LedgerClient client = LedgerClient.open(directory);
        LedgerReader reader = LedgerReader.open(directory)) {
      ClientIdentity admin = ClientIdentity.load(directory, "admin");
      Outcome.Committed commit = timeCall("submit", () -> registerSite(client, admin).join());
      timeBulkSubmission(client, admin, Integer.parseInt(arguments[2]));
      timeEvents(reader, commit.height(), Integer.parseInt(arguments[2]));

      Query point = Query.of(admin, "grain", "get_receipt", receipt);
      Map<String, String> range = Map.of("warehouse", "warehouse1", "limit", "1000");
      Query list = Query.of(admin, "grain", "list_receipts", range);
      timeCall("evaluate", () -> client.evaluate(point).join());
      timeCall("evaluate, 1,000 rows", () -> client.evaluate(list).join());
      timeCall("getStatus", () -> client.getStatus(commit.transactionId(), 0).join());
      timeReader(reader, commit.transactionId(), receipt);
    }
  }

  private static void timeReader(LedgerReader reader, Hash id, Map<String, String> receipt)
      throws Exception {
    ReportQuery holdings =
        ReportQuery.of("grain", "holdings", Map.of("holder", "trader1")).withTimeout(TIMEOUT);
    long height = timeCall("fetchHeight", reader::fetchHeight);
    timeCall("fetchHeads", reader::fetchHeads);
    timeCall("runReport", () -> reader.runReport(holdings));
    timeCall("findBlock", () -> reader.findBlock(height).orElseThrow());
    timeCall("findTransaction", () -> reader.findTransaction(id).orElseThrow());
    timeCall("exportTransactionProof", () -> reader.exportTransactionProof(id, TIMEOUT));
    ReportQuery report = ReportQuery.of("grain", "receipt", receipt).withTimeout(TIMEOUT);
    byte[] proof = timeCall("exportReportProof", () -> reader.exportReportProof(report));
    timeCall("verifyProof", () -> ProofVerifier.verifyProof(proof, reader.getGenesisHash()));
  }

  private static long openAndClose(Path directory) throws Exception {
    try (LedgerClient client = LedgerClient.open(directory)) {
      return client.getHeight();
    }
  }

  private static CompletableFuture<Outcome.Committed> registerSite(
      LedgerClient client, ClientIdentity admin) {
    Map<String, String> site =
        Map.of("site", "s" + System.nanoTime(), "location", "A", "license", "1");
    return client
        .submit(Operation.of(admin, "grain", "register_site", site))
        .thenApply(Outcome.Committed.class::cast);
  }

  private static void timeBulkSubmission(LedgerClient client, ClientIdentity admin, int count)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    var permits = new Semaphore(MAX_OPEN_OPERATIONS);
    var commits = new CompletableFuture<?>[count];
    for (int i = 0; i < count; i++) {
      permits.acquire();
      commits[i] = registerSite(client, admin).whenComplete((_, _) -> permits.release());
    }
    CompletableFuture.allOf(commits).join();
    printTotal("submit, 1,000 open", startNanos, count);
  }

  private static void timeEvents(LedgerReader reader, long afterHeight, int count) {
    long startNanos = System.nanoTime();
    try (EventStream events =
        reader.openEvents(EventCursor.atEndOfBlock(afterHeight), EventFilter.ALL)) {
      for (int i = 0; i < count; i++) {
        events.pollEvent(TIMEOUT).orElseThrow();
      }
    }
    printTotal("pollEvent", startNanos, count);
  }

  /** Prints the time of the first call and the median of the others; returns the last result. */
  private static <T> T timeCall(String label, Call<T> call) throws Exception {
    double[] timesMs = new double[CALL_COUNT];
    T result = null;
    for (int i = 0; i < CALL_COUNT; i++) {
      long startNanos = System.nanoTime();
      result = call.execute();
      timesMs[i] = (System.nanoTime() - startNanos) / 1e6;
    }
    Arrays.sort(timesMs, 1, CALL_COUNT);
    System.out.printf(
        "SDK %-30s %8.0f ms first %6.1f ms median%n", label, timesMs[0], timesMs[CALL_COUNT / 2]);
    return result;
  }

  private static void printTotal(String label, long startNanos, int count) {
    System.out.printf(
        "SDK %-30s %8.0f ms for %d%n", label, (System.nanoTime() - startNanos) / 1e6, count);
  }
}
