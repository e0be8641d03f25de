package org.wuhollow.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.contract.CommodityDefinition;
import org.wuhollow.core.config.CommodityRules;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.protocol.Organization;

/**
 * Compares rows with the ledger, and issues their receipts. The contract accepts a ticket once, so
 * the ledger itself is the only record of an import's progress. Methods block and are thread-safe.
 */
public final class WarehouseLedger {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final LedgerClient client;
  private final LedgerReader reader;
  private final ClientIdentity identity;
  private final ImportKind kind;
  private final Duration timeout;
  private final String warehouseName;

  public WarehouseLedger(
      LedgerClient client,
      LedgerReader reader,
      ClientIdentity identity,
      ImportKind kind,
      Duration timeout) {
    this.client = client;
    this.reader = reader;
    this.identity = identity;
    this.kind = kind;
    this.timeout = timeout;
    this.warehouseName = client.getConfiguration().getOrganizationName(client.getOrganizationId());
  }

  /**
   * Plans each row under the configuration in force, or under the earlier one that issued it. A
   * repeated file thus gives the same result after a change of the commodities or the members.
   */
  public ImportPlanner.Plan planRows(CsvTable table, ReadOptions options)
      throws InterruptedException {
    List<Warehouse> warehouses = fetchWarehouses();
    ImportPlanner.Plan current = ImportPlanner.createPlan(table, options, warehouses.getFirst());
    Map<Long, PlannedReceipt> receiptsByRow = new TreeMap<>();
    current.receipts().forEach(receipt -> receiptsByRow.put(receipt.rowNumber(), receipt));
    Set<Long> issuedRows = new HashSet<>();
    for (Warehouse earlier : warehouses.subList(1, warehouses.size())) {
      List<PlannedReceipt> candidates =
          ImportPlanner.createPlan(table, options, earlier).receipts().stream()
              .filter(
                  receipt ->
                      !issuedRows.contains(receipt.rowNumber())
                          && !receipt.equals(receiptsByRow.get(receipt.rowNumber())))
              .toList();
      for (PlannedReceipt issued : selectIssuedRows(candidates)) {
        receiptsByRow.put(issued.rowNumber(), issued);
        issuedRows.add(issued.rowNumber());
      }
    }
    return new ImportPlanner.Plan(
        List.copyOf(receiptsByRow.values()),
        current.errors().stream().filter(error -> !issuedRows.contains(error.row())).toList());
  }

