package org.wuhollow.peer.history;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.Versions;

/** Writes changes of rows to one batch, with the terms and sums that the indexer gives them. */
final class RowWriter {
  private static final int MAX_CALL_ITEM_COUNT = 1_024;
  private static final int MAX_CALL_BYTES = 1 << 20;
  private static final byte[] NO_PAYLOAD = {};

  /** A row that begins at its own version, or ends at {@code endVersion} if that is not 0. */
  private record RowEvent(HistoryRow row, long endVersion) {}

  private record Effect(Indexer.KeyEffect effect, long height) {}

  private final StoreBatch batch;
  private final BatchIndexer indexer;
  private final List<ByteString> entryPrefixes;
  private final List<ByteString> effectPrefixes;
  private final List<RowEvent> events = new ArrayList<>();
  private final List<Effect> effects = new ArrayList<>();

  RowWriter(StoreBatch batch, BatchIndexer indexer, BatchIndexer.Scope scope) {
    this.batch = batch;
    this.indexer = indexer;
    entryPrefixes =
        Stream.concat(scope.termKeyPrefixes().stream(), scope.invariantKeyPrefixes().stream())
            .distinct()
            .map(ByteString::copyFromUtf8)
            .toList();
    effectPrefixes = scope.totalKeyPrefixes().stream().map(ByteString::copyFromUtf8).toList();
  }

  @Nullable HistoryRow findRow(ByteString key) {
    TemporalEntry entry = batch.findOpenEntry(StoreKeys.createKey(StoreKeys.ROW, key));
    return entry == null ? null : HistoryRow.decode(key, entry);
  }

  void openRow(HistoryRow row) {
    batch.openEntry(row.encode());
    addEvent(new RowEvent(row, 0));
  }

  void closeRow(HistoryRow row, long endVersion) {
    batch.closeEntry(row.encode(), endVersion);
    addEvent(new RowEvent(row, endVersion));
  }

  boolean hasTotals(ByteString key) {
    return hasPrefix(key, effectPrefixes);
  }

  void addEffect(Indexer.KeyEffect effect, long height) {
    effects.add(new Effect(effect, height));
  }

  /** Writes the terms, and adds the amounts to the map for the height of their change. */
  void runIndexer(
      LongFunction<Map<String, BigInteger>> invariantsByHeight,
      LongFunction<Map<String, BigInteger>> totalsByHeight) {
    callInParts(
        events,
        event -> event.row().key().size() + event.row().value().size(),
        part -> indexer.indexEntries(Lists.transform(part, event -> event.row().toEntry())),
        (event, indexed) -> {
          writeTerms(event, indexed.terms());
          boolean isEnd = event.endVersion() != 0;
          long version = isEnd ? event.endVersion() : event.row().version();
          addAmounts(
              invariantsByHeight.apply(Versions.getHeight(version)), indexed.invariants(), isEnd);
        });
    callInParts(
        effects,
        item ->
            item.effect().returnValue().length
                + (item.effect().value() == null ? 0 : item.effect().value().length),
        part -> indexer.indexEffects(Lists.transform(part, Effect::effect)),
        (item, amounts) -> addAmounts(totalsByHeight.apply(item.height()), amounts, false));
  }

  private void addEvent(RowEvent event) {
    if (hasPrefix(event.row().key(), entryPrefixes)) {
      events.add(event);
    }
  }

  private void writeTerms(RowEvent event, List<String> terms) {
    for (String term : terms) {
      var entry =
          new TemporalEntry(
              StoreKeys.createTermKey(ByteString.copyFromUtf8(term), event.row().key()),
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
      Map<String, BigInteger> sums, List<BatchIndexer.Amount> amounts, boolean isNegated) {
    for (BatchIndexer.Amount amount : amounts) {
      BigInteger value = BigInteger.valueOf(amount.amount());
      SumLog.addAmount(sums, amount.name(), isNegated ? value.negate() : value);
    }
  }

  private static <T, R> void callInParts(
      List<T> items,
      ToIntFunction<T> sizeGetter,
      Function<List<T>, List<R>> call,
      BiConsumer<T, R> consumer) {
    int start = 0;
    while (start < items.size()) {
      int end = start;
      for (long sizeBytes = 0;
          end < items.size() && end - start < MAX_CALL_ITEM_COUNT && sizeBytes < MAX_CALL_BYTES;
          end++) {
        sizeBytes += sizeGetter.applyAsInt(items.get(end));
      }
      List<T> part = items.subList(start, end);
      List<R> results = call.apply(part);
      if (results.size() != part.size()) {
        throw new IllegalStateException(
            "the indexer returned " + results.size() + " results for " + part.size() + " inputs");
      }
      for (int index = 0; index < part.size(); index++) {
        consumer.accept(part.get(index), results.get(index));
      }
      start = end;
    }
  }

  private static boolean hasPrefix(ByteString key, List<ByteString> prefixes) {
    for (ByteString prefix : prefixes) {
      if (key.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }
}
