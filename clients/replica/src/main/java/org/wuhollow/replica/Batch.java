package org.wuhollow.replica;

import com.google.protobuf.ByteString;
import java.sql.SQLException;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.OperationContent;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.TransactionContent;

/** The rows of consecutive events, or of a page of the state, until they are written. */
final class Batch {
  /** What a pending change holds besides its texts. */
  private static final int CHANGE_OVERHEAD_BYTES = 600;

  private final Map<String, List<RecordTable>> tablesByContract;
  private final Map<String, ContractChanges> changesByContract = new HashMap<>();
  private final CopyBuffer transactions = new CopyBuffer();
  private final CopyBuffer operations = new CopyBuffer();
  private final CopyBuffer contractEvents = new CopyBuffer();
  private final Set<IncompleteRecords.Key> incompleteKeys = new HashSet<>();
  private long changeBytes;
  private long blockTimeMs = Long.MIN_VALUE;
  private String blockTime = "";

  /** Ignores the keys of contracts that {@code tablesByContract} lacks. */
  Batch(Map<String, List<RecordTable>> tablesByContract) {
    this.tablesByContract = tablesByContract;
  }

  void addEvent(LedgerEvent event) {
    if (event.timeMs() != blockTimeMs) {
      blockTimeMs = event.timeMs();
      blockTime = SqlValues.convertTime(Instant.ofEpochMilli(blockTimeMs));
    }
    addTransaction(event.cursor(), event.content());
    List<TransactionContent.KeyChange> changes = event.content().changes();
    // The readable payments of such an account are not its net delta.
    Set<List<String>> unreadableKeys = new HashSet<>();
    for (TransactionContent.KeyChange change : changes) {
      if (change.amount() == null) {
        unreadableKeys.add(List.of(change.contract(), change.key()));
      }
    }
    for (int index = 0; index < changes.size(); index++) {
      TransactionContent.KeyChange change = changes.get(index);
      ContractChanges target = findChanges(change.contract());
      boolean isPartial =
          change.kind() == TransactionContent.KeyChange.Kind.ADD
              && change.amount() != null
              && unreadableKeys.contains(List.of(change.contract(), change.key()));
      if (target != null && !isPartial) {
        target.addChange(change, new ContractChanges.Origin(event.cursor(), index, blockTime));
        String record = change.record();
        changeBytes +=
            CHANGE_OVERHEAD_BYTES + change.key().length() + (record == null ? 0 : record.length());
      }
    }
  }

  /** Has the event's written records read again later, but no sums, which a read can lose. */
  void markIncomplete(LedgerEvent event) {
    for (TransactionContent.KeyChange change : event.content().changes()) {
      if (change.kind() == TransactionContent.KeyChange.Kind.WRITE
          && tablesByContract.getOrDefault(change.contract(), List.of()).stream()
              .anyMatch(
                  table ->
                      table.getSumIndex() < 0
                          && change.key().startsWith(table.getType().keyPrefix()))) {
        incompleteKeys.add(new IncompleteRecords.Key(change.contract(), change.key()));
      }
    }
  }

  void addPage(String contract, StatePage page) {
    ContractChanges target = findChanges(contract);
    if (target != null) {
      page.rows().forEach(row -> target.writeRecord(row.key(), page.height(), row.record(), null));
    }
  }

  long estimateBytes() {
    return changeBytes
        + transactions.getLength()
        + operations.getLength()
        + contractEvents.getLength();
  }

  /** Does not commit. */
  void writeRows(Database database) throws SQLException {
    String call = "contract, function, arguments, result, result_bytes)";
    database.copyRows(
        "wuhollow.transactions (height, transaction_index, block_time, transaction_id, organization, identity, reference, "
            + call,
        transactions);
    database.copyRows(
        "wuhollow.operations (height, transaction_index, call_index, operation_index, is_nested, "
            + call,
        operations);
    database.copyRows(
        "wuhollow.contract_events (height, transaction_index, event_index, contract, name, payload, payload_bytes)",
        contractEvents);
    for (ContractChanges changes : changesByContract.values()) {
      changes.writeChanges(database);
    }
    for (IncompleteRecords.Key key : incompleteKeys) {
      IncompleteRecords.addKey(database, key);
    }
  }

  private void addTransaction(EventCursor cursor, TransactionContent content) {
    startRow(transactions, cursor)
        .addValue(blockTime)
        .addValue(content.id().toHex())
        .addValue(content.organization())
        .addValue(SqlValues.convertText(content.identity()))
        .addValue(
            content.reference().isEmpty() ? null : SqlValues.convertText(content.reference()));
    List<OperationContent> calls = content.operations();
    endWithCall(transactions, content.contract().isEmpty() ? null : calls.getLast());
    for (int index = 0; calls.size() > 1 && index < calls.size(); index++) {
      OperationContent call = calls.get(index);
      startRow(operations, cursor)
          .addNumber(index)
          .addNumber(call.operationIndex())
          .addValue(Boolean.toString(call.isNested()));
      endWithCall(operations, call);
    }
    for (int index = 0; index < content.events().size(); index++) {
      TransactionContent.ContractEvent event = content.events().get(index);
      startRow(contractEvents, cursor)
          .addNumber(index)
          .addValue(event.contract())
          .addValue(SqlValues.convertText(event.name()));
      endWithResult(contractEvents, event.payload());
    }
  }

  private @Nullable ContractChanges findChanges(String contract) {
    List<RecordTable> tables = tablesByContract.get(contract);
    return tables == null
        ? null
        : changesByContract.computeIfAbsent(contract, _ -> new ContractChanges(contract, tables));
  }

  private static CopyBuffer startRow(CopyBuffer rows, EventCursor cursor) {
    return rows.addNumber(cursor.height()).addNumber(cursor.index());
  }

  private static void endWithCall(CopyBuffer rows, @Nullable OperationContent call) {
    if (call == null) {
      endWithResult(rows.addValue(null).addValue(null).addValue(null), ByteString.EMPTY);
      return;
    }
    rows.addValue(call.contract())
        .addValue(call.function())
        .addValue(SqlValues.convertArguments(call.arguments()));
    endWithResult(rows, call.returnValue());
  }

  /** Fills a {@code jsonb} column, or else the {@code bytea} column that follows it. */
  private static void endWithResult(CopyBuffer rows, ByteString result) {
    Optional<String> json =
        result.isEmpty() || !result.isValidUtf8()
            ? Optional.empty()
            : SqlValues.convertJson(result.toStringUtf8());
    rows.addValue(json.orElse(null))
        .addValue(
            result.isEmpty() || json.isPresent()
                ? null
                : "\\x" + HexFormat.of().formatHex(result.toByteArray()))
        .endRow();
  }
}
