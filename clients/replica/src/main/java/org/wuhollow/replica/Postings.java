package org.wuhollow.replica;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.RecordType.Field;
import org.wuhollow.replica.ContractChanges.Origin;

/** The postings of one table in a batch. Each is the change of a key's sum by one transaction. */
final class Postings {
  private static final String POSITION_COLUMNS =
      "height, transaction_index, change_index, block_time, key, delta";

  private final RecordTable table;
  private final CopyBuffer knownRows = new CopyBuffer();

  /** Those from whose delta the sum before the batch must still be subtracted. */
  private final CopyBuffer relativeRows = new CopyBuffer();

  Postings(RecordTable table) {
    this.table = table;
  }

  void addPosting(Origin origin, String key, BigDecimal delta, List<@Nullable String> values) {
    addRow(knownRows, origin, key, delta, values).endRow();
  }

  /**
   * Posts {@code delta} less the key's sum before the batch, if that is known. Without {@code
   * values}, the posting has those of the stored row.
   */
  void addRelativePosting(
      Origin origin, String key, BigDecimal delta, @Nullable List<@Nullable String> values) {
    addRow(
            relativeRows,
            origin,
            key,
            delta,
            values == null ? Collections.nCopies(table.getType().fields().size(), null) : values)
        .addValue(Boolean.toString(values == null))
        .endRow();
  }

  /** Must precede the batch's changes of the table. */
  void writeRows(Database database) throws SQLException {
    String postingTable = table.findPostingTableName().orElse(null);
    if (postingTable == null) {
      return;
    }
    List<Field> fields = table.removeSum(table.getType().fields());
    String target = postingTable + " (" + POSITION_COLUMNS + RecordTable.listColumns(fields) + ")";
    database.copyRows(target, knownRows);
    if (relativeRows.getLength() > 0) {
      writeRelativeRows(database, target, fields);
    }
  }

  /** An absent row has the sum 0, unless its key is undecoded or has yet to be loaded. */
  private void writeRelativeRows(Database database, String target, List<Field> fields)
      throws SQLException {
    String stage =
        database.stageRows(
            "height bigint, transaction_index integer, change_index integer, block_time timestamptz, key text COLLATE \"C\", delta numeric"
                + SchemaUpdater.listColumnDefinitions(fields)
                + ", _lacks_values boolean",
            relativeRows);
    String delta =
        "stage.delta - CASE WHEN stored.key IS NULL THEN 0 ELSE stored.%s END"
            .formatted(
                RecordTable.quoteName(
                    table.getType().fields().get(table.getSumIndex()).getColumnName()));
    database.executeUpdate(
        """
        INSERT INTO %s
        SELECT stage.height, transaction_index, change_index, block_time, stage.key, %s %s
        FROM %s AS stage LEFT JOIN %s AS stored ON stored.key = stage.key
        WHERE %s <> 0 AND (stored.key IS NOT NULL OR (
          NOT EXISTS (SELECT FROM %s AS undecoded WHERE undecoded.key = stage.key)
          AND NOT %s))
        """
            .formatted(
                target,
                delta,
                fields.stream()
                    .map(field -> RecordTable.quoteName(field.getColumnName()))
                    .map(
                        column ->
                            ", CASE WHEN _lacks_values THEN stored.%s ELSE stage.%s END"
                                .formatted(column, column))
                    .collect(joining()),
                stage,
                table.getName(),
                delta,
                RecordTable.getUndecodedTableName(table.getContract()),
                StateLoader.IS_KEY_PENDING),
        table.getContract());
  }

  private CopyBuffer addRow(
      CopyBuffer rows, Origin origin, String key, BigDecimal delta, List<@Nullable String> values) {
    return rows.addNumber(origin.cursor().height())
        .addNumber(origin.cursor().index())
        .addNumber(origin.changeIndex())
        .addValue(origin.blockTime())
        .addValue(key)
        .addValue(delta.toPlainString())
        .addValues(table.removeSum(values));
  }
}
