package org.wuhollow.peer.index;

import com.google.common.collect.Iterators;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/**
 * Searches the indexes of one contract, on one thread. The searches throw {@link
 * IndexNotReadyException} while their index is built.
 */
public final class ContractIndexes {
  /** A key that has had a term, and may still have it. Also a position in the index. */
  public record Candidate(String term, ByteString key) {}

  /** Receives the positions of a search. Each method returns false to end it. */
  public interface Visitor {
    /** Called before each term but the first, whether or not the filter accepts it. */
    boolean visitTerm(String term);

    boolean visitCandidate(Candidate candidate);
  }

  private final IndexEnvironment environment;
  private final int contractId;
  private final Indexer indexer;
  private final LazyIndex terms;
  private final LazyIndex totals;
  private final LazyIndex invariants;

  public ContractIndexes(IndexEnvironment environment, int contractId, Indexer indexer) {
    this.environment = environment;
    this.contractId = contractId;
    this.indexer = indexer;
    terms =
        new LazyIndex(
            environment, new IndexDefinition(IndexDefinition.Kind.TERMS, contractId, indexer));
    totals =
        new LazyIndex(
            environment, new IndexDefinition(IndexDefinition.Kind.TOTALS, contractId, indexer));
    invariants =
        new LazyIndex(
            environment, new IndexDefinition(IndexDefinition.Kind.INVARIANTS, contractId, indexer));
  }

  public boolean hasTerm(String key, byte[] value, String term) {
    return listTerms(key, value).contains(term);
  }

  public List<String> listTerms(String key, byte[] value) {
    return TermBuffer.listTerms(indexer, key, value);
  }

  /** Returns the prefixes of the keys that have terms, in ascending order. */
  public List<String> listTermKeyPrefixes() {
    return indexer.getTermKeyPrefixes().stream().sorted().toList();
  }

  /** Returns whether every version of the contract above {@code height} keeps the invariants. */
  public boolean hasInvariantsAt(long height) {
    LedgerView ledger = environment.ledger();
    if (height >= ledger.getHeight()) {
      return true;
    }
    long number =
        BlockSource.decodeHeader(environment.blocks().readBlock(height + 1)).configurationNumber();
    NetworkConfiguration current = ledger.getConfiguration();
    Configuration earlier =
        number == 0 ? current.getGenesis().getConfiguration() : readConfiguration(number);
    ContractDefinition latest = Objects.requireNonNull(current.findContract(contractId));
    // Until the members approve a release's upgrade, the latest version can be below this one.
    int firstVersion = indexer.getFirstInvariantVersion();
    int minVersion =
        latest.getCodeHash().isEmpty() && firstVersion != Integer.MAX_VALUE
            ? firstVersion
            : latest.getVersion();
    return earlier.getContractsList().stream()
        .anyMatch(
            contract -> contract.getId() == contractId && contract.getVersion() >= minVersion);
  }

  private Configuration readConfiguration(long number) {
    ByteString update = environment.ledger().getConfigurationUpdates(number - 1, 1).getFirst();
    try {
      return UpdateRules.parseUpdate(SignedConfigurationUpdate.parseFrom(update).getUpdate())
          .getConfiguration();
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException("cannot read configuration " + number, e);
    }
  }

  /**
   * Visits, in order from {@code start}, a superset of the keys that have an accepted term at
   * {@code height}. Returns false if the index starts above that height.
   */
  public boolean searchTerms(
      long height,
      String termPrefix,
      Predicate<String> termFilter,
      Candidate start,
      Visitor visitor) {
    Generation generation = terms.acquireGeneration(height);
    if (height < generation.getMinHeight()) {
      return false;
    }
    return terms.runSearch(
        () -> {
          visitTerms(generation.listSources(), termPrefix, termFilter, start, visitor);
          return true;
        });
  }

