package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.List;
import java.util.Locale;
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
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.StoredBlock;

/**
 * One contract's state at a height at or below a snapshot's. It needs no index: a transaction that
 * read a key before writing it names the previous version, and a version names a transaction.
 */
final class HistoricalState implements StateReader {
  /**
   * A value, with the version that it replaced, or {@link KeyEntry#NOT_READ} if that is unknown.
   */
  record LinkedRevision(Revision revision, long previousVersion) {}

  private static final int MAX_BLOCK_READS = 2_000;

  private final LedgerSnapshot snapshot;
  private final ContractDefinition contract;
  private final long height;
  private final BlockSource blocks;
  private final InitialValues initialValues;
  private int blockReadCount;

  HistoricalState(
      LedgerSnapshot snapshot,
      ContractDefinition contract,
      long height,
      BlockSource blocks,
      InitialValues initialValues) {
    this.snapshot = snapshot;
    this.contract = contract;
    this.height = height;
    this.blocks = blocks;
    this.initialValues = initialValues;
  }

  static BundleEntry.@Nullable Transaction findValidEntry(StoredBlock block, int index) {
    List<StoredTransaction> found = StoredTransaction.decodeRange(block, index, index + 1);
    return found.isEmpty() ? null : found.getFirst().findValidEntry();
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
          "the report is available at the current height only, not at height " + height);
    }
  }

  @Override
  public StateReader.@Nullable Row get(byte[] key) {
    var entry = snapshot.get(toStateKey(key));
    if (entry == null) {
      return null;
    }
    if (Versions.getHeight(entry.version()) <= height) {
      return new StateReader.Row(key, entry.version(), List.of(), entry.value().toByteArray());
    }
    long version = entry.version();
    while (version != Versions.ABSENT && Versions.getHeight(version) > height) {
      version = getPreviousVersion(key, readRevision(key, version));
    }
    return version == Versions.ABSENT
        ? null
        : new StateReader.Row(
            key, version, List.of(), readRevision(key, version).revision().entry().value());
  }

  @Override
  public List<StateReader.Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
    requireCurrentHeight();
    return new SnapshotStateReader(snapshot, contract.getId())
        .scan(startKey, endKey, rowLimit).stream()
            .map(row -> new StateReader.Row(row.key(), row.version(), List.of(), row.value()))
            .toList();
  }

  /** {@code version} must be one that {@code key} has had. */
  LinkedRevision readRevision(byte[] key, long version) {
    ByteString stateKey = toStateKey(key);
    if (version == Versions.INITIAL) {
      var entry = snapshot.get(stateKey);
      ByteString value =
          entry != null && entry.version() == Versions.INITIAL
              ? entry.value()
              : initialValues.readValue(stateKey);
      return new LinkedRevision(new Revision(toEntry(key, value), null), Versions.ABSENT);
    }
    if (++blockReadCount > MAX_BLOCK_READS) {
      throw new ContractRejection(
          "the answer at height "
              + height
              + " needs more than "
              + MAX_BLOCK_READS
              + " block reads; use a later height");
    }
    long writeHeight = Versions.getHeight(version);
    int index = Versions.getTransactionIndex(version);
    StoredBlock block = blocks.readBlock(writeHeight);
    BundleEntry.Transaction transaction = findValidEntry(block, index);
    if (transaction != null) {
      Proposal proposal = Proposal.decode(transaction.proposal());
      for (KeyEntry entry : TransactionResult.decode(proposal, transaction.result()).keys()) {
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
              new Revision(toEntry(key, write.value()), origin), entry.readVersion());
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
