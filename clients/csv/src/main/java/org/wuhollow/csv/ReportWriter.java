package org.wuhollow.csv;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVPrinter;

/**
 * Writes the rows of a grain report as CSV in which a spreadsheet evaluates and converts no text.
 */
public final class ReportWriter {
  private static final String RECEIPT_COLUMNS =
      "warehouse serial site commodity grade quantity unit bushels holder status ticket memo";

  /** Columns are paths into a row's JSON. */
  private static final Map<String, String> COLUMNS_BY_REPORT =
      Map.ofEntries(
          Map.entry(
              "holdings",
              RECEIPT_COLUMNS
                  + " bank loan credit parents shipper shipment destination destination_site note site_shortfall legacy_memo customer documents"),
          Map.entry(
              "offers",
              RECEIPT_COLUMNS
                  + " offer.buyer offer.price offer.currency offer.bank offer.account offer.expires note site_shortfall legacy_memo customer offer.buyer_customer price_per_bushel documents"),
          Map.entry(
              "collateral",
              RECEIPT_COLUMNS
                  + " bank loan credit shipper shipment destination destination_site note site_shortfall legacy_memo customer documents"),
          Map.entry(
              "receipt_history",
              "height index transaction_id time function organization identity arguments"
                  + " receipt.warehouse receipt.serial receipt.quantity receipt.unit receipt.holder"
                  + " receipt.status receipt.bank receipt.memo receipt.note receipt.legacy_memo receipt.customer redeemed cancelled_offer"),
          Map.entry(
              "daily_position",
              "start end warehouse site commodity unit opening issued delivered redeemed shipped adjusted closing corrected receipted shortfall"),
          Map.entry("accounts", "bank owner account currency balance customer frozen"),
          Map.entry("account_totals", "owner customer currency count balance"),
          Map.entry(
              "account_statement",
              "bank owner customer account time function amount balance currency counterparty counterparty_customer"
                  + " counterparty_bank counterparty_account memo subject organization identity height index transaction_id"),
          Map.entry(
              "pending_actions", "kind action name counterparty customer amount currency deadline"),
          Map.entry(
              "loan_exposure",
              "bank borrower customer currency count principal outstanding overdue overdue_count disputed_count shortfall_count next_maturity"),
          Map.entry(
              "withdrawals",
              "bank withdrawal owner customer account amount currency status reason"),
          Map.entry(
              "loans",
              "bank loan borrower status overdue principal repayment repaid outstanding currency maturity account receipts grace_end dispute_end arbiter customer lapses unpaid shortfall"),
          Map.entry(
              "credits",
              "bank credit applicant beneficiary status expired amount currency commodity quantity unit tolerance expires account customer beneficiary_customer paid presentation.documents"),
          Map.entry(
              "shipments",
              "shipper shipment warehouse serial site commodity grade quantity unit bushels holder status destination destination_site ticket outturn loss outturn_unit customer documents"),
          Map.entry("holding_totals", "commodity count bushels shortfall_count customer"),
          Map.entry(
              "corrections",
              "warehouse correction serial holder status reason replacement customer superseded"),
          Map.entry(
              "reversals",
              "bank reversal owner account amount currency status reason deposit customer"),
          Map.entry("correspondents", "bank correspondent account bank_account limit currency"),
          Map.entry(
              "receipt",
              RECEIPT_COLUMNS
                  + " bank loan credit parents note legacy_memo customer gross tare moisture crop_year documents"),
          Map.entry(
              "search",
              RECEIPT_COLUMNS
                  + " legacy_memo kind customer shipper shipment bank loan credit borrower applicant beneficiary"),
          Map.entry("successors", RECEIPT_COLUMNS + " shipper shipment legacy_memo customer"),
          Map.entry(
              "provenance",
              "id kind sources "
                  + RECEIPT_COLUMNS
                  + " shipper shipment gross tare net legacy_memo customer moisture load_outs documents"));

