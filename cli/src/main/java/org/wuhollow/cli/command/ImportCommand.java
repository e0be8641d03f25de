package org.wuhollow.cli.command;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.csv.ControlTotal;
import org.wuhollow.csv.CsvTable;
import org.wuhollow.csv.DealLedger;
import org.wuhollow.csv.DealPlan;
import org.wuhollow.csv.FundsCheck;
import org.wuhollow.csv.ImportKind;
import org.wuhollow.csv.ImportPlanner;
import org.wuhollow.csv.PlannedRow;
import org.wuhollow.csv.ReadOptions;
import org.wuhollow.csv.RowError;
import org.wuhollow.csv.RowResult;
import org.wuhollow.csv.RowRunner;
import org.wuhollow.csv.WarehouseLedger;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description =
        "Issues receipts for scale tickets or opening receipts, or makes payments or atomic deals, from a CSV file.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ImportCommand implements Callable<Integer>, OutcomeCommand {
  /**
   * {@code remainingCount} rows are absent, in error or waiting for approval; {@code unknownCount}
   * rows may be on the ledger. After an error, {@code appliedRows} has the first row of each
   * transaction that is.
   */
  private record Summary(
      boolean dryRun,
      long rowCount,
      long importedCount,
      long presentCount,
      long remainingCount,
      long unknownCount,
      long height,
      List<ControlTotal> totals,
      Map<String, String> amounts,
      List<RowResult.AwaitingApproval> approvals,
      List<RowError> errors,
      @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable List<Long> appliedRows) {}

  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private CsvFormatOptions formatOptions;
  @Mixin private ControlTotalOptions totalOptions;
  @Mixin private Output output;

  @Parameters(
      index = "0",
      paramLabel = "tickets|receipts|payments|deals",
      description = "Kind of the rows.")
  private ImportKind kind;

  @Parameters(index = "1", paramLabel = "FILE", description = "CSV file with a header.")
  private Path file;

  @Option(names = "--dry-run", description = "Check the file against the ledger; change nothing.")
  private boolean isDryRun;

  @Option(
      names = "--timeout-s",
      paramLabel = "S",
      description = "Timeout of a row (default: ${DEFAULT-VALUE}).")
  private int timeoutSeconds = 30;

  private final List<RowError> errors = new ArrayList<>();
  private final List<RowResult.AwaitingApproval> approvals = new ArrayList<>();
  private final List<Long> appliedRows = new ArrayList<>();
  private List<ControlTotal> totals = List.of();
  private Map<String, BigDecimal> amountsByCurrency = Map.of();
  private long importedCount;
  private long presentCount;
  private long unknownCount;
  private boolean isUnresolved;
  private boolean hasStartedRows;

  @Override
  public Integer call() throws IOException, InterruptedException {
    boolean hasAmounts = kind == ImportKind.PAYMENTS || kind == ImportKind.DEALS;
    totalOptions.checkOptions(hasAmounts);
    ReadOptions options = formatOptions.createReadOptions(kind);
    CsvTable table = CsvTable.read(file, options);
    long rowCount = table.rows().size() + (long) table.errors().size();
    output.printProgress("Checking " + rowCount + " rows");
    try (LedgerClient client = clientOptions.openClient();
        LedgerReader reader = clientOptions.openReader(identityOption)) {
      ClientIdentity identity = clientOptions.loadIdentity(identityOption.identity);
      Duration timeout = SignerOptions.checkTimeout(timeoutSeconds);
      if (hasAmounts) {
        var ledger = new DealLedger(client, identity, timeout);
        DealPlan plan = DealPlan.createPlan(table, options);
        errors.addAll(plan.errors());
        amountsByCurrency = errors.isEmpty() ? plan.sumAmountsByCurrency() : Map.of();
        var pendingRequests = ledger.fetchPendingRequests();
        FundsCheck funds = ledger.createFundsCheck(reader);
        importRows(
            rowCount,
            plan.deals(),
            deal -> ledger.compareRow(deal, pendingRequests, funds),
            funds::findErrors,
            ledger::importRow);
      } else {
        var ledger = new WarehouseLedger(client, reader, identity, kind, timeout);
        ImportPlanner.Plan plan = ledger.planRows(table, options);
        errors.addAll(plan.errors());
        totals = errors.isEmpty() ? ControlTotal.computeTotals(plan.receipts()) : List.of();
        importRows(
            rowCount, plan.receipts(), ledger::compareRow, _ -> List.of(), ledger::importRow);
      }
      printSummary(rowCount, client.getHeight());
    }
    if (isUnresolved || (errors.isEmpty() && !approvals.isEmpty())) {
      return ExitCodes.UNSETTLED;
    }
    return errors.isEmpty() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
  }

  /** Only an error in the request or the file is final. */
  @Override
  public int getErrorExitCode(Throwable failure, int defaultExitCode) {
    return hasStartedRows || ExitCodes.isTransient(failure) ? ExitCodes.UNSETTLED : defaultExitCode;
  }

  /** Imports no row unless all pass their comparison, and the absent ones {@code jointCheck}. */
  private <R extends PlannedRow> void importRows(
      long rowCount,
      List<R> rows,
      Function<R, RowResult> comparison,
      Function<List<R>, List<RowError>> jointCheck,
      Function<R, RowResult> importer)
      throws InterruptedException {
    if (errors.isEmpty()) {
      totalOptions.checkTotals(rowCount, totals, amountsByCurrency);
    }
    hasStartedRows = true;
    List<RowResult> comparisons = runPhase("Checked", rows, comparison);
    unknownCount = rows.stream().skip(comparisons.size()).mapToLong(PlannedRow::countRows).sum();
    List<R> absentRows = countResults(rows, comparisons);
    if (errors.isEmpty()) {
      errors.addAll(jointCheck.apply(absentRows));
    }
    if (errors.isEmpty() && !isDryRun) {
      countResults(absentRows, runPhase("Imported", absentRows, importer));
    }
  }

  private <R extends PlannedRow> List<RowResult> runPhase(
      String verb, List<R> rows, Function<R, RowResult> step) throws InterruptedException {
    return RowRunner.runRows(
        rows,
        step,
        count ->
            output.printProgress(
                String.format(Locale.ROOT, "%s %d of %d transactions", verb, count, rows.size())));
  }

  /** Returns the rows that are absent from the ledger. */
  private <R extends PlannedRow> List<R> countResults(List<R> rows, List<RowResult> results) {
    List<R> absentRows = new ArrayList<>();
    for (int index = 0; index < results.size(); index++) {
      int rowCount = rows.get(index).countRows();
      switch (results.get(index)) {
        case RowResult.Absent _ -> absentRows.add(rows.get(index));
        case RowResult.Present _ -> {
          presentCount += rowCount;
          appliedRows.add(rows.get(index).rowNumber());
        }
        case RowResult.Imported _ -> {
          importedCount += rowCount;
          appliedRows.add(rows.get(index).rowNumber());
        }
        case RowResult.AwaitingApproval approval -> approvals.add(approval);
        case RowResult.Failed failed -> errors.add(failed.error());
        case RowResult.Unresolved unresolved -> {
          errors.add(unresolved.error());
          unknownCount += rowCount;
          isUnresolved = true;
        }
      }
    }
    return absentRows;
  }

  private void printSummary(long rowCount, long height) throws IOException {
    errors.sort(Comparator.comparingLong(RowError::row));
    List<RowError> firstErrors = errors.stream().limit(RowRunner.MAX_ERROR_COUNT).toList();
    firstErrors.forEach(error -> output.printProgress("error: " + error.formatMessage()));
    if (!errors.isEmpty()) {
      output.printProgress(
          (errors.size() > firstErrors.size() ? "--json shows the further errors. " : "")
              + "Correct the cause and run the command again; it omits the rows already imported.");
    }
    printApprovals();
    long remainingCount = rowCount - importedCount - presentCount - unknownCount;
    String text =
        String.format(
            Locale.ROOT,
            "%s%d rows: %d imported, %d already on the ledger, %d remaining%s",
            isDryRun ? "Dry run of " : "",
            rowCount,
            importedCount,
            presentCount,
            remainingCount,
            unknownCount == 0 ? "" : ", " + unknownCount + " unknown");
    Map<String, String> amounts =
        Maps.transformValues(amountsByCurrency, BigDecimal::toPlainString);
    if (!amounts.isEmpty()) {
      text =
          "Total: "
              + ControlTotalOptions.formatAmounts(amountsByCurrency)
              + System.lineSeparator()
              + text;
    }
    output.printResult(
        new Summary(
            isDryRun,
            rowCount,
            importedCount,
            presentCount,
            remainingCount,
            unknownCount,
            height,
            totals,
            amounts,
            approvals,
            errors,
            errors.isEmpty() ? null : appliedRows.stream().sorted().toList()),
        totals.isEmpty() ? text : formatTotals(totals) + System.lineSeparator() + text);
  }

  private void printApprovals() {
    approvals.stream()
        .limit(RowRunner.MAX_ERROR_COUNT)
        .forEach(
            approval ->
                output.printProgress(
                    "row %s waits for approval %s"
                        .formatted(approval.row(), approval.approvalId())));
    if (!approvals.isEmpty()) {
      output.printProgress(
          "Transactions that wait for another identity: %s. See 'wuhollow approval list', and run this command again after the decisions."
              .formatted(approvals.size()));
    }
  }

  private static String formatTotals(List<ControlTotal> totals) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(List.of("SITE", "COMMODITY", "ROWS", "GROSS", "TARE", "NET", "UNIT"));
    for (ControlTotal total : totals) {
      rows.add(
          List.of(
              total.site(),
              total.commodity(),
              String.valueOf(total.rowCount()),
              total.gross().toPlainString(),
              total.tare().toPlainString(),
              total.net().toPlainString(),
              total.unit()));
    }
    return Output.formatTable(rows);
  }
}
