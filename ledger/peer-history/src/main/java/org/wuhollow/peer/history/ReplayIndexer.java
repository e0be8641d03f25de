package org.wuhollow.peer.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.contract.report.Indexer;

/**
 * An indexer with the methods of the audit's {@code HistoryIndexer}. Neither module depends on the
 * other, so a subclass declares that interface.
 */
public abstract class ReplayIndexer {
  private final BatchIndexer indexer;

  protected ReplayIndexer(Indexer indexer) {
    this.indexer = BatchIndexer.of(indexer);
  }

  public String describeScope() {
    return StoreHead.describeScope(indexer.getScope());
  }

  public void indexRow(
      byte[] key,
      byte[] value,
      List<Integer> guards,
      Consumer<String> terms,
      ObjLongConsumer<String> invariants) {
    BatchIndexer.IndexedEntry indexed =
        indexer
            .indexEntries(List.of(new StateEntry(new String(key, UTF_8), value, guards)))
            .getFirst();
    indexed.terms().stream().distinct().forEach(terms);
    indexed.invariants().forEach(amount -> invariants.accept(amount.name(), amount.amount()));
  }

  public void indexChange(
      String function,
      byte[] key,
      byte @Nullable [] before,
      byte @Nullable [] after,
      boolean isDelta,
      byte[] returnValue,
      ObjLongConsumer<String> totals) {
    var name = new String(key, UTF_8);
    if (indexer.getScope().totalKeyPrefixes().stream().noneMatch(name::startsWith)) {
      return;
    }
    Indexer.KeyEffect effect =
        isDelta
            ? new Indexer.KeyEffect(
                function,
                name,
                null,
                findInteger(after).orElse(0) - findInteger(before).orElse(0),
                returnValue,
                false,
                OptionalLong.empty())
            : new Indexer.KeyEffect(
                function, name, after, 0, returnValue, before != null, findInteger(before));
    indexer
        .indexEffects(List.of(effect))
        .getFirst()
        .forEach(amount -> totals.accept(amount.name(), amount.amount()));
  }

  private static OptionalLong findInteger(byte @Nullable [] value) {
    return value == null || value.length != Long.BYTES
        ? OptionalLong.empty()
        : OptionalLong.of(IntegerValues.decode(value));
  }
}
