package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.RangeSet;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.math.BigInteger;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.endorse.SnapshotStateReader;
import org.wuhollow.peer.index.BlockSource;
import org.wuhollow.peer.index.ContractIndexes;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.peer.index.KeyChange;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.state.StateRow;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.StateRecord;

/**
 * One contract's state at a height at or below a snapshot's. It needs no index: a transaction that
 * read a key before writing it names the previous version, and a version names a transaction.
 * Deltas are undone by {@link IntegerRollback}, and deletions by {@link DeletedKeys}.
 */
final class HistoricalState implements StateReader {
  /**
   * A value, and what its transaction says about the one before.
   *
   * @param previousVersion {@link KeyEntry#NOT_READ} if that is unknown
   * @param guards null if the write kept the stored guards
   * @param secretArguments by name; the origin of {@code revision} has only their commitments
   */
  record LinkedRevision(
      Revision revision,
      long previousVersion,
      @Nullable List<Integer> guards,
      List<String> changedKeys,
      Map<String, SecretValue> secretArguments) {}

  private static final int MAX_BLOCK_READS = 2_000;
  private static final long MAX_ROLLBACK_NANOS = Duration.ofMillis(500).toNanos();

  private final LedgerSnapshot snapshot;
  private final ContractDefinition contract;
  private final @Nullable ContractIndexes indexes;
  private final long height;
  private final BlockSource blocks;
  private final InitialValues initialValues;
  private final ReportProgress progress;
  private final long startNanos = System.nanoTime();
  private int blockReadCount;

  /** A scan undoes the later blocks once for all its rows, and a read would do so for each. */
  private final Map<ByteString, Row> scannedRows = new HashMap<>();

