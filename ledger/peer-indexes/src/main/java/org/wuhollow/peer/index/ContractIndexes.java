package org.wuhollow.peer.index;

import com.google.common.collect.Iterators;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.core.transaction.StateKeys;

/**
 * Searches the indexes of one contract, on one thread. The searches throw {@link
 * IndexNotReadyException} while their index is built.
 */
public final class ContractIndexes implements AutoCloseable {
  /** A key that has had a term, and may still have it. Also a position in the index. */
  public record Candidate(String term, ByteString key) {}

  /** A sum over the state at {@code height}. */
  public record Invariant(long height, BigInteger sum) {}

  /** Receives the positions of a search. Each method returns false to end it. */
  public interface Visitor {
    /** Called before each term but the first, whether or not the filter accepts it. */
    boolean visitTerm(String term);

    boolean visitCandidate(Candidate candidate);
  }

  private final InvariantTracker tracker;
  private final InvariantMonitor monitor;
  private final BlockSource blocks;
  private final Indexer indexer;
  private final LazyIndex terms;
  private final LazyIndex totals;
  private final LazyIndex invariants;

  /** {@code initialValues} returns the value of a state key at height 0, on any thread. */
  public ContractIndexes(
      IndexEnvironment environment,
      int contractId,
      Indexer indexer,
      UnaryOperator<ByteString> initialValues) {
    tracker = new InvariantTracker(environment, indexer);
    monitor = new InvariantMonitor(environment, contractId, indexer);
    blocks = environment.blocks();
    this.indexer = indexer;
    Function<IndexDefinition.Kind, LazyIndex> factory =
        kind ->
            new LazyIndex(
                environment,
                new IndexDefinition(kind, contractId, indexer, tracker, initialValues));
    terms = factory.apply(IndexDefinition.Kind.TERMS);
    totals = factory.apply(IndexDefinition.Kind.TOTALS);
    invariants = factory.apply(IndexDefinition.Kind.INVARIANTS);
  }

  public Indexer getIndexer() {
    return indexer;
  }

  /** Thread-safe. */
  public InvariantMonitor getInvariantMonitor() {
    return monitor;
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
    if (startMs < generation.getMinTimeMs()) {
      throw refuseTotals(
          generation,
          "the peer lacks blocks with times before "
              + Instant.ofEpochMilli(generation.getMinTimeMs()));
    }
    String missingPrefix = ReplacedIntegers.MISSING_PREFIX + namePrefix;
    if (!totals.runSearch(() -> generation.sumPostings(missingPrefix, startMs, endMs)).isEmpty()) {
      throw refuseTotals(generation, describeMissingHistory("a write in the period", generation));
    }
    return Maps.filterKeys(
        totals.runSearch(() -> generation.sumPostings(namePrefix, startMs, endMs)),
        name -> !name.startsWith(ReplacedIntegers.RESERVED_PREFIX));
  }

  /** Returns the integer that {@code change} replaced, as the totals have it. */
  public OptionalLong findReplacedInteger(KeyChange change) {
    if (!isFollowedWrite(change)) {
      return change.findValidatedInteger();
    }
    Generation generation = totals.acquireGeneration(change.height());
    return totals.runSearch(() -> generation.getReplacedIntegers().findInteger(change));
  }

  /** Like {@link #findReplacedInteger}, but throws if a peer with all blocks could know more. */
  public OptionalLong requireReplacedInteger(KeyChange change) {
    if (isFollowedWrite(change)) {
      Generation generation = totals.acquireGeneration(change.height());
      if (totals.runSearch(() -> generation.getReplacedIntegers().isMissing(change))) {
        throw refuseTotals(
            generation, describeMissingHistory("a write in block " + change.height(), generation));
      }
    }
    return findReplacedInteger(change);
  }

  private boolean isFollowedWrite(KeyChange change) {
    ByteString key = StateKeys.getContractKey(change.entry().stateKey());
    return change.hidesReplacedInteger()
        && indexer.getTotalKeyPrefixes().stream()
            .map(ByteString::copyFromUtf8)
            .anyMatch(key::startsWith);
  }

  /** Starts a rebuild instead if earlier blocks have come online. */
  private RuntimeException refuseTotals(Generation generation, String message) {
    return blocks.getFirstHeight() < generation.getMinHeight()
        ? totals.startRebuild()
        : new HistoryUnavailableException(message);
  }

  private static String describeMissingHistory(String write, Generation generation) {
    return "the integer that "
        + write
        + " replaced is unknown without "
        + (generation.getMinHeight() > 1
            ? "the blocks below " + generation.getMinHeight()
            : "initial-state.bin; restore it, and delete data/report-index");
  }

  /** Returns the sum at {@code height}, or at the start of the index if that is higher. */
  public Invariant getInvariant(long height, String name) {
    Generation generation = invariants.acquireGeneration(height);
    long sumHeight = Math.max(height, generation.getMinHeight());
    return new Invariant(
        sumHeight,
        invariants
            .runSearch(() -> generation.sumPostings(name, 0, sumHeight + 1))
            .getOrDefault(name, BigInteger.ZERO));
  }

  /** Call this after the builder has ended. */
  @Override
  public void close() {
    tracker.close();
    monitor.close();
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
