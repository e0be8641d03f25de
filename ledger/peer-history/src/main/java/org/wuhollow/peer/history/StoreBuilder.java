package org.wuhollow.peer.history;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.StateRecord;

/**
 * Builds one store in short steps: it imports a base state, and then follows the block log. One
 * thread takes the steps; any reads.
 */
final class StoreBuilder implements AutoCloseable {
  private static final int MAX_BATCH_BLOCK_COUNT = 1_024;
  private static final int MAX_BATCH_BLOCK_BYTES = 1 << 20;

  /** Every report of sums reads up to this many changes, or blocks, from their log. */
  private static final int MAX_LOGGED_CHANGE_COUNT = 1 << 16;

  private static final int LOGGED_BLOCK_WEIGHT = 16;
  private static final int MAX_CACHED_ACCOUNT_COUNT = 1 << 14;
  private static final int MAX_IMPORTED_SUM_COUNT = 1 << 16;

  private final HistoryEnvironment environment;
  private final int contractId;
  private final Store store;
  private final BatchIndexer.Scope scope;
  private final Runnable yieldPoint;
  private final Map<SumLog, Integer> loggedCounts = new HashMap<>();
  private final Map<String, BigInteger> importedSums = new HashMap<>();
  private Map<ByteString, StoredPosting> lastPostings = new HashMap<>();
  private @Nullable BaseState base;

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
      int contractId,
      Store store,
      BatchIndexer.Scope scope,
      @Nullable StoreHead head,
      @Nullable BaseState base,
      Runnable yieldPoint) {
    this.yieldPoint = yieldPoint;
    this.environment = environment;
    this.contractId = contractId;
    this.store = store;
    this.scope = scope;
    this.head = head;
    this.base = base;
  }

  Store getStore() {
    return store;
  }

  Optional<StoreHead> findHead() {
    return Optional.ofNullable(verifiedHead);
  }

  String getProgress() {
    return progress;
  }

  boolean isImporting() {
    return base != null;
  }

  /** Returns the height of the store, or that at which its import will end. */
  long getHeight() {
    return base != null ? base.getHeight() : Objects.requireNonNull(head).height();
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
  boolean takeStep(BatchIndexer indexer) {
    if (base != null) {
      importRows(base, indexer);
      return true;
    }
    StoreHead current = Objects.requireNonNull(head);
    store.flushIfDue();
    if (verifiedHead == null) {
      verifyHead(current);
    }
    if (current.height() >= environment.ledger().getHeight()) {
      return false;
    }
    List<StoredBlock> blocks = readNextBlocks(current);
    lacksNextBlock = blocks.isEmpty();
    if (!lacksNextBlock) {
      writeBlocks(current, blocks, indexer);
    }
    return !lacksNextBlock;
  }

  @Override
  public void close() {
    if (base != null) {
      base.close();
    }
    store.close();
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

  private void importRows(BaseState source, BatchIndexer indexer) {
    Optional<List<StateRecord>> records = source.readRecords();
    var next =
        new StoreHead(
            StoreHead.describeScope(scope),
            source.getHeight(),
            source.getHeight(),
            0,
            ByteString.EMPTY);
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      var batch = new StoreBatch(snapshot, yieldPoint);
      var rows = new RowWriter(batch, indexer, scope);
      for (StateRecord record : records.orElse(List.of())) {
        if (!environment.isDebitKey(record.key())) {
          rows.openRow(
              new HistoryRow(
                  StateKeys.getContractKey(record.key()),
                  record.version(),
                  record.storedGuards(),
                  record.value()));
        }
      }
      rows.runIndexer(_ -> importedSums, _ -> importedSums);
      if (records.isEmpty() || importedSums.size() > MAX_IMPORTED_SUM_COUNT) {
        SumLog.INVARIANTS.addToEntries(batch, importedSums, Versions.of(source.getHeight(), 0));
        importedSums.clear();
      }
      if (records.isEmpty()) {
        if (source instanceof BaseState.Current && source.getHeight() > 0) {
          next = writeHeader(batch, next, environment.blocks().readBlock(source.getHeight()));
        }
        batch.putValue(StoreHead.KEY, next.encode());
      }
      store.writeBatch(batch);
    }
    progress = source.describeProgress();
    if (records.isEmpty()) {
      source.close();
      base = null;
      head = next;
      store.flushWrites();
      publishHead(next);
    }
  }

  /** A batch ends before a block that is unreadable, or whose time steps back. */
  private List<StoredBlock> readNextBlocks(StoreHead current) {
    long lastHeight =
        Math.min(environment.ledger().getHeight(), current.height() + MAX_BATCH_BLOCK_COUNT);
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

  private void writeBlocks(StoreHead start, List<StoredBlock> blocks, BatchIndexer indexer) {
    StoreHead next = start;
    // A batch that fails must not leave its postings in the cache.
    Map<ByteString, StoredPosting> postings = lastPostings;
    lastPostings = new HashMap<>();
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      var batch = new StoreBatch(snapshot, yieldPoint);
      var rows = new RowWriter(batch, indexer, scope);
      var writer = new BlockWriter(environment, contractId, batch, rows, postings);
      for (StoredBlock block : blocks) {
        requireHash(next, BlockSource.decodeHeader(block).previousHash());
        next = writeHeader(batch, next, block);
        yieldPoint.run();
        writer.addBlock(block, next.height());
      }
      writer.writeTransactions();
      Map<Long, Map<String, BigInteger>> invariants = new HashMap<>();
      Map<Long, Map<String, BigInteger>> totals = new HashMap<>();
      rows.runIndexer(
          height -> invariants.computeIfAbsent(height, _ -> new HashMap<>()),
          height -> totals.computeIfAbsent(height, _ -> new HashMap<>()));
      appendSums(batch, SumLog.INVARIANTS, invariants);
      appendSums(batch, SumLog.TOTALS, totals);
      batch.putValue(StoreHead.KEY, next.encode());
      store.writeBatch(batch);
    }
    if (postings.size() <= MAX_CACHED_ACCOUNT_COUNT) {
      lastPostings = postings;
    }
    head = next;
    publishHead(next);
    writeCheckpoints(next.height());
  }

  private static StoreHead writeHeader(StoreBatch batch, StoreHead previous, StoredBlock block) {
    BlockHeader header = BlockSource.decodeHeader(block);
    BlockWriter.writeTime(batch, previous, header);
    return previous.withBlock(
        header,
        BlockHeader.computeHash(block.getBlock().getSignedHeader().getHeader()).toByteString());
  }

  /** The length of a log from before a restart is unknown, so a checkpoint ends it. */
  private void appendSums(
      StoreBatch batch, SumLog log, Map<Long, Map<String, BigInteger>> changesByHeight) {
    changesByHeight.forEach(
        (height, changes) -> {
          int count = log.appendBlock(batch, height, changes);
          if (count > 0) {
            loggedCounts.put(
                log,
                loggedCounts.getOrDefault(log, MAX_LOGGED_CHANGE_COUNT)
                    + count
                    + LOGGED_BLOCK_WEIGHT);
          }
        });
  }

  private void writeCheckpoints(long height) {
    for (Map.Entry<SumLog, Integer> logged : loggedCounts.entrySet()) {
      if (logged.getValue() > MAX_LOGGED_CHANGE_COUNT) {
        try (StoreSnapshot snapshot = store.openSnapshot()) {
          var batch = new StoreBatch(snapshot, yieldPoint);
          logged.getKey().writeCheckpoint(batch, height);
          store.writeBatch(batch);
        }
        logged.setValue(0);
      }
    }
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
