package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.ChunkDecoder;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.peer.validate.DuplicateIndex;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.StateFileIndex;
import org.wuhollow.storage.StateFileReader;

/**
 * A ledger's log, store and indexes. After {@link #loadRecentDecisions}, all but the log stand at
 * {@code savepointHead}, and the log's later blocks remain to be replayed.
 */
record LedgerStorage(
    BlockLog blockLog,
    BlockHashFile blockHashes,
    StateStore stateStore,
    ConfigurationHistory configurations,
    StoredDecisions decisions,
    DuplicateIndex duplicateIndex,
    StatusIndex statusIndex,
    ChainHead savepointHead) {
  private static final Logger LOG = LoggerFactory.getLogger(LedgerStorage.class);

  /** Throws {@link StateDamagedException} if the store is damaged or does not match the log. */
  static LedgerStorage open(
      LedgerEnvironment environment, boolean shouldCreateState, Consumer<Throwable> onFatalError)
      throws IOException {
    Deque<AutoCloseable> opened = new ArrayDeque<>();
    try {
      BlockLog blockLog = new BlockLog(environment);
      opened.push(blockLog);
      var blockHashes = BlockHashFile.open(environment, blockLog);
      opened.push(blockHashes);
      StateStore store = openStateStore(environment, blockLog, shouldCreateState);
      opened.push(store);
      Savepoint savepoint = readSavepoint(store, environment);
      var configurations = ConfigurationHistory.open(environment, savepoint.configurationNumber());
      opened.push(configurations);
      ChainHead head = readHead(blockLog, savepoint, configurations);
      var decisions = new StoredDecisions(blockLog, head.configuration().getNetworkId());
      var statusIndex = new StatusIndex(environment, blockLog, decisions, onFatalError);
      opened.push(statusIndex);
      var duplicateIndex =
          new DuplicateIndex(
              environment.fileSystem(),
              environment.getDuplicateIndexDirectory(),
              environment.settings().maxIndexFileEntries(),
              onFatalError);
      opened.push(duplicateIndex);
      return new LedgerStorage(
          blockLog,
          blockHashes,
          store,
          configurations,
          decisions,
          duplicateIndex,
          statusIndex,
          head);
    } catch (IOException | RuntimeException e) {
      opened.forEach(resource -> closeAfterFailure(resource, e));
      throw e;
    }
  }

  /** Ends the indexing of a durable block, and frees the decisions that no longer need memory. */
  void finishIndexing(long height) {
    statusIndex.finishBlock(height);
    duplicateIndex.evictThrough(
        Math.min(height, statusIndex.getSealedHeight()), configurations.getHorizon(height));
  }

  /** Leaves the state store open if readers still hold snapshots of it. */
  void close(boolean shouldCloseStateStore) throws IOException {
    try (blockLog;
        blockHashes;
        configurations;
        duplicateIndex;
        statusIndex) {
      if (shouldCloseStateStore) {
        stateStore.close();
      }
    }
  }

  /** Loads the decisions of the window, and those that the status index has not sealed. */
  void loadRecentDecisions() throws IOException {
    long lastHeight = savepointHead.height();
    long sealedHeight = Math.min(statusIndex.getSealedHeight(), lastHeight);
    long firstHeight = Math.min(sealedHeight + 1, configurations.getFirstWindowHeight(lastHeight));
    // IDs that have expired by now can lie in blocks below firstHeight.
    duplicateIndex.evictThrough(lastHeight, 0);
    duplicateIndex.loadDecisions(firstHeight, sealedHeight, decisions);
    for (long height = sealedHeight + 1; height <= lastHeight; height++) {
      decisions.readDecisions(
          height,
          _ -> true,
          (decision, expiryHeight) -> {
            duplicateIndex.add(decision, expiryHeight);
            statusIndex.addEntry(decision.transactionId(), decision.height(), decision.index());
          });
      finishIndexing(height);
    }
    duplicateIndex.saveThrough(lastHeight, savepointHead.commitHash());
  }

  private static Savepoint readSavepoint(StateStore store, LedgerEnvironment environment)
      throws IOException {
    Savepoint savepoint = Savepoint.decode(store.getSavepoint());
    if (!savepoint.networkId().equals(environment.genesisConfiguration().getNetworkId())) {
      throw new IOException(
          "%s does not belong to the network of this node's genesis, but to network %s"
              .formatted(environment.dataDirectory(), savepoint.networkId()));
    }
    return savepoint;
  }

  private static ChainHead readHead(
      BlockLog blockLog, Savepoint savepoint, ConfigurationHistory configurations)
      throws MissingStateException {
    long height = savepoint.height();
    // Absent blocks say nothing about the state. Above height 0, the read below reports them.
    if (height > blockLog.getLastHeight() || (height == 0 && blockLog.getFirstHeight() > 1)) {
      LOG.warn(
          "The state is at height {}, but the block log holds blocks {} to {}",
          height,
          blockLog.getFirstHeight(),
          blockLog.getLastHeight());
      throw new MissingStateException();
    }
    ChainHead head = ChainHead.atGenesis(configurations.getLatest());
    if (height > 0) {
      StoredBlock block = blockLog.readBlock(height);
      SignedHeader header = block.getBlock().getSignedHeader();
      head =
          new ChainHead(
              height,
              header,
              BlockHeader.computeHash(header.getHeader()),
              Hash.fromBytes(block.getCommitHash()),
              configurations.getLatest());
    }
    if (!head.commitHash().equals(savepoint.commitHash())) {
      throw new StateDamagedException(
          "the state and the block log have different commit hashes at height " + height, null);
    }
    return head;
  }

  private static StateStore openStateStore(
      LedgerEnvironment environment, BlockLog blockLog, boolean shouldCreateState)
      throws IOException {
    if (!shouldCreateState) {
      return environment.stateStoreFactory().open().orElseThrow(MissingStateException::new);
    }
    if (blockLog.getFirstHeight() > 1) {
      throw new IncompleteLogException(
          String.format(
              Locale.ROOT,
              "the state must be rebuilt, but the block log starts at height %d. Start another peer of this"
                  + " organization, return the archived segments, or move %s away to fetch the ledger again.",
              blockLog.getFirstHeight(),
              environment.dataDirectory()));
    }
    LOG.info("Creating the state store from the genesis");
    return environment
        .stateStoreFactory()
        .create(
            sink -> readInitialState(environment, sink),
            Savepoint.of(ChainHead.atGenesis(environment.genesisConfiguration())).encode());
  }

  private static void readInitialState(
      LedgerEnvironment environment, StateStoreFactory.RowSink sink) throws IOException {
    ByteString expectedHash = environment.genesisConfiguration().getGenesis().getInitialStateHash();
    if (expectedHash.isEmpty()) {
      return;
    }
    Path file = environment.initialStateFile();
    if (!environment.fileSystem().exists(file)) {
      throw new InitialStateException(
          "the genesis names an initial state, but " + file + " is missing; copy it from any peer");
    }
    try (StateFileReader reader = StateFileReader.open(environment.fileSystem(), file)) {
      var chunkIndex = new StateFileIndex();
      new ChunkDecoder(ChunkDecoder.Format.STATE_FILE)
          .decodeChunks(
              reader.getChunkCount(),
              index -> {
                ByteString chunk = reader.readChunk(index);
                chunkIndex.addChunk(chunk);
                return chunk;
              },
              sink);
      Hash hash = chunkIndex.computeFileHash();
      if (!hash.toByteString().equals(expectedHash)) {
        throw new InitialStateException(
            "%s has the hash %s, but the genesis names %s; copy the file again from any peer"
                .formatted(file, hash, Hash.fromBytes(expectedHash)));
      }
      chunkIndex.writeFile(environment.getInitialStateIndex());
      environment.fileSystem().evictFromCache(file);
    } catch (MalformedDataException e) {
      throw new InitialStateException(
          file + " is damaged: " + e.getMessage() + "; copy the file again from any peer");
    } catch (DamagedFileException e) {
      throw new InitialStateException(e.getMessage() + "; copy the file again from any peer");
    }
  }

  static void closeAfterFailure(AutoCloseable resource, Exception failure) {
    try {
      resource.close();
    } catch (Exception e) {
      // A failed store throws its first failure again.
      if (!e.equals(failure)) {
        failure.addSuppressed(e);
      }
    }
  }
}
