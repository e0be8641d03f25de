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

  /** A row with its encoding. */
  record StoredRow(HistoryRow row, TemporalEntry entry) {}

  @Nullable StoredRow findRow(ByteString key) {
    TemporalEntry entry = batch.findOpenEntry(StoreKeys.createKey(StoreKeys.ROW, key));
    return entry == null ? null : new StoredRow(HistoryRow.decode(key, entry), entry);
  }

  /** Null stands for an absent row. */
  void replaceRow(
      ByteString key, @Nullable StoredRow replaced, @Nullable HistoryRow row, long version) {
    boolean isIndexed = indexer.hasEntry(key);
    if (isIndexed && replaced != null) {
      events.add(new RowEvent(replaced.row(), replaced.entry(), version));
    }
    if (row != null) {
      TemporalEntry entry = row.encode();
      batch.replaceEntry(replaced == null ? null : replaced.entry(), entry);
      if (isIndexed) {
        events.add(new RowEvent(row, entry, ChangeBuffer.NO_VERSION));
      }
    } else if (replaced != null) {
      batch.closeEntry(replaced.entry(), version);
    }
  }

  boolean hasTotals(ByteString key) {
    return indexer.hasTotals(key);
  }

  void addEffect(Indexer.KeyEffect effect, long height) {
    effects.add(new Effect(effect, height));
  }

  /** Writes the terms and sums of all changes. Call it once. */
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
    invariants.endBlock(batch);
    indexer.indexEffects(
        effects,
        Effect::effect,
        (item, amounts) -> addAmounts(totals.selectBlock(batch, item.height()), amounts, false));
    totals.endBlock(batch);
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
