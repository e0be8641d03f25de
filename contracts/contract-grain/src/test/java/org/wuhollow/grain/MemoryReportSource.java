package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.testing.ContractHarness;

/** Answers from the harness's current state, in one page. All totals are dated 2030-01-01. */
final class MemoryReportSource implements ReportSource {
  private static final long BLOCK_TIME_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private final ContractHarness harness;
  private final Indexer indexer = new GrainIndexer();
  private final Map<String, List<Revision>> revisionsByKey = new HashMap<>();
  private final Map<String, List<String>> companionsByKey = new HashMap<>();
  private final Map<String, BigInteger> totals = new HashMap<>();
  private final Map<String, BigInteger> invariants = new HashMap<>();

  private int pageRowCount;

  MemoryReportSource(ContractHarness harness) {
    this.harness = harness;
  }

  void recordTransaction(String function, SimulationResult result) {
    List<String> changedKeys = new ArrayList<>();
    for (SimulationResult.KeyAccess access : result.keys()) {
      String key = new String(access.key(), UTF_8);
      byte[] value = access.change() instanceof Change.Write write ? write.value() : null;
      long delta =
          access.change() instanceof Change.Add add
              ? add.deltas().stream().mapToLong(Change.Delta::amount).sum()
              : 0;
      if (value != null) {
        changedKeys.add(key);
        companionsByKey.put(key, changedKeys);
        revisionsByKey
            .computeIfAbsent(key, _ -> new ArrayList<>())
            .addFirst(new Revision(new StateEntry(key, value, List.of()), null));
      }
      if (access.change() != null && key.startsWith("balance/")) {
        indexer.addTotals(
            new Indexer.KeyEffect(
                function,
                key,
                value,
                delta,
                result.returnValue(),
                !(access.change() instanceof Change.Add) && access.readVersion() != 0,
                access.readBounds() == null
                    ? OptionalLong.empty()
                    : OptionalLong.of(access.readBounds().minimum())),
            (name, amount) -> totals.merge(name, BigInteger.valueOf(amount), BigInteger::add));
      }
    }
  }

  int getPageRowCount() {
    return pageRowCount;
  }

  @Override
  public void truncatePage(int rowCount) {
    pageRowCount = rowCount;
  }

  @Override
  public Optional<StateEntry> findEntry(String key) {
    return harness.findEntry(key);
  }

  @Override
  public <T> T reduceEntries(
      String termPrefix, Predicate<String> termFilter, T initial, BiConsumer<T, StateEntry> adder) {
    for (StateEntry entry :
        scanEntries(
            "",
            key -> indexer.getTermKeyPrefixes().stream().anyMatch(key::startsWith),
            _ -> true)) {
      skipIfMalformed(
          () ->
              indexer.addTerms(
                  entry.key(),
                  entry.value(),
                  term -> {
                    if (term.startsWith(termPrefix) && termFilter.test(term)) {
                      adder.accept(initial, entry);
                    }
                  }));
    }
    return initial;
  }

  @Override
  public List<StateEntry> findEntries(
      String termPrefix, Predicate<String> termFilter, Predicate<StateEntry> entryFilter) {
    List<StateEntry> entries =
        reduceEntries(termPrefix, termFilter, new ArrayList<StateEntry>(), List::add);
    return entries.stream().filter(entryFilter).toList();
  }

  @Override
  public List<StateEntry> scanEntries(
      String keyPrefix, Predicate<String> keyFilter, Predicate<StateEntry> entryFilter) {
    return harness.listEntries().stream()
        .filter(entry -> entry.key().startsWith(keyPrefix) && keyFilter.test(entry.key()))
        .filter(entryFilter)
        .toList();
  }

  @Override
  public List<StateEntry> listEntries(List<String> keyPrefixes, int rowCount) {
    return keyPrefixes.stream()
        .flatMap(prefix -> scanEntries(prefix, _ -> true, _ -> true).stream())
        .toList();
  }

  @Override
  public List<String> listKeysChangedWith(String key) {
    return companionsByKey.getOrDefault(key, List.of());
  }

  @Override
  public BigInteger getInvariant(String name) {
    Map<String, BigInteger> sums = new HashMap<>();
    for (String prefix : indexer.getInvariantKeyPrefixes()) {
      for (StateEntry entry : scanEntries(prefix, _ -> true, _ -> true)) {
        skipIfMalformed(
            () ->
                indexer.addInvariants(
                    entry,
                    (sumName, amount) ->
                        sums.merge(sumName, BigInteger.valueOf(amount), BigInteger::add)));
      }
    }
    BigInteger value = sums.getOrDefault(name, BigInteger.ZERO);
    assertThat(invariants.computeIfAbsent(name, _ -> value))
        .as("invariant %s", name)
        .isEqualTo(value);
    return value;
  }

  @Override
  public List<Revision> listRevisions(String key) {
    return revisionsByKey.getOrDefault(key, List.of());
  }

  @Override
  public <T> List<T> selectPage(List<T> rows) {
    return rows;
  }

  @Override
  public Map<String, BigInteger> sumTotals(String namePrefix, long startMs, long endMs) {
    return startMs <= BLOCK_TIME_MS && BLOCK_TIME_MS < endMs ? totals : Map.of();
  }

  private static void skipIfMalformed(Runnable indexing) {
    try {
      indexing.run();
    } catch (IllegalArgumentException _) {
      // A peer's index also leaves the entry out.
    }
  }
}
