package org.wuhollow.peer.history;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;

/** Calls an indexer for the keys in its scope, in calls of bounded size. */
final class IndexerCalls {
  private static final int MAX_CALL_ITEM_COUNT = 512;
  private static final int MAX_CALL_BYTES = 1 << 20;

  private final BatchIndexer indexer;
  private final Runnable yieldPoint;
  private final List<ByteString> entryPrefixes;
  private final List<ByteString> effectPrefixes;

  IndexerCalls(BatchIndexer indexer, BatchIndexer.Scope scope, Runnable yieldPoint) {
    this.indexer = indexer;
    this.yieldPoint = yieldPoint;
    entryPrefixes =
        Stream.concat(scope.termKeyPrefixes().stream(), scope.invariantKeyPrefixes().stream())
            .distinct()
            .map(ByteString::copyFromUtf8)
            .toList();
    effectPrefixes = scope.totalKeyPrefixes().stream().map(ByteString::copyFromUtf8).toList();
  }

  /** Returns whether the row of {@code key} can have terms or invariants. */
  boolean hasEntry(ByteString key) {
    return hasPrefix(key, entryPrefixes);
  }

  boolean hasTotals(ByteString key) {
    return hasPrefix(key, effectPrefixes);
  }

  <T> void indexRows(
      List<T> items,
      Function<T, HistoryRow> rowGetter,
      BiConsumer<T, BatchIndexer.IndexedEntry> consumer) {
    callInParts(
        items,
        item -> rowGetter.apply(item).key().size() + rowGetter.apply(item).value().size(),
        part ->
            indexer.indexEntries(Lists.transform(part, item -> rowGetter.apply(item).toEntry())),
        consumer);
  }

  <T> void indexEffects(
      List<T> items,
      Function<T, Indexer.KeyEffect> effectGetter,
      BiConsumer<T, List<BatchIndexer.Amount>> consumer) {
    callInParts(
        items,
        item -> {
          Indexer.KeyEffect effect = effectGetter.apply(item);
          return effect.returnValue().length + (effect.value() == null ? 0 : effect.value().length);
        },
        part -> indexer.indexEffects(Lists.transform(part, effectGetter::apply)),
        consumer);
  }

  private <T, R> void callInParts(
      List<T> items,
      ToIntFunction<T> sizeGetter,
      Function<List<T>, List<R>> call,
      BiConsumer<T, R> consumer) {
    int start = 0;
    while (start < items.size()) {
      yieldPoint.run();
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
