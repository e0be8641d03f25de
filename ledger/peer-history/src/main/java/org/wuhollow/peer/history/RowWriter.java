package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.Versions;

/** Writes changes of rows to one batch, with the terms and sums that the indexer gives them. */
final class RowWriter {
  /** A row that begins at its own version, or ends at {@code endVersion} if it has one. */
  private record RowEvent(HistoryRow row, TemporalEntry entry, long endVersion) {}

  private record Effect(Indexer.KeyEffect effect, long height) {}

  private final StoreBatch batch;
  private final IndexerCalls indexer;
  private final SumWriter invariants;
  private final SumWriter totals;
  private final List<RowEvent> events = new ArrayList<>();
  private final List<Effect> effects = new ArrayList<>();

  RowWriter(StoreBatch batch, IndexerCalls indexer, SumWriter invariants, SumWriter totals) {
    this.invariants = invariants;
    this.totals = totals;
    this.batch = batch;
    this.indexer = indexer;
  }

  @Nullable HistoryRow findRow(ByteString key) {
    TemporalEntry entry = batch.findOpenEntry(StoreKeys.createKey(StoreKeys.ROW, key));
    return entry == null ? null : HistoryRow.decode(key, entry);
  }

  void openRow(HistoryRow row) {
    TemporalEntry entry = row.encode();
    batch.openEntry(entry);
    addEvent(new RowEvent(row, entry, ChangeBuffer.NO_VERSION));
  }

  void closeRow(HistoryRow row, long endVersion) {
    TemporalEntry entry = row.encode();
    batch.closeEntry(entry, endVersion);
    addEvent(new RowEvent(row, entry, endVersion));
  }

  boolean hasTotals(ByteString key) {
    return indexer.hasTotals(key);
  }

  void addEffect(Indexer.KeyEffect effect, long height) {
    effects.add(new Effect(effect, height));
  }

  /** Writes the terms and sums of the changes since the previous call. */
  void runIndexer() {
    indexer.indexRows(
        events,
        RowEvent::row,
        (event, indexed) -> {
          for (String term : indexed.terms()) {
            batch.changeTerm(term, event.entry(), event.endVersion());
          }
          boolean isEnd = event.endVersion() != ChangeBuffer.NO_VERSION;
          long version = isEnd ? event.endVersion() : event.row().version();
          addAmounts(
              invariants.selectBlock(batch, Versions.getHeight(version)),
              indexed.invariants(),
              isEnd);
        });
    events.clear();
    indexer.indexEffects(
        effects,
        Effect::effect,
        (item, amounts) -> addAmounts(totals.selectBlock(batch, item.height()), amounts, false));
    effects.clear();
  }

  private void addEvent(RowEvent event) {
    if (indexer.hasEntry(event.row().key())) {
      events.add(event);
    }
  }

  private static void addAmounts(
      SumChanges sums, List<BatchIndexer.Amount> amounts, boolean isNegated) {
    for (BatchIndexer.Amount amount : amounts) {
      if (isNegated) {
        sums.subtractAmount(amount.name(), amount.amount());
      } else {
        sums.addAmount(amount.name(), amount.amount());
      }
    }
  }
}
