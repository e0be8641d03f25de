package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;

/**
 * Builds one store in short steps: it imports a base state, and then follows the block log. One
 * thread takes the steps; any reads.
 */
final class StoreBuilder implements AutoCloseable {
  private static final int MAX_BATCH_BLOCK_COUNT = 1_024;
  private static final int MAX_BATCH_BLOCK_BYTES = 1 << 20;

  private static final int MAX_CACHED_ACCOUNT_COUNT = 1 << 14;

  /** What one batch leaves for the next, to save it reads. */
  private record Writers(
      Map<ByteString, StoredPosting> lastPostings, SumWriter invariants, SumWriter totals) {}

  private final HistoryEnvironment environment;
  private final IdentityMonitor identities;
  private final int contractId;
  private final Store store;
  private final BatchIndexer.Scope scope;
  private final Runnable yieldPoint;
  private final long baseHeight;
  private final PastPaymentSums pastSums;
  private final PastState pastState = new PastState();
  private long flushedHeight;
  private @Nullable Writers writers;
  private @Nullable BaseImporter importer;

  /** Is null during the import. */
  private @Nullable StoreHead head;

  /** Is null until the head's block is known to be in the ledger's chain. */
  private volatile @Nullable StoreHead verifiedHead;

  private volatile boolean lacksNextBlock;
  private volatile String progress = "starting";

  /**
   * Continues a store that has {@code head}, or starts an empty one from {@code base}.
   *
   * @param yieldPoint is called about every millisecond of a step, and can block
   */
  StoreBuilder(
      HistoryEnvironment environment,
      IdentityMonitor identities,
      int contractId,
      Store store,
      BatchIndexer.Scope scope,
      @Nullable StoreHead head,
      @Nullable BaseState base,
      Runnable yieldPoint) {
    this.yieldPoint = yieldPoint;
    this.environment = environment;
    this.identities = identities;
    this.contractId = contractId;
    this.store = store;
    this.scope = scope;
    this.head = head;
    baseHeight = base == null ? Objects.requireNonNull(head).baseHeight() : base.getHeight();
    pastSums = new PastPaymentSums(environment, contractId);
    importer = base == null ? null : new BaseImporter(environment, base, store, yieldPoint);
  }

  Store getStore() {
    return store;
  }

  long getBaseHeight() {
    return baseHeight;
  }

  PastPaymentSums getPastSums() {
    return pastSums;
  }

  Optional<StoreHead> findHead() {
    return Optional.ofNullable(verifiedHead);
  }

  String getProgress() {
    return progress;
  }

  boolean isImporting() {
    return importer != null;
  }

  /** Returns the height of the store, or that at which its import will end. */
  long getHeight() {
    return importer != null
        ? importer.getBase().getHeight()
        : Objects.requireNonNull(head).height();
  }

  /** Returns whether the last step found the next block offline or damaged. */
  boolean lacksNextBlock() {
    return lacksNextBlock;
  }

  /**
   * Returns false if there was nothing to do.
   *
   * @throws ForeignStoreException if the store has blocks of another chain
   */
  boolean takeStep(BatchIndexer batchIndexer) throws IOException, RocksDBException {
    var indexer = new IndexerCalls(batchIndexer, scope, yieldPoint);
    if (importer != null) {
      if (importer.takeStep(indexer)) {
        progress = importer.describeProgress();
      } else {
        finishImport(importer);
      }
      return true;
    }
    StoreHead current = Objects.requireNonNull(head);
    flushIfDue(current.height());
    if (verifiedHead == null) {
      verifyHead(current);
    }
    if (current.height() >= environment.ledger().getHeight()) {
      return false;
    }
    LedgerSnapshot state = environment.ledger().acquireSnapshot();
    boolean hasProgress = false;
    try {
      List<StoredBlock> blocks = readNextBlocks(current, state.getHeight());
      lacksNextBlock = blocks.isEmpty();
      if (!lacksNextBlock) {
        writeBlocks(current, blocks, indexer);
        hasProgress = true;
      }
      return hasProgress;
    } finally {
      if (!hasProgress) {
        pastState.close();
      }
      if (getHeight() == state.getHeight()) {
        pastState.replaceSnapshot(state);
      } else {
        state.close();
      }
    }
  }

  /** Lets the ledger delete the state's replaced files while no step is taken. */
  void releasePastState() {
    pastState.close();
  }

  @Override
  public void close() {
    if (importer != null) {
      importer.close();
    }
    pastState.close();
    store.close();
  }

  /**
   * After a crash or a failed write, the store needs its unflushed blocks, which can be offline.
   */
  private void flushIfDue(long height) {
    long archivedHeight = environment.archivedHeight().getAsLong();
    if (store.isFlushDue() || (flushedHeight < archivedHeight && archivedHeight <= height)) {
      store.startFlush();
      flushedHeight = height;
    }
  }

