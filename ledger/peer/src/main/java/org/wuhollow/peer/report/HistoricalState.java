package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.StateEntry;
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

  private final LedgerSnapshot snapshot;
  private final ContractDefinition contract;
  private final long height;
  private final BlockSource blocks;
  private final InitialValues initialValues;
  private final HistoryCache cache;
  private int blockReadCount;

  HistoricalState(
      LedgerSnapshot snapshot,
      ContractDefinition contract,
      long height,
      BlockSource blocks,
      InitialValues initialValues,
      HistoryCache cache) {
    this.snapshot = snapshot;
    this.contract = contract;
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
        snapshot, contract, snapshot.getHeight(), blocks, initialValues, cache);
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

  void requireCurrentHeight() {
    if (!isCurrent()) {
      throw new ContractRejection(
          "the report is available at the current height only, not at height "
              + height
              + ", because it reads key ranges or balances, whose earlier contents a peer does not index; omit the height");
    }
  }

  @Override
  public StateReader.@Nullable Row get(byte[] key) {
    var entry = snapshot.get(toStateKey(key));
    if (entry == null) {
      return null;
    }
    if (Versions.getHeight(entry.version()) <= height) {
      return new StateReader.Row(
          key, entry.version(), entry.storedGuards().toList(), entry.value().toByteArray());
    }
    var target = new HistoryCache.Target(toStateKey(key), height);
    HistoryCache.Search search =
        Objects.requireNonNullElse(
            cache.findSearch(target),
            new HistoryCache.Search(
                entry.version(), Versions.ABSENT, null, entry.storedGuards().toList()));
    while (search.nextVersion() != Versions.ABSENT) {
      if (blockReadCount >= MAX_BLOCK_READS) {
        throw new IndexNotReadyException(
            "reading the history of "
                + new String(key, UTF_8)
                + ": at height "
                + Versions.getHeight(search.nextVersion()));
      }
      search = advanceSearch(key, search);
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

  private HistoryCache.Search advanceSearch(byte[] key, HistoryCache.Search search) {
    LinkedRevision linked = readRevision(key, search.nextVersion());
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
    requireCurrentHeight();
    return new SnapshotStateReader(snapshot, contract.getId()).scan(startKey, endKey, rowLimit);
  }

  /** {@code version} must be one that {@code key} has had. */
  LinkedRevision readRevision(byte[] key, long version) {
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
    throw new ContractRejection(
        String.format(
            Locale.ROOT,
            "transaction %d of block %d wrote no value for key %s, so its history is unknown",
            index,
            writeHeight,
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
