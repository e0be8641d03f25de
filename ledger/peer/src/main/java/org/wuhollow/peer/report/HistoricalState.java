package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.endorse.SnapshotStateReader;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.StateRecord;

/**
 * One contract's state at a height at or below a snapshot's. It needs no index: a transaction that
 * read a key before writing it names the previous version, and a version names a transaction.
 * Deltas are undone by {@link IntegerRollback}.
 */
final class HistoricalState implements StateReader {
  /**
   * A value, and what its transaction says about the one before.
   *
   * @param previousVersion {@link KeyEntry#NOT_READ} if that is unknown
   * @param guards null if the write kept the stored guards
   */
  record LinkedRevision(
      Revision revision,
      long previousVersion,
      @Nullable List<Integer> guards,
      List<String> changedKeys) {}

  private static final int MAX_BLOCK_READS = 2_000;
  private static final long MAX_ROLLBACK_NANOS = Duration.ofMillis(500).toNanos();

  private final LedgerSnapshot snapshot;
  private final ContractDefinition contract;
  private final Indexer indexer;
  private final long height;
  private final BlockSource blocks;
  private final InitialValues initialValues;
  private final HistoryCache cache;
  private final long startNanos = System.nanoTime();
  private int blockReadCount;

  HistoricalState(
      LedgerSnapshot snapshot,
      ContractDefinition contract,
      Indexer indexer,
      long height,
      BlockSource blocks,
      InitialValues initialValues,
      HistoryCache cache) {
    this.snapshot = snapshot;
    this.contract = contract;
    this.indexer = indexer;
    this.height = height;
    this.blocks = blocks;
    this.initialValues = initialValues;
    this.cache = cache;
  }

  static BundleEntry.@Nullable Transaction findValidEntry(StoredBlock block, int index) {
    List<StoredTransaction> found = StoredTransaction.decodeRange(block, index, index + 1);
    return found.isEmpty() ? null : found.getFirst().findValidEntry();
  }

  int getContractId() {
    return contract.getId();
  }

  HistoricalState toCurrent() {
    return new HistoricalState(
        snapshot, contract, indexer, snapshot.getHeight(), blocks, initialValues, cache);
  }

  /** Returns keys with {@code prefix}: a superset of those at the height, since none is deleted. */
  List<ByteString> listCurrentKeys(ByteString prefix, ByteString startKey, int rowLimit) {
    // No UTF-8 text has the byte 0xff.
    ByteString endKey = prefix.concat(ByteString.copyFrom(new byte[] {(byte) 0xff}));
    return snapshot
        .scan(toStateKey(startKey.toByteArray()), toStateKey(endKey.toByteArray()), rowLimit)
        .stream()
        .map(row -> StateKeys.getContractKey(row.stateKey()))
        .toList();
  }

  long getHeight() {
    return height;
  }

  /** Returns true once a page should end, so that its next row stays within the limit. */
  boolean hasReadManyBlocks() {
    return blockReadCount > MAX_BLOCK_READS / 2;
  }

  boolean isCurrent() {
    return height == snapshot.getHeight();
  }

  /** Subtracts the blocks above the height from {@code currentSums}, the totals of a period. */
  Map<String, BigInteger> rollBackTotals(
      String namePrefix, long startMs, long endMs, Map<String, BigInteger> currentSums) {
    if (isCurrent() || currentSums.isEmpty()) {
      return currentSums;
    }
    var target =
        new HistoryCache.TotalsTarget(contract.getId(), namePrefix, startMs, endMs, height);
    TotalsRollback totals =
        cache.getTotals(
            target,
            () -> new TotalsRollback(contract, indexer, target, currentSums, snapshot.getHeight()));
    totals.readRemainingBlocks(blocks, this::isRollbackBudgetSpent);
    return totals.getSums();
  }

