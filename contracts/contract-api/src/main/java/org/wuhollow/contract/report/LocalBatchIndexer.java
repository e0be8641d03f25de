package org.wuhollow.contract.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.wuhollow.contract.StateEntry;

/** Leaves out the whole output of a call that throws or exceeds a limit. */
final class LocalBatchIndexer implements BatchIndexer {
  private static final int MAX_BYTES_PER_CHAR = 3;

  private final Indexer indexer;
  private final Scope scope;

  LocalBatchIndexer(Indexer indexer) {
    this.indexer = indexer;
    scope =
        new Scope(
            indexer.getVersion(),
            List.copyOf(indexer.getTermKeyPrefixes()),
            List.copyOf(indexer.getInvariantKeyPrefixes()),
            List.copyOf(indexer.getTotalKeyPrefixes()));
  }

  @Override
  public Scope getScope() {
    return scope;
  }

  @Override
  public List<IndexedEntry> indexEntries(List<StateEntry> entries) {
    return entries.stream()
        .map(entry -> new IndexedEntry(listTerms(entry), listInvariants(entry)))
        .toList();
  }

  @Override
  public List<List<Amount>> indexEffects(List<Indexer.KeyEffect> effects) {
    return effects.stream().map(this::listTotals).toList();
  }

  private List<String> listTerms(StateEntry entry) {
    return hasPrefix(entry.key(), scope.termKeyPrefixes())
        ? collectOutput(terms -> indexer.addTerms(entry.key(), entry.value(), terms), term -> term)
        : List.of();
  }

  private List<Amount> listInvariants(StateEntry entry) {
    return hasPrefix(entry.key(), scope.invariantKeyPrefixes())
        ? collectOutput(
            sums ->
                indexer.addInvariants(
                    entry, (name, amount) -> sums.accept(new Amount(name, amount))),
            Amount::name)
        : List.of();
  }

  private List<Amount> listTotals(Indexer.KeyEffect effect) {
    return collectOutput(
        totals ->
            indexer.addTotals(effect, (name, amount) -> totals.accept(new Amount(name, amount))),
        Amount::name);
  }

  private static boolean hasPrefix(String key, List<String> prefixes) {
    for (String prefix : prefixes) {
      if (key.startsWith(prefix)) {
        return true;
      }
    }
    return false;
  }

  private static <T> List<T> collectOutput(
      Consumer<Consumer<T>> producer, Function<T, String> nameGetter) {
    List<T> output = new ArrayList<>(8);
    try {
      producer.accept(
          item -> {
            if (output.size() == MAX_NAME_COUNT || isTooLong(nameGetter.apply(item))) {
              throw new IllegalArgumentException("the output exceeds a limit of BatchIndexer");
            }
            output.add(item);
          });
    } catch (RuntimeException e) {
      // A key's guards can store any bytes in it, which must not stop the index of all others.
      output.clear();
    }
    return output;
  }

  private static boolean isTooLong(String name) {
    return name.length() > MAX_NAME_BYTES / MAX_BYTES_PER_CHAR
        && name.getBytes(UTF_8).length > MAX_NAME_BYTES;
  }
}