  /** As {@link #searchTerms}, in a temporary index of {@code entries}. */
  public void searchEntries(
      Stream<StateEntry> entries,
      String termPrefix,
      Predicate<String> termFilter,
      Candidate start,
      Visitor visitor) {
    var buffer = new TermBuffer(contractId, indexer);
    entries.forEach(
        entry ->
            buffer.addEntry(
                StateKeys.create(contractId, entry.key()),
                UnsafeByteOperations.unsafeWrap(entry.value())));
    visitTerms(List.of(buffer), termPrefix, termFilter, start, visitor);
  }

  private static void visitTerms(
      List<PostingSource> sources,
      String termPrefix,
      Predicate<String> termFilter,
      Candidate start,
      Visitor visitor) {
    Iterator<PostingSource.Term> merged =
        Iterators.mergeSorted(
            sources.stream().map(source -> source.iterateTerms(start.term())).toList(),
            Comparator.comparing(PostingSource.Term::name));
    PostingSource.Term next = Iterators.getNext(merged, null);
    for (boolean isFirst = true;
        next != null && next.name().startsWith(termPrefix);
        isFirst = false) {
      String term = next.name();
      if (!isFirst && !visitor.visitTerm(term)) {
        break;
      }
      List<Iterable<byte[]>> postings = new ArrayList<>();
      for (; next != null && next.name().equals(term); next = Iterators.getNext(merged, null)) {
        postings.add(next.postings());
      }
      if (termFilter.test(term)
          && !visitKeys(
              term,
              postings,
              term.equals(start.term()) ? start.key().toByteArray() : new byte[0],
              visitor)) {
        break;
      }
    }
  }

  /** Sums the blocks up to exactly {@code height}, which must be the latest that was asked for. */
  public Map<String, BigInteger> sumTotals(
      long height, String namePrefix, long startMs, long endMs) {
    Generation generation = totals.acquireGeneration(height);
    if (generation.getHeight() != height) {
      throw totals.createNotReadyException();
    }
    if (generation.getMinHeight() > 1 && startMs < generation.getMinTimeMs()) {
      if (environment.blocks().getFirstHeight() < generation.getMinHeight()) {
        throw totals.startRebuild();
      }
      throw new HistoryUnavailableException(
          "the peer holds no blocks before " + Instant.ofEpochMilli(generation.getMinTimeMs()));
    }
    return totals.runSearch(() -> sumPostings(generation, namePrefix, startMs, endMs));
  }

  public BigInteger getInvariant(String name) {
    Generation generation = invariants.acquireGeneration(0);
    if (!generation.hasCurrentContractVersion()) {
      throw invariants.startRebuild();
    }
    return invariants
        .runSearch(() -> sumPostings(generation, name, 0, Long.MAX_VALUE))
        .getOrDefault(name, BigInteger.ZERO);
  }

  private static Map<String, BigInteger> sumPostings(
      Generation generation, String namePrefix, long startMs, long endMs) {
    Map<String, BigInteger> sums = new TreeMap<>();
    for (PostingSource source : generation.listSources()) {
      for (Iterator<PostingSource.Term> names = source.iterateTerms(namePrefix);
          names.hasNext(); ) {
        PostingSource.Term total = names.next();
        if (!total.name().startsWith(namePrefix)) {
          break;
        }
        for (byte[] posting : total.postings()) {
          long timeMs = TotalBuffer.decodeTimeMs(posting);
          if (timeMs >= startMs && timeMs < endMs) {
            sums.merge(total.name(), TotalBuffer.decodeSum(posting), BigInteger::add);
          }
        }
      }
    }
    return sums;
  }

  private static boolean visitKeys(
      String term, List<Iterable<byte[]>> postings, byte[] startKey, Visitor visitor) {
    Iterator<byte[]> keys =
        Iterators.mergeSorted(
            postings.stream()
                .map(
                    run ->
                        Iterators.filter(
                            run.iterator(), key -> Arrays.compareUnsigned(key, startKey) >= 0))
                .toList(),
            Arrays::compareUnsigned);
    for (byte[] previous = new byte[0]; keys.hasNext(); ) {
      byte[] key = keys.next();
      if (!Arrays.equals(key, previous)
          && !visitor.visitCandidate(new Candidate(term, UnsafeByteOperations.unsafeWrap(key)))) {
        return false;
      }
      previous = key;
    }
    return true;
  }
}
