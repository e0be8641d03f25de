package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.csv.ControlTotal;
import org.wuhollow.csv.CsvTable;
import org.wuhollow.csv.Header;
import org.wuhollow.csv.ImportPlanner;
import org.wuhollow.csv.PlannedReceipt;
import org.wuhollow.csv.ReadOptions;
import org.wuhollow.csv.RowError;
import org.wuhollow.csv.RowResult;
import org.wuhollow.csv.RowRunner;
import org.wuhollow.csv.WarehouseLedger;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;

/** The dry run of {@code wuhollow import}. The caller submits the absent rows as a batch. */
final class ImportPlanRoute {
  static final int MAX_BODY_BYTES = 1 << 20;
  private static final int MAX_ROW_COUNT = 2_000;
  private static final String FILE_NAME = "the file";

  private final LedgerClient client;
  private final LedgerReader reader;
  private final ConcurrencyLimit planLimit =
      ConcurrencyLimit.createForHeap("import plans", 8, 256 << 20, Duration.ofSeconds(10));

  ImportPlanRoute(LedgerClient client, LedgerReader reader) {
    this.client = client;
    this.reader = reader;
  }

  ObjectNode planImport(byte[] body, Caller caller) {
    planLimit.acquirePermit();
    try {
      return planFile(ImportRequest.parse(body), caller);
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Problem(ProblemCode.UNAVAILABLE, "the request timed out");
    } finally {
      planLimit.releasePermit();
    }
  }

  private ObjectNode planFile(ImportRequest request, Caller caller)
      throws IOException, InterruptedException {
    ReadOptions options = request.options();
    String text = CsvTable.decodeText(request.file(), FILE_NAME, options);
    Header header = CsvTable.findHeader(text, options);
    ObjectNode json = describeHeader(header, options);
    ArrayNode rows = json.putArray("rows");
    List<RowError> errors = new ArrayList<>();
    List<ControlTotal> totals = List.of();
    header.listProblems(options).stream()
        .map(problem -> new RowError(header.rowNumber(), "", problem))
        .forEach(errors::add);
    if (errors.isEmpty()) {
      CsvTable table = CsvTable.parse(text, FILE_NAME, options, MAX_ROW_COUNT);
      var ledger =
          new WarehouseLedger(
              client,
              reader.withIdentity(caller.identity()),
              caller.identity(),
              options.kind(),
              LedgerReader.DEFAULT_TIMEOUT);
      ImportPlanner.Plan plan = ledger.planRows(table, options);
      errors.addAll(plan.errors());
      compareRows(ledger, plan.receipts(), rows, errors);
      totals = errors.isEmpty() ? ControlTotal.computeTotals(plan.receipts()) : totals;
    }
    errors.sort(Comparator.comparingLong(RowError::row));
    return json.putPOJO("errors", errors).putPOJO("totals", totals);
  }

  private static void compareRows(
      WarehouseLedger ledger, List<PlannedReceipt> receipts, ArrayNode rows, List<RowError> errors)
      throws InterruptedException {
    List<RowResult> results = RowRunner.runRows(receipts, ledger::compareRow, _ -> {});
    for (int index = 0; index < results.size(); index++) {
      RowResult result = results.get(index);
      PlannedReceipt receipt = receipts.get(index);
      switch (result) {
        case RowResult.Failed failed -> errors.add(failed.error());
        case RowResult.Unresolved unresolved ->
            throw new Problem(ProblemCode.UNAVAILABLE, unresolved.error().formatMessage());
        default ->
            rows.addObject()
                .put("row", receipt.rowNumber())
                .put("status", result instanceof RowResult.Absent ? "absent" : "present")
                .putPOJO("arguments", receipt.arguments())
                .putPOJO("lot", receipt.lot());
      }
    }
  }

  private static ObjectNode describeHeader(Header header, ReadOptions options) {
    ObjectNode json =
        Json.createObject()
            .putPOJO("known_columns", options.kind().getColumns())
            .putPOJO("required_columns", options.kind().getRequiredColumns());
    ArrayNode headers = json.putArray("headers");
    for (int index = 0; index < header.cells().size(); index++) {
      ArrayNode columns =
          headers.addObject().put("text", header.cells().get(index)).putArray("columns");
      header.columns().get(index).stream()
          .filter(options.kind().getColumns()::contains)
          .forEach(columns::add);
    }
    return json;
  }
}
