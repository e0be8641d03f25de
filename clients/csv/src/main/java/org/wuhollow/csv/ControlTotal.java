package org.wuhollow.csv;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The sums of a file's rows for one site and commodity. */
public record ControlTotal(
    String site,
    String commodity,
    String unit,
    long rowCount,
    @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal gross,
    @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal tare,
    @JsonFormat(shape = JsonFormat.Shape.STRING) BigDecimal net) {

  public static List<ControlTotal> computeTotals(List<PlannedReceipt> receipts) {
    Map<String, ControlTotal> totals = new TreeMap<>();
    for (PlannedReceipt receipt : receipts) {
      var total =
          new ControlTotal(
              receipt.getLotField("site"),
              receipt.getLotField("commodity"),
              receipt.getLotField("unit"),
              1,
              new BigDecimal(receipt.getLotField("gross")),
              new BigDecimal(receipt.getLotField("tare")),
              new BigDecimal(receipt.getLotField("quantity")));
      totals.merge(total.site + "/" + total.commodity, total, ControlTotal::add);
    }
    return List.copyOf(totals.values());
  }

  private ControlTotal add(ControlTotal other) {
    return new ControlTotal(
        site,
        commodity,
        unit,
        rowCount + other.rowCount,
        gross.add(other.gross),
        tare.add(other.tare),
        net.add(other.net));
  }
}
