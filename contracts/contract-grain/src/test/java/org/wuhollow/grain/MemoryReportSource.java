package org.wuhollow.grain;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Posting;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.contract.spi.Change;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.testing.ContractHarness;

/**
 * Answers from the harness's current state, in one page. All transactions are dated 2030-01-01, and
 * a test supplies the postings.
 */
final class MemoryReportSource implements ReportSource {
  private static final int MAX_TERM_COUNT = 64;
  private static final int MAX_READ_BYTES = 16 << 20;
  private static final long BLOCK_TIME_MS = Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();

  private final ContractHarness harness;
  private final Indexer indexer;
  private final Map<String, List<Revision>> revisionsByKey = new HashMap<>();
  private final Map<String, List<String>> companionsByKey = new HashMap<>();
  private final Map<String, BigInteger> totals = new HashMap<>();

  final List<Posting> postings = new ArrayList<>();
  final List<List<TermRange>> requestedRanges = new ArrayList<>();
  boolean hasIndexes = true;
  ContractDescriptor descriptor = new GrainContract().getDescriptor();
  private long transactionCount;
  private int pageRowCount;

  MemoryReportSource(ContractHarness harness, Indexer indexer) {
    this.indexer = indexer;
    this.harness = harness;
  }

  void recordTransaction(String function, SimulationResult result) {
    var origin =
        new Revision.Origin(
            ++transactionCount, 0, "", BLOCK_TIME_MS, 1, "admin", function, Map.of());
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
            .addFirst(new Revision(new StateEntry(key, value, List.of()), origin));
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
  public boolean hasIndexes() {
    return hasIndexes;
  }

  @Override
  public boolean hasFunction(String function) {
    return descriptor.findFunction(function).isPresent();
  }

  @Override
  public void visitEntries(TermRange range, Predicate<StateEntry> visitor) {
    var _ = findEntriesIn(List.of(range), _ -> true, _ -> true).stream().allMatch(visitor);
  }

  @Override
  public <T> T reduceEntries(
      String termPrefix, Predicate<String> termFilter, T initial, BiConsumer<T, StateEntry> adder) {
    findEntries(termPrefix, termFilter, _ -> true).forEach(entry -> adder.accept(initial, entry));
    return initial;
  }

  @Override
  public List<StateEntry> findEntries(
      String termPrefix, Predicate<String> termFilter, Predicate<StateEntry> entryFilter) {
    return findEntriesIn(List.of(TermRange.ofPrefix(termPrefix)), termFilter, entryFilter);
  }

  @Override
  public List<StateEntry> findEntriesIn(
      List<TermRange> ranges, Predicate<String> termFilter, Predicate<StateEntry> entryFilter) {
    assertThat(hasIndexes).isTrue();
    requestedRanges.add(ranges);
    NavigableMap<String, List<StateEntry>> entriesByTerm = new TreeMap<>();
    for (StateEntry entry : listEntries(indexer.getTermKeyPrefixes(), 0)) {
      Set<String> terms = new HashSet<>();
      skipIfMalformed(
          () -> {
            indexer.addTerms(entry.key(), entry.value(), terms::add);
            assertThat(terms).hasSizeLessThanOrEqualTo(MAX_TERM_COUNT);
            terms.forEach(
                term -> entriesByTerm.computeIfAbsent(term, _ -> new ArrayList<>()).add(entry));
          });
    }
    return ranges.stream()
        .flatMap(
            range -> entriesByTerm.subMap(range.startTerm(), range.endTerm()).entrySet().stream())
        .filter(posting -> termFilter.test(posting.getKey()))
        .flatMap(posting -> posting.getValue().stream())
        .filter(entryFilter)
        .toList();
  }

  @Override
  public List<StateEntry> readEntries(TermRange range, int maxCount) {
    List<StateEntry> entries =
        findEntriesIn(List.of(range), _ -> true, _ -> true).stream().limit(maxCount).toList();
    assertThat(entries.stream().mapToLong(entry -> entry.value().length).sum())
        .as("the bytes of a scan, which a peer limits")
        .isLessThanOrEqualTo(MAX_READ_BYTES);
    return entries;
  }

  @Override
  public Optional<StateEntry> findEntryBefore(String key, Revision.Origin origin) {
    return listRevisions(key).stream()
        .filter(revision -> revision.origin().height() < origin.height())
        .findFirst()
        .map(Revision::entry);
  }

  @Override
  public List<Revision> readRevisions(String key, int maxCount) {
    return listRevisions(key).stream().limit(maxCount).toList();
  }

  @Override
  public List<Posting> listPostings(
      String accountKey, long startMs, long endMs, boolean isNewestFirst) {
    List<Posting> selected =
        postings.stream()
            .filter(
                posting ->
                    posting.origin().blockTimeMs() >= startMs
                        && posting.origin().blockTimeMs() < endMs)
            .toList();
    return isNewestFirst ? selected.reversed() : selected;
  }

  @Override
  public Optional<BigInteger> findBalanceBefore(String accountKey, long timeMs) {
    return listPostings(accountKey, 0, timeMs, true).stream().findFirst().map(Posting::balance);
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
    return listInvariants(name).getOrDefault(name, BigInteger.ZERO);
  }

  @Override
  public Map<String, BigInteger> listInvariants(String namePrefix) {
    assertThat(hasIndexes).isTrue();
    Map<String, BigInteger> sums = new TreeMap<>();
    for (StateEntry entry : listEntries(indexer.getInvariantKeyPrefixes(), 0)) {
      skipIfMalformed(
          () ->
              indexer.addInvariants(
                  entry,
                  (name, amount) -> sums.merge(name, BigInteger.valueOf(amount), BigInteger::add)));
    }
    sums.entrySet()
        .removeIf(sum -> !sum.getKey().startsWith(namePrefix) || sum.getValue().signum() == 0);
    return sums;
  }

  @Override
  public List<Map<String, BigInteger>> findInvariantGroups(String namePrefix) {
    Map<String, Map<String, BigInteger>> groups = new TreeMap<>();
    listInvariants(namePrefix)
        .forEach(
            (name, sum) ->
                groups
                    .computeIfAbsent(
                        name.substring(0, name.lastIndexOf('/') + 1), _ -> new TreeMap<>())
                    .put(name, sum));
    return List.copyOf(groups.values());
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