  private static final Set<String> NUMBER_FIELDS =
      Set.of(
          "quantity",
          "bushels",
          "price",
          "height",
          "index",
          "opening",
          "issued",
          "delivered",
          "redeemed",
          "shipped",
          "adjusted",
          "closing",
          "corrected",
          "receipted",
          "shortfall",
          "site_shortfall",
          "balance",
          "principal",
          "repayment",
          "repaid",
          "outstanding",
          "amount",
          "tolerance",
          "outturn",
          "loss",
          "limit",
          "gross",
          "tare",
          "net",
          "count",
          "moisture",
          "price_per_bushel",
          "overdue",
          "unpaid");
  private static final Set<String> TIME_FIELDS =
      Set.of(
          "time",
          "expires",
          "start",
          "end",
          "maturity",
          "grace_end",
          "dispute_end",
          "deadline",
          "lapses",
          "next_maturity");

  /** A spreadsheet that assumes another delimiter ignores the quotes, and starts a cell here. */
  private static final Pattern EMBEDDED_FORMULA = Pattern.compile("([,;\\t\\r\\n])(?=\"*[=+@-])");

  private final List<String> columns;
  private final DecimalSeparator separator;
  private final CSVPrinter printer;

  /** Writes the header, after the byte order mark by which Excel recognizes UTF-8. */
  public ReportWriter(String report, DecimalSeparator separator, Appendable output)
      throws IOException {
    String paths = COLUMNS_BY_REPORT.get(report);
    if (paths == null) {
      throw new IllegalArgumentException(
          "report '%s' must be one of %s"
              .formatted(report, new TreeSet<>(COLUMNS_BY_REPORT.keySet())));
    }
    this.columns = List.of(paths.split(" ", -1));
    this.separator = separator;
    char delimiter = separator == DecimalSeparator.COMMA ? ';' : ',';
    output.append('\uFEFF');
    printer = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get().print(output);
    printer.printRecord(columns.stream().map(path -> path.replace('.', '_')));
  }

  /** Returns the number of rows in {@code page}. A row inherits the page's own fields. */
  public int writePage(JsonNode page) throws IOException {
    for (JsonNode row : page.path("rows")) {
      List<String> cells = new ArrayList<>();
      for (String path : columns) {
        JsonNode value = row.at("/" + getSourcePath(row, path).replace('.', '/'));
        cells.add(
            formatCell(
                path.substring(path.indexOf('.') + 1),
                value.isMissingNode() ? page.path(path) : value));
      }
      printer.printRecord(cells);
    }
    return page.path("rows").size();
  }

  /** A lot's net weight is its {@code quantity}. */
  private static String getSourcePath(JsonNode row, String path) {
    return path.equals("net") && row.has("gross") ? "quantity" : path;
  }

  /** Gives documents in the form of the argument of that name. */
  private static String formatText(String fieldName, JsonNode value) {
    return switch (fieldName) {
      case "documents" ->
          joinItems(value, item -> item.path("name").asText() + ":" + item.path("sha256").asText());
      case "load_outs" ->
          joinItems(
              value, item -> item.path("quantity").asText() + " at " + item.path("time").asText());
      default -> value.isContainerNode() ? value.toString() : value.asText();
    };
  }

  private static String joinItems(JsonNode array, Function<JsonNode, String> formatter) {
    return array.valueStream().map(formatter).collect(Collectors.joining(", "));
  }

  private String formatCell(String fieldName, JsonNode value) {
    if (value.isNull()) {
      // The member may not read this amount. A spreadsheet would show an empty cell's value as 0.
      return "confidential";
    }
    String text = formatText(fieldName, value);
    if (NUMBER_FIELDS.contains(fieldName)) {
      return separator == DecimalSeparator.COMMA ? text.replace('.', ',') : text;
    }
    // A year after 9999 starts with a plus sign.
    if ((TIME_FIELDS.contains(fieldName) && !text.startsWith("+")) || value.isBoolean()) {
      return text;
    }
    String escaped = EMBEDDED_FORMULA.matcher(text).replaceAll("$1'");
    return SpreadsheetText.isInert(text) ? escaped : "'" + escaped;
  }
}
