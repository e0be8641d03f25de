package org.wuhollow.peer.history;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.HistoryUnavailableException;

/** One contract's rows, terms, sums and accounts at one height. For the thread that opened it. */
public final class HistoryView implements AutoCloseable {
  /** Gets the keys of terms in order. A method returns false to end the visit. */
  public interface TermVisitor {
    /** Is called for each term that the filter refuses. */
    boolean skipTerm(String term);

    boolean visitRow(String term, HistoryRow row);
  }

  private final HistoryEnvironment environment;
  private final int contractId;
  private final TemporalReader reader;
  private final long height;
  private final long firstHeight;
  private final long baseVersion;
  private final AccountHistory.@Nullable SumSource pastSums;
  private final Map<Long, SumReader> totalsByHeight = new HashMap<>();
  private @Nullable SumReader invariants;
  private long earliestOpenTimeMs = Long.MAX_VALUE;

  private HistoryView(
      HistoryEnvironment environment,
      int contractId,
      StoreSnapshot snapshot,
      long height,
      AccountHistory.@Nullable SumSource pastSums) {
    this.environment = environment;
    this.contractId = contractId;
    this.height = height;
    this.pastSums = pastSums;
    StoreHead head = snapshot.findHead().orElseThrow();
    firstHeight = pastSums == null ? 0 : head.baseHeight();
    baseVersion = TemporalReader.getLastVersion(head.baseHeight());
    reader = TemporalReader.afterBlock(snapshot, head.height(), height);
  }

  /** {@code pastSums} is null if {@code store} is complete. */
  static HistoryView open(
      HistoryEnvironment environment,
      int contractId,
      Store store,
      long height,
      AccountHistory.@Nullable SumSource pastSums) {
    StoreSnapshot snapshot = store.openSnapshot();
    try {
      return new HistoryView(environment, contractId, snapshot, height, pastSums);
    } catch (RuntimeException e) {
      snapshot.close();
      throw e;
    }
  }

  /** Returns a key above all text that has {@code prefix}, since no UTF-8 has the byte 0xff. */
  public static ByteString createPrefixEnd(String prefix) {
    return ByteString.copyFromUtf8(prefix).concat(ByteString.fromHex("ff"));
  }

  static HistoryUnavailableException describeMissingHistory(long firstHeight) {
    return new HistoryUnavailableException(
        "the peer's history starts at height "
            + firstHeight
            + ", and the answer needs an earlier one; that takes all blocks and the initial state");
  }

  public int getContractId() {
    return contractId;
  }

  public long getHeight() {
    return height;
  }

  public @Nullable HistoryRow findRow(ByteString key) {
    return findRow(reader, key);
  }

  /** Returns the row that a transaction replaced. {@code version} must be at most the view's. */
  public @Nullable HistoryRow findRowBefore(ByteString key, long version) {
    if (version == Versions.INITIAL) {
      return null;
    }
    if (firstHeight > 0 && Versions.getHeight(version) <= firstHeight) {
      throw describeMissingHistory(firstHeight);
    }
    return findRow(reader.withVersion(Math.min(version - 1, reader.version())), key);
  }

  /**
   * Visits the rows from {@code startKey} up to but excluding {@code endKey}, which is empty for no
   * bound, until {@code visitor} returns false.
   */
  public void visitRows(ByteString startKey, ByteString endKey, Predicate<HistoryRow> visitor) {
    try (TemporalCursor cursor =
        reader.openCursor(
            StoreKeys.createKey(StoreKeys.ROW, startKey),
            endKey.isEmpty()
                ? StoreKeys.createSpaceEnd(StoreKeys.ROW)
                : StoreKeys.createKey(StoreKeys.ROW, endKey))) {
      TemporalEntry entry;
      do {
        entry = cursor.readNext();
      } while (entry != null
          && visitor.test(
              HistoryRow.decode(
                  StoreKeys.readPart(StoreKeys.openParts(entry.logicalKey())), entry)));
    }
  }

