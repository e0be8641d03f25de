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
  private static final byte[] NO_PAYLOAD = {};

  /** A row that begins at its own version, or ends at {@code endVersion} if that is not 0. */
  private record RowEvent(HistoryRow row, TemporalEntry entry, long endVersion) {}

  private record Effect(Indexer.KeyEffect effect, long height) {}

  private final StoreBatch batch;
  private final IndexerCalls indexer;
  private final List<RowEvent> events = new ArrayList<>();
  private final List<Effect> effects = new ArrayList<>();

  RowWriter(StoreBatch batch, IndexerCalls indexer) {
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
    addEvent(new RowEvent(row, entry, 0));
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

  /** Writes the terms and sums of all changes so far. */
  void runIndexer(SumWriter invariants, SumWriter totals) {
    indexer.indexRows(
        events,
        RowEvent::row,
        (event, indexed) -> {
          writeTerms(event, indexed.terms());
          boolean isEnd = event.endVersion() != 0;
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

  private void addEvent(RowEvent event) {
    if (indexer.hasEntry(event.row().key())) {
      events.add(event);
    }
  }

  private void writeTerms(RowEvent event, List<String> terms) {
    for (String term : terms) {
      var entry =
          new TemporalEntry(
              StoreKeys.appendParts(
                  StoreKeys.createKey(StoreKeys.TERM, ByteString.copyFromUtf8(term)),
                  event.entry().logicalKey()),
              event.row().version(),
              NO_PAYLOAD);
      if (event.endVersion() == 0) {
        batch.openEntry(entry);
      } else {
        batch.closeEntry(entry, event.endVersion());
      }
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