  /** If the ledger lacks the hash, the next block's link verifies the head. */
  private void verifyHead(StoreHead current) {
    boolean isLedgerCurrent = environment.ledger().isReady();
    if (current.height() > environment.ledger().getHeight()) {
      if (isLedgerCurrent) {
        throw new ForeignStoreException(current.height());
      }
      return;
    }
    if (current.blockHash().isEmpty()) {
      publishHead(current);
      return;
    }
    environment
        .ledger()
        .findBlockHash(current.height())
        .ifPresent(
            hash -> {
              requireHash(current, hash);
              publishHead(current);
            });
  }

  private void finishImport(BaseImporter finished) {
    long height = finished.getBase().getHeight();
    var next = new StoreHead(StoreHead.describeScope(scope), height, height, 0, ByteString.EMPTY);
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      var batch = new StoreBatch(snapshot, yieldPoint);
      if (finished.getBase() instanceof BaseState.Current && height > 0) {
        next = writeHeader(batch, next, environment.blocks().readBlock(height));
      }
      batch.putValue(StoreHead.KEY, next.encode());
      store.writeBatch(batch);
    }
    finished.close();
    importer = null;
    head = next;
    store.flushWrites();
    publishHead(next);
  }

  /** A batch ends before a block that is unreadable, or whose time steps back. */
  private List<StoredBlock> readNextBlocks(StoreHead current, long ledgerHeight) {
    long lastHeight = Math.min(ledgerHeight, current.height() + MAX_BATCH_BLOCK_COUNT);
    List<StoredBlock> blocks = new ArrayList<>();
    long sizeBytes = 0;
    long lastTimeMs = 0;
    try {
      for (long height = current.height() + 1;
          height <= lastHeight && sizeBytes < MAX_BATCH_BLOCK_BYTES;
          height++) {
        StoredBlock block = environment.blocks().readBlock(height);
        long timeMs = BlockSource.decodeHeader(block).timeMs();
        if (timeMs < lastTimeMs) {
          break;
        }
        blocks.add(block);
        sizeBytes += block.getSerializedSize();
        lastTimeMs = timeMs;
      }
    } catch (HistoryUnavailableException | DamagedLogException _) {
      // The read has started any repair, and a later step tries again.
    }
    return blocks;
  }

  private void writeBlocks(StoreHead start, List<StoredBlock> blocks, IndexerCalls indexer) {
    StoreHead next = start;
    // A batch that fails must not leave its changes in the writers.
    Writers current = writers;
    writers = null;
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      var batch = new StoreBatch(snapshot, yieldPoint);
      if (current == null) {
        current =
            new Writers(
                new HashMap<>(),
                new SumWriter(SumLog.INVARIANTS, batch, start.height()),
                new SumWriter(SumLog.TOTALS, batch, start.height()));
      }
      var rows = new RowWriter(batch, indexer, current.invariants(), current.totals());
      var writer =
          new BlockWriter(environment, contractId, batch, rows, pastState, current.lastPostings());
      for (StoredBlock block : blocks) {
        requireHash(next, BlockSource.decodeHeader(block).previousHash());
        next = writeHeader(batch, next, block);
        yieldPoint.run();
        if (identities.mayChangeContract(contractId, next.height())) {
          writer.addBlock(block, next.height());
        }
      }
      writer.writeTransactions();
      batch.putValue(StoreHead.KEY, next.encode());
      store.writeBatch(batch);
    }
    if (current.lastPostings().size() > MAX_CACHED_ACCOUNT_COUNT) {
      current.lastPostings().clear();
    }
    writers = current;
    head = next;
    publishHead(next);
  }

  private static StoreHead writeHeader(StoreBatch batch, StoreHead previous, StoredBlock block) {
    BlockHeader header = BlockSource.decodeHeader(block);
    BlockWriter.writeTime(batch, previous, header);
    return previous.withBlock(
        header,
        BlockHeader.computeHash(block.getBlock().getSignedHeader().getHeader()).toByteString());
  }

  private void publishHead(StoreHead next) {
    progress = "at height " + next.height();
    verifiedHead = next;
  }

  private static void requireHash(StoreHead current, Hash ledgerHash) {
    if (!current.blockHash().isEmpty() && !current.blockHash().equals(ledgerHash.toByteString())) {
      throw new ForeignStoreException(current.height());
    }
  }

  /** The store has a block that is not in the ledger's chain. */
  static final class ForeignStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    ForeignStoreException(long height) {
      super("its block " + height + " is of another chain");
    }
  }
}