  /**
   * Visits the rows of the terms in {@code range}, those of its start term from {@code startKey}
   * on. Returns false if {@code visitor} ended the visit.
   */
  public boolean visitTerms(
      TermRange range, ByteString startKey, Predicate<String> termFilter, TermVisitor visitor) {
    try (TemporalCursor cursor =
        reader.openCursor(
            StoreKeys.createTermKey(ByteString.copyFromUtf8(range.startTerm()), startKey),
            StoreKeys.createKey(StoreKeys.TERM, ByteString.copyFromUtf8(range.endTerm())))) {
      String acceptedTerm = null;
      for (TemporalEntry entry = cursor.readNext(); entry != null; entry = cursor.readNext()) {
        ByteReader parts = StoreKeys.openParts(entry.logicalKey());
        ByteString termBytes = StoreKeys.readPart(parts);
        String term = termBytes.toStringUtf8();
        if (!term.equals(acceptedTerm) && !termFilter.test(term)) {
          if (!visitor.skipTerm(term)) {
            return false;
          }
          cursor.skipTo(StoreKeys.createTermEnd(termBytes));
          continue;
        }
        acceptedTerm = term;
        HistoryRow row = findRow(StoreKeys.readPart(parts));
        // An indexer that is not pure can leave a term of an earlier row behind. The base has only
        // one row of each key, so its versions decide nothing.
        if (row != null
            && Math.max(baseVersion, row.version()) == Math.max(baseVersion, entry.startVersion())
            && !visitor.visitRow(term, row)) {
          return false;
        }
      }
      return true;
    }
  }

  public SumReader getInvariants() {
    if (invariants == null) {
      invariants = new SumReader(SumLog.INVARIANTS, reader);
    }
    return invariants;
  }

  /** Returns the totals of the blocks up to a height that {@link #findHeight} returned. */
  public SumReader getTotals(long totalHeight) {
    return totalsByHeight.computeIfAbsent(
        totalHeight,
        _ ->
            new SumReader(
                SumLog.TOTALS, reader.withVersion(TemporalReader.getLastVersion(totalHeight))));
  }

  /** Returns whether {@link #findHeight} has mapped a time below {@code timeMs} to the view's. */
  public boolean hasOpenTimeBefore(long timeMs) {
    return earliestOpenTimeMs < timeMs;
  }

  /** Returns whether {@link #findHeight} needs no block below the store's first. */
  boolean coversTime(long timeMs) {
    return firstHeight == 0 || findStoredHeight(timeMs).isPresent();
  }

  /** Returns the last height up to the view's whose block time is at most {@code timeMs}, or 0. */
  public long findHeight(long timeMs) {
    OptionalLong storedHeight = findStoredHeight(timeMs);
    if (storedHeight.isEmpty() && firstHeight > 0) {
      throw describeMissingHistory(firstHeight);
    }
    return storedHeight.orElse(0);
  }

  private OptionalLong findStoredHeight(long timeMs) {
    byte[] blockTime =
        reader.snapshot().findValue(StoreKeys.createNumberKey(StoreKeys.BLOCK_TIME, height));
    if (blockTime == null || Longs.fromByteArray(blockTime) <= timeMs) {
      earliestOpenTimeMs = Math.min(earliestOpenTimeMs, timeMs);
      return OptionalLong.of(height);
    }
    if (timeMs >= 0) {
      try (TemporalCursor cursor =
          reader.openCursor(
              StoreKeys.createTimeKey(timeMs), StoreKeys.createSpaceEnd(StoreKeys.TIME))) {
        TemporalEntry entry = cursor.readNext();
        if (entry != null) {
          return OptionalLong.of(Versions.getHeight(entry.startVersion()));
        }
      }
    }
    return OptionalLong.empty();
  }

  /** Returns nothing unless the peer's member guards {@code key}. */
  public Optional<AccountHistory> findAccount(ByteString key) {
    return Optional.of(StateKeys.create(contractId, key))
        .filter(environment::isOwnAccount)
        .map(stateKey -> new AccountHistory(environment, reader, stateKey, pastSums));
  }

  @Override
  public void close() {
    reader.snapshot().close();
  }

  private static @Nullable HistoryRow findRow(TemporalReader rows, ByteString key) {
    TemporalEntry entry = rows.findEntry(StoreKeys.createKey(StoreKeys.ROW, key));
    return entry == null ? null : HistoryRow.decode(key, entry);
  }
}