  /** {@code indexes} is null for an attestation. */
  HistoricalState(
      LedgerSnapshot snapshot,
      ContractDefinition contract,
      @Nullable ContractIndexes indexes,
      long height,
      BlockSource blocks,
      InitialValues initialValues,
      ReportProgress progress) {
    this.snapshot = snapshot;
    this.contract = contract;
    this.indexes = indexes;
    this.height = height;
    this.blocks = blocks;
    this.initialValues = initialValues;
    this.progress = progress;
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
        snapshot, contract, indexes, snapshot.getHeight(), blocks, initialValues, progress);
  }

  /** Returns a superset of the keys with {@code prefix} at the height, from {@code startKey} on. */
  List<ByteString> listKeys(ByteString prefix, ByteString startKey, int rowLimit) {
    byte[] endKey = createEndKey(prefix);
    return Stream.concat(
            snapshot.scan(toStateKey(startKey.toByteArray()), toStateKey(endKey), rowLimit).stream()
                .map(StateRow::stateKey),
            findDeletions(startKey.toByteArray(), endKey, rowLimit).keySet().stream())
        .sorted(StateKeys::compare)
        .distinct()
        .limit(rowLimit)
        .map(StateKeys::getContractKey)
        .toList();
  }

  /** No UTF-8 text has the byte 0xff. */
  static byte[] createEndKey(ByteString prefix) {
    return prefix.concat(ByteString.fromHex("ff")).toByteArray();
  }

  long getHeight() {
    return height;
  }

  /** Returns true once a page should end, so that its next row stays within the limit. */
  boolean hasReadManyBlocks() {
    return blockReadCount > MAX_BLOCK_READS / 2;
  }

  void resetBlockReadCount() {
    blockReadCount = 0;
  }

  /** Call this once a reduction has passed {@code key}. */
  void releaseHistory(ByteString key) {
    if (!isCurrent()) {
      progress.releaseSearches(StateKeys.create(contract.getId(), key), height);
    }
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
    var target = new ReportProgress.TotalsTarget(namePrefix, startMs, endMs, height);
    TotalsRollback totals =
        progress.getTotals(
            target,
            () ->
                new TotalsRollback(
                    contract,
                    Objects.requireNonNull(indexes),
                    target,
                    currentSums,
                    snapshot.getHeight()));
    totals.readRemainingBlocks(blocks, this::isRollbackBudgetSpent);
    return totals.getSums();
  }

  /**
   * Returns by how much the blocks above the height, up to {@code endHeight}, changed an invariant.
   */
  BigInteger sumInvariantChanges(String name, long endHeight, RangeSet<Long> unchangedHeights) {
    return progress
        .getInvariantChanges(
            new HistoryCache.InvariantTarget(contract.getId(), endHeight, height),
            () ->
                new InvariantRollback(
                    contract, Objects.requireNonNull(indexes).getIndexer(), endHeight, height))
        .computeChange(name, blocks, this, unchangedHeights);
  }

  /**
   * Returns what a write or deletion replaced, or null for an absent key. An integer has no guards.
   */
  @Nullable Row findReplacedRow(KeyChange change) {
    byte[] key = StateKeys.getContractKey(change.entry().stateKey()).toByteArray();
    long version = requireRead(key, change.entry().readVersion());
    if (version == Versions.ABSENT) {
      return null;
    }
    LinkedRevision linked = findRevision(key, version);
    if (linked == null) {
      long integer = findReplacedInteger(change).orElseThrow(() -> rejectVersion(key, version));
      return new Row(key, version, List.of(), IntegerValues.encode(integer));
    }
    byte[] value = linked.revision().entry().value();
    List<Integer> guards = value.length == Long.BYTES ? List.of() : linked.guards();
    while (guards == null && linked.previousVersion() != Versions.ABSENT) {
      linked = readRevision(key, getPreviousVersion(key, linked));
      guards = linked.guards();
    }
    return new Row(key, version, Objects.requireNonNullElse(guards, List.of()), value);
  }

  /** Returns nothing for a change that may have replaced the guards too. */
  private OptionalLong findReplacedInteger(KeyChange change) {
    if (!(change.entry().change() instanceof Change.Write write) || write.guards() != null) {
      return OptionalLong.empty();
    }
    return indexes == null ? change.findValidatedInteger() : indexes.requireReplacedInteger(change);
  }

  private boolean isRollbackBudgetSpent() {
    return System.nanoTime() - startNanos > MAX_ROLLBACK_NANOS;
  }

  @Override
  public StateReader.@Nullable Row get(byte[] key) {
    Row current = new SnapshotStateReader(snapshot, contract.getId()).get(key);
    if (current != null && !hasChanged(current)) {
      return current;
    }
    Row scanned = scannedRows.get(ByteString.copyFrom(key));
    if (scanned != null) {
      return scanned;
    }
    Row row = current == null ? null : searchHistory(key, current.version(), current);
    if (row != null) {
      return row;
    }
    Long deletedVersion = findDeletions(key, createSuccessor(key), 1).get(toStateKey(key));
    return deletedVersion == null
        ? null
        : searchHistory(key, requireRead(key, deletedVersion), null);
  }

  private Map<ByteString, Long> findDeletions(byte[] startKey, byte[] endKey, int keyLimit) {
    if (isCurrent() || Arrays.compareUnsigned(startKey, endKey) >= 0) {
      return Map.of();
    }
    return progress
        .getDeletedKeys(contract.getId())
        .findDeletions(
            blocks,
            contract,
            height,
            snapshot.getHeight(),
            toStateKey(startKey),
            toStateKey(endKey),
            keyLimit);
  }

  /** {@code current} is null if a deletion replaced {@code newestVersion}. */
  private @Nullable Row searchHistory(byte[] key, long newestVersion, @Nullable Row current) {
    var target = new HistoryCache.Target(toStateKey(key), height, current == null);
    HistoryCache.Search search =
        Objects.requireNonNullElse(
            progress.findSearch(target),
            new HistoryCache.Search(
                newestVersion, Versions.ABSENT, null, current == null ? null : current.guards()));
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
        if (current == null) {
          throw rejectVersion(key, search.nextVersion());
        }
        search = rollBackInteger(target, current, search.nextVersion());
      } else {
        search = advanceSearch(key, search, linked);
      }
      progress.putSearch(target, search);
    }
    // The result can be from the shared cache, which may evict it before the next request.
    progress.putSearch(target, search);
    return search.value() == null
        ? null
        : new StateReader.Row(
            key,
            search.version(),
            Objects.requireNonNullElse(search.guards(), List.of()),
            search.value().toByteArray());
  }

  /** Ends a search that has reached the delta with {@code version}. */
  private HistoryCache.Search rollBackInteger(
      HistoryCache.Target target, Row current, long version) {
    IntegerRollback rollback =
        progress.getKeyRollback(
            target,
            () ->
                new IntegerRollback(contract, this::findReplacedInteger, List.of(current), height));
    rollback.readRemainingBlocks(blocks, this::isRollbackBudgetSpent);
    if (!rollback.hasResult(current.key())) {
      throw rejectVersion(current.key(), version);
    }
    Row row = rollback.findRow(current.key());
    return row == null
        ? new HistoryCache.Search(Versions.ABSENT, Versions.ABSENT, null, null)
        : new HistoryCache.Search(
            Versions.ABSENT, row.version(), ByteString.copyFrom(row.value()), row.guards());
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
    if (isCurrent()) {
      return new SnapshotStateReader(snapshot, contract.getId()).scan(startKey, endKey, rowLimit);
    }
    byte[] rangeEndKey = endKey.length == 0 ? createEndKey(ByteString.EMPTY) : endKey;
    RangeScan scan =
        progress.getScan(
            new ReportProgress.ScanTarget(
                ByteString.copyFrom(startKey), ByteString.copyFrom(endKey), rowLimit, height));
    while (!scan.isComplete) {
      if (scan.page == null) {
        scan.page = readPage(scan.nextKey, rangeEndKey, rowLimit);
      }
      advanceScan(scan, scan.page, rowLimit);
      if (!scan.isComplete && isRollbackBudgetSpent()) {
        throw new IndexNotReadyException(
            "reading the state at height " + height + ": at " + new String(scan.nextKey, UTF_8));
      }
    }
    scan.rows.stream()
        .filter(IntegerRollback::isInteger)
        .forEach(row -> scannedRows.put(ByteString.copyFrom(row.key()), row));
    return List.copyOf(scan.rows);
  }

  private RangeScan.Page readPage(byte[] startKey, byte[] endKey, int rowLimit) {
    List<Row> rows =
        new SnapshotStateReader(snapshot, contract.getId()).scan(startKey, endKey, rowLimit);
    boolean isLast = rows.size() < rowLimit;
    return new RangeScan.Page(
        rows,
        isLast ? endKey : createSuccessor(rows.getLast().key()),
        isLast,
        rows.stream().anyMatch(row -> hasChanged(row) && IntegerRollback.isInteger(row))
            ? new IntegerRollback(contract, this::findReplacedInteger, rows, height)
            : null);
  }

  /** Passes the rest of {@code page}, or the first {@code rowLimit} deleted keys in its range. */
  private void advanceScan(RangeScan scan, RangeScan.Page page, int rowLimit) {
    IntegerRollback rollback = page.rollback();
    if (rollback != null) {
      rollback.readRemainingBlocks(blocks, this::isRollbackBudgetSpent);
    }
    NavigableMap<byte[], Supplier<@Nullable Row>> readersByKey =
        new TreeMap<>(Arrays::compareUnsigned);
    for (ByteString stateKey : findDeletions(scan.nextKey, page.endKey(), rowLimit).keySet()) {
      byte[] key = StateKeys.getContractKey(stateKey).toByteArray();
      readersByKey.put(key, () -> get(key));
    }
    boolean hasMoreDeletions = readersByKey.size() == rowLimit;
    byte[] endKey = hasMoreDeletions ? createSuccessor(readersByKey.lastKey()) : page.endKey();
    page.rows()
        .forEach(row -> readersByKey.putIfAbsent(row.key(), () -> findEarlierRow(row, rollback)));
    for (var reader : readersByKey.subMap(scan.nextKey, endKey).entrySet()) {
      Optional.ofNullable(reader.getValue().get()).ifPresent(scan.rows::add);
      progress.releaseSearches(toStateKey(reader.getKey()), height);
      scan.nextKey = createSuccessor(reader.getKey());
      if (scan.rows.size() == rowLimit) {
        scan.page = null;
        scan.isComplete = true;
        return;
      }
    }
    scan.nextKey = endKey;
    if (Arrays.equals(endKey, page.endKey())) {
      scan.page = null;
      scan.isComplete = page.isLast();
    }
  }

  private @Nullable Row findEarlierRow(Row current, @Nullable IntegerRollback rollback) {
    if (!hasChanged(current)) {
      return current;
    }
    return rollback != null && rollback.hasResult(current.key())
        ? rollback.findRow(current.key())
        : get(current.key());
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
          List.of(),
          Map.of());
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
              EffectsVerifier.listChangedKeys(result),
              listSecretArguments(function, result));
        }
      }
    }
    return null;
  }

  private static Map<String, SecretValue> listSecretArguments(
      FunctionDefinition function, TransactionResult result) {
    Map<String, SecretValue> arguments = new HashMap<>();
    for (ResultSecrets.Value value : result.secrets().values()) {
      if (value.argumentIndex() >= 0 && value.argumentIndex() < function.getParameterNamesCount()) {
        arguments.putIfAbsent(function.getParameterNames(value.argumentIndex()), value.secret());
      }
    }
    return arguments;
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
    return requireRead(key, revision.previousVersion());
  }

  private static long requireRead(byte[] key, long readVersion) {
    if (readVersion == KeyEntry.NOT_READ) {
      throw new ContractRejection(
          "key "
              + new String(key, UTF_8)
              + " was written without a read, so its earlier values are unknown");
    }
    return readVersion;
  }

  private ByteString toStateKey(byte[] key) {
    return StateKeys.create(contract.getId(), UnsafeByteOperations.unsafeWrap(key));
  }

  private static StateEntry toEntry(byte[] key, ByteString value) {
    return new StateEntry(new String(key, UTF_8), value.toByteArray(), List.of());
  }
}