  /** Returns by how much the blocks above the height changed the invariant {@code name}. */
  BigInteger sumInvariantChanges(String name) {
    if (!contract.getCodeHash().isEmpty()) {
      throw new ContractRejection(
          "the report needs sums that an installed version of the contract need not keep; give a height from its last upgrade on, not "
              + height);
    }
    InvariantRollback rollback =
        cache.getInvariantChanges(
            new HistoryCache.Target(toStateKey(new byte[0]), height),
            () -> new InvariantRollback(contract, indexer, snapshot.getHeight(), height));
    rollback.readRemainingBlocks(blocks, this::isRollbackBudgetSpent);
    return rollback.getChange(name);
  }

  private boolean isRollbackBudgetSpent() {
    return System.nanoTime() - startNanos > MAX_ROLLBACK_NANOS;
  }

  @Override
  public StateReader.@Nullable Row get(byte[] key) {
    Row current = new SnapshotStateReader(snapshot, contract.getId()).get(key);
    if (current == null || !hasChanged(current)) {
      return current;
    }
    var target = new HistoryCache.Target(toStateKey(key), height);
    HistoryCache.Search search =
        Objects.requireNonNullElse(
            cache.findSearch(target),
            new HistoryCache.Search(current.version(), Versions.ABSENT, null, current.guards()));
    while (search.nextVersion() != Versions.ABSENT) {
      if (blockReadCount >= MAX_BLOCK_READS) {
        throw new IndexNotReadyException(
            "reading the history of "
                + new String(key, UTF_8)
                + ": at height "
                + Versions.getHeight(search.nextVersion()));
      }
      LinkedRevision linked = findRevision(key, search.nextVersion());
      if (linked == null) {
        IntegerRollback rollback = rollBackRange(key, createSuccessor(key), List.of(current));
        if (!rollback.hasResult(key)) {
          throw rejectVersion(key, search.nextVersion());
        }
        return rollback.findRow(key);
      }
      search = advanceSearch(key, search, linked);
      cache.putSearch(target, search);
    }
    return search.value() == null
        ? null
        : new StateReader.Row(
            key,
            search.version(),
            Objects.requireNonNullElse(search.guards(), List.of()),
            search.value().toByteArray());
  }

  private HistoryCache.Search advanceSearch(
      byte[] key, HistoryCache.Search search, LinkedRevision linked) {
    if (Versions.getHeight(search.nextVersion()) > height) {
      return new HistoryCache.Search(
          getPreviousVersion(key, linked),
          Versions.ABSENT,
          null,
          linked.guards() == null ? search.guards() : null);
    }
    List<Integer> guards = search.guards() == null ? linked.guards() : search.guards();
    long nextVersion = guards == null ? getPreviousVersion(key, linked) : Versions.ABSENT;
    return search.value() == null
        ? new HistoryCache.Search(
            nextVersion,
            search.nextVersion(),
            ByteString.copyFrom(linked.revision().entry().value()),
            guards)
        : new HistoryCache.Search(nextVersion, search.version(), search.value(), guards);
  }