  private List<PlannedReceipt> selectIssuedRows(List<PlannedReceipt> rows)
      throws InterruptedException {
    // A difference is no error here, so it must not count toward the runner's limit of errors.
    List<RowResult> results =
        RowRunner.runRows(
            rows,
            row ->
                compareRow(row) instanceof RowResult.Present present
                    ? present
                    : new RowResult.Absent(),
            _ -> {});
    List<PlannedReceipt> issuedRows = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      if (results.get(index) instanceof RowResult.Unresolved unresolved) {
        throw new LedgerException(ErrorCode.UNAVAILABLE, unresolved.error().formatMessage());
      } else if (results.get(index) instanceof RowResult.Present) {
        issuedRows.add(rows.get(index));
      }
    }
    return issuedRows;
  }

  /**
   * Returns the warehouse under the configuration in force, and then under each earlier table of
   * commodities, with the former members too. It reads at the height of the highest own peer. A
   * client's heights never fall, so later comparisons do not read a peer that had missed an earlier
   * ticket either.
   */
  public List<Warehouse> fetchWarehouses() {
    long minHeight = reader.fetchHighestHeight();
    Map<String, String> unitsBySite = new HashMap<>();
    Map<String, String> arguments = new HashMap<>(Map.of("warehouse", warehouseName));
    String nextSite;
    do {
      JsonNode page = parseJson(runQuery("list_sites", arguments, minHeight));
      page.path("sites")
          .forEach(site -> unitsBySite.put(site.path("site").asText(), site.path("unit").asText()));
      nextSite = page.path("next_site").asText();
      arguments.put("from_site", nextSite);
    } while (!nextSite.isEmpty());
    if (unitsBySite.isEmpty()) {
      throw new IllegalArgumentException(
          warehouseName
              + " has no sites; import as the warehouse, after 'wuhollow invoke grain register_site'");
    }
    NetworkConfiguration configuration = client.refreshConfiguration().join();
    Set<Warehouse> warehouses = new LinkedHashSet<>();
    List<String> names =
        configuration.getOrganizations().stream().map(Organization::getName).sorted().toList();
    warehouses.add(
        new Warehouse(warehouseName, unitsBySite, names, listCommodities(configuration)));
    List<String> allNames =
        configuration.listAllOrganizationNames().stream().distinct().sorted().toList();
    for (NetworkConfiguration each = configuration; ; each = each.rewindTo(each.getNumber() - 1)) {
      warehouses.add(new Warehouse(warehouseName, unitsBySite, allNames, listCommodities(each)));
      if (each.getNumber() == 0) {
        return List.copyOf(warehouses);
      }
    }
  }

  private static List<CommodityDefinition> listCommodities(NetworkConfiguration configuration) {
    return CommodityRules.listEntriesInForce(configuration.getMessage()).stream()
        .map(
            entry ->
                new CommodityDefinition(
                    entry.getName(),
                    entry.getPoundsPerBushel(),
                    entry.getBaseMoistureBasisPoints(),
                    entry.getIsRetired()))
        .toList();
  }

  /** Returns {@code Absent}, {@code Present} or {@code Failed}. */
  public RowResult compareRow(PlannedReceipt row) {
    return compareRow(row, 0);
  }

  /** Each run takes a new reference, so that a recorded rejection never blocks a corrected row. */
  public RowResult importRow(PlannedReceipt row) {
    Operation operation =
        Operation.of(identity, GrainContract.NAME, "issue_receipt", row.arguments())
            .withTimeout(timeout)
            .withGeneratedReference();
    return switch (new RetryingCalls(client, timeout).submitOperation(operation)) {
      case Outcome.Committed _ -> new RowResult.Imported();
      case Outcome.AlreadyCommitted _ -> new RowResult.Present();
      case Outcome.Rejected rejected -> {
        // A transaction of a killed or concurrent import can commit after the comparison.
        RowResult result = compareRow(row, rejected.height());
        yield result instanceof RowResult.Absent
            ? createFailure(row, "", rejected.message())
            : result;
      }
      case Outcome.Failed failed -> createFailure(row, "", failed.message());
      case Outcome.Unsettled unsettled ->
          new RowResult.Unresolved(
              new RowError(
                  row.rowNumber(),
                  "",
                  "not settled under reference "
                      + operation.reference()
                      + ": "
                      + unsettled.message()));
    };
  }

  private RowResult compareRow(PlannedReceipt row, long minHeight) {
    // The receipt is read first: if the row commits between the reads, its lot is then found too.
    Optional<JsonNode> receipt = findRecord("get_receipt", "serial", row, minHeight);
    Optional<JsonNode> lot = findRecord("get_lot", "ticket", row, minHeight);
    if (lot.isEmpty()) {
      return receipt.isEmpty()
          ? new RowResult.Absent()
          : createFailure(
              row,
              "serial",
              "serial %s is already used by ticket '%s'"
                  .formatted(row.getLotField("serial"), receipt.get().path("ticket").asText()));
    }
    var fieldNames = new TreeSet<>(row.lot().keySet());
    lot.get().fieldNames().forEachRemaining(fieldNames::add);
    fieldNames.remove("bushels");
    // The ledger found the lot under another spelling of the same ticket, or under this one.
    fieldNames.remove("ticket");
    // The net weight is derived, so any input that explains its difference is reported instead.
    fieldNames.remove("quantity");
    for (String name : fieldNames) {
      if (!lot.get().path(name).asText().equals(row.getLotField(name))) {
        return createDifference(row, name, lot.get().path(name).asText(), row.getLotField(name));
      }
    }
    String net = lot.get().path("quantity").asText();
    if (!net.equals(row.getLotField("quantity"))) {
      return createDifference(row, "net", net, row.getLotField("quantity"));
    }
    String memo = row.arguments().getOrDefault("memo", "");
    if (receipt.isPresent() && receipt.get().path("memo").asText().equals(memo)) {
      return new RowResult.Present();
    }
    String issuedMemo = fetchIssuedMemo(row);
    return issuedMemo.equals(memo)
        ? new RowResult.Present()
        : createDifference(row, "memo", issuedMemo, memo);
  }

  /** Version 1 let holders replace a memo, so the first one is in the oldest row of the history. */
  private String fetchIssuedMemo(PlannedReceipt row) {
    ReportQuery query =
        ReportQuery.of(GrainContract.NAME, "receipt_history", selectRecord("serial", row))
            .withMinHeight(client.getHeight())
            .withTimeout(timeout);
    String memo = "";
    // A peer serves reports on one thread, with a short queue.
    synchronized (reader) {
      do {
        ReportPage page = reader.runReport(query);
        for (JsonNode change : parseJson(page.json()).path("rows")) {
          memo = change.path("receipt").path("memo").asText();
        }
        query = query.withCursor(page.nextCursor());
      } while (!query.cursor().isEmpty());
    }
    return memo;
  }

  private Optional<JsonNode> findRecord(
      String function, String keyName, PlannedReceipt row, long minHeight) {
    try {
      return Optional.of(parseJson(runQuery(function, selectRecord(keyName, row), minHeight)));
    } catch (LedgerException e) {
      // The planner has validated the key, so absence is the only reason for a rejection.
      if (e.getCode() == ErrorCode.REJECTED) {
        return Optional.empty();
      }
      throw e;
    }
  }

  private Map<String, String> selectRecord(String keyName, PlannedReceipt row) {
    return Map.of("warehouse", warehouseName, keyName, row.getLotField(keyName));
  }

  private String runQuery(String function, Map<String, String> arguments, long minHeight) {
    Query query =
        Query.of(identity, GrainContract.NAME, function, arguments)
            .withMinHeight(minHeight)
            .withTimeout(timeout);
    return new RetryingCalls(client, timeout).awaitRead(() -> client.evaluate(query)).getText();
  }

  private RowResult createDifference(
      PlannedReceipt row, String fieldName, String ledgerValue, String fileValue) {
    return createFailure(
        row,
        kind.getColumnName(fieldName),
        "ticket %s is on the ledger with %s '%s', but the row has '%s'; an issued ticket cannot change"
            .formatted(row.getLotField("ticket"), fieldName, ledgerValue, fileValue));
  }

  private static RowResult createFailure(PlannedReceipt row, String column, String message) {
    return new RowResult.Failed(new RowError(row.rowNumber(), column, message));
  }

  private static JsonNode parseJson(String text) {
    try {
      return JSON.readTree(text);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }
}
