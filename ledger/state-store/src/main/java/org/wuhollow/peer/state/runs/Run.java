package org.wuhollow.peer.state.runs;

import java.util.List;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Tables with disjoint, ascending key ranges. Compared by identity. */
final class Run {
  private final int tier;
  private final List<Table> tables;
  private final Table[] tableArray;
  private final BoundaryKeys firstKeys;

  /** {@code tier} is the number of merges that the rows have passed through. */
  Run(int tier, List<Table> tables) {
    this.tier = tier;
    this.tables = List.copyOf(tables);
    tableArray = tables.toArray(Table[]::new);
    firstKeys =
        new BoundaryKeys(
            tables.stream().map(table -> table.getMetadata().firstKey()).toArray(byte[][]::new));
  }

  static long sumOverTables(List<Run> runs, ToLongFunction<TableMetadata> field) {
    return streamMetadata(runs).mapToLong(field).sum();
  }

  static Stream<TableMetadata> streamMetadata(List<Run> runs) {
    return runs.stream().flatMap(run -> run.tables.stream()).map(Table::getMetadata);
  }

  int getTier() {
    return tier;
  }

  List<Table> getTables() {
    return tables;
  }

  /** Returns the only table that can hold a key. The run must not be empty. */
  Table findTable(byte[] key, int offset, int length) {
    return tableArray[firstKeys.findFloorIndex(key, offset, length)];
  }

  /** The cursor skips the rows whose version is below {@code minVersion}. */
  Cursor createCursor(byte[] startKey, long minVersion) {
    int firstIndex = firstKeys.findFloorIndex(startKey, 0, startKey.length);
    return new RunCursor(tables.subList(firstIndex, tables.size()), startKey, minVersion);
  }
}