  @Override
  public List<StateReader.Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    var currentState = new SnapshotStateReader(snapshot, contract.getId());
    List<Row> rows = new ArrayList<>();
    byte[] pageStartKey = startKey;
    while (rows.size() < rowLimit) {
      List<Row> page = currentState.scan(pageStartKey, endKey, rowLimit);
      boolean isLastPage = page.size() < rowLimit;
      byte[] pageEndKey = isLastPage ? endKey : createSuccessor(page.getLast().key());
      IntegerRollback rollback =
          page.stream().anyMatch(row -> hasChanged(row) && IntegerRollback.isInteger(row))
              ? rollBackRange(pageStartKey, pageEndKey, page)
              : null;
      page.stream()
          .map(row -> findEarlierRow(row, rollback))
          .filter(Objects::nonNull)
          .limit(rowLimit - rows.size())
          .forEach(rows::add);
      if (isLastPage) {
        break;
      }
      pageStartKey = pageEndKey;
    }
    return rows;
  }

  private @Nullable Row findEarlierRow(Row current, @Nullable IntegerRollback rollback) {
    if (!hasChanged(current)) {
      return current;
    }
    return rollback != null && rollback.hasResult(current.key())
        ? rollback.findRow(current.key())
        : get(current.key());
  }

  private IntegerRollback rollBackRange(byte[] startKey, byte[] endKey, List<Row> currentRows) {
    IntegerRollback rollback =
        cache.getRollback(
            new HistoryCache.RangeTarget(toStateKey(startKey), toStateKey(endKey), height),
            () -> new IntegerRollback(contract, indexer, currentRows, height));
    rollback.readRemainingBlocks(blocks, this::isRollbackBudgetSpent);
    return rollback;
  }

  private boolean hasChanged(Row current) {
    return Versions.getHeight(current.version()) > height;
  }

  private static byte[] createSuccessor(byte[] key) {
    return Arrays.copyOf(key, key.length + 1);
  }

  /** {@code version} must be one that {@code key} has had. */
  LinkedRevision readRevision(byte[] key, long version) {
    LinkedRevision revision = findRevision(key, version);
    if (revision == null) {
      throw rejectVersion(key, version);
    }
    return revision;
  }

  /** Returns null if {@code version} is that of a delta. */
  private @Nullable LinkedRevision findRevision(byte[] key, long version) {
    ByteString stateKey = toStateKey(key);
    if (version == Versions.INITIAL) {
      var entry = snapshot.get(stateKey);
      StateRecord record =
          entry != null && entry.version() == Versions.INITIAL
              ? new StateRecord(stateKey, version, entry.storedGuards(), entry.value())
              : initialValues.readRecord(stateKey);
      return new LinkedRevision(
          new Revision(toEntry(key, record.value()), null),
          Versions.ABSENT,
          record.storedGuards().toList(),
          List.of());
    }
    blockReadCount++;
    long writeHeight = Versions.getHeight(version);
    int index = Versions.getTransactionIndex(version);
    StoredBlock block = blocks.readBlock(writeHeight);
    BundleEntry.Transaction transaction = findValidEntry(block, index);
    if (transaction != null) {
      Proposal proposal = Proposal.decode(transaction.proposal());
      TransactionResult result = TransactionResult.decode(proposal, transaction.result());
      for (KeyEntry entry : result.keys()) {
        if (entry.stateKey().equals(stateKey) && entry.change() instanceof Change.Write write) {
          FunctionDefinition function =
              proposal.functionId() < contract.getFunctionsCount()
                  ? contract.getFunctions(proposal.functionId())
                  : FunctionDefinition.getDefaultInstance();
          var origin =
              new Revision.Origin(
                  writeHeight,
                  index,
                  transaction.computeId(snapshot.getConfiguration().getNetworkId()).toHex(),
                  BlockSource.decodeHeader(block).timeMs(),
                  proposal.organizationId(),
                  proposal.identity(),
                  function.getName(),
                  proposal.getNamedArguments(function));
          return new LinkedRevision(
              new Revision(toEntry(key, write.value()), origin),
              entry.readVersion(),
              write.guards() == null ? null : write.guards().toList(),
              EffectsVerifier.listChangedKeys(result));
        }
      }
    }
    return null;
  }

  private static ContractRejection rejectVersion(byte[] key, long version) {
    return new ContractRejection(
        String.format(
            Locale.ROOT,
            "transaction %d of block %d wrote no value for key %s, so its history is unknown",
            Versions.getTransactionIndex(version),
            Versions.getHeight(version),
            new String(key, UTF_8)));
  }

  static long getPreviousVersion(byte[] key, LinkedRevision revision) {
    if (revision.previousVersion() == KeyEntry.NOT_READ) {
      throw new ContractRejection(
          "key "
              + new String(key, UTF_8)
              + " was written without a read, so its earlier values are unknown");
    }
    return revision.previousVersion();
  }

  private ByteString toStateKey(byte[] key) {
    return StateKeys.create(contract.getId(), UnsafeByteOperations.unsafeWrap(key));
  }

  private static StateEntry toEntry(byte[] key, ByteString value) {
    return new StateEntry(new String(key, UTF_8), value.toByteArray(), List.of());
  }
}
