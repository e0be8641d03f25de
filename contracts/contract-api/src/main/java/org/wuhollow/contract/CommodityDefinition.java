package org.wuhollow.contract;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A row of the table of commodities that the members govern. Its name and {@code poundsPerBushel}
 * never change.
 *
 * @param isRetired whether no more of it may enter the ledger
 */
public record CommodityDefinition(
    String name, int poundsPerBushel, int baseMoistureBasisPoints, boolean isRetired) {
  /** The table of a new network. Stored records name these by index, so the list is final. */
  public static final List<CommodityDefinition> DEFAULTS =
      List.of(
          new CommodityDefinition("corn", 56, 1500, false),
          new CommodityDefinition("soybeans", 60, 1300, false),
          new CommodityDefinition("wheat", 60, 1350, false),
          new CommodityDefinition("sorghum", 56, 1400, false),
          new CommodityDefinition("barley", 48, 1450, false),
          new CommodityDefinition("oats", 32, 1400, false),
          new CommodityDefinition("rye", 56, 1400, false),
          new CommodityDefinition("canola", 50, 1000, false),
          new CommodityDefinition("rice", 45, 1300, false));

  /** Returns the defaults with {@code changes} applied. A default keeps its bushel weight. */
  public static List<CommodityDefinition> buildTable(List<CommodityDefinition> changes) {
    Map<String, CommodityDefinition> table = new LinkedHashMap<>();
    DEFAULTS.forEach(row -> table.put(row.name, row));
    for (CommodityDefinition change : changes) {
      table.merge(
          change.name,
          change,
          (row, unused) ->
              new CommodityDefinition(
                  row.name, row.poundsPerBushel, change.baseMoistureBasisPoints, change.isRetired));
    }
    return List.copyOf(table.values());
  }
}
