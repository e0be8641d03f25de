package org.wuhollow.peer.commit;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.ledger.CommitListener;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.peer.state.StateStore;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.peer.validate.ValidationPipeline;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.OrderedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.DamagedLogException;

/**
 * A peer's ledger: it validates and commits the blocks submitted to it, and serves the result. The
 * first local error stops it for good; reopening recovers.
 */
public final class Ledger implements LedgerView, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Ledger.class);
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(10);

  private final LedgerEnvironment environment;
  private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final PipelineBudget budget;
  private final LedgerStorage storage;
  private final PublishedState published;
  private final StatusResolver statusResolver;
  private final HeightPins pins;
  private final Committer committer;
  private final Thread commitThread;
  private final ValidationPipeline pipeline;
  private volatile boolean isRecovered;
  private volatile boolean isCurrent;

  /** A ledger without a synchronizer has no other peers. */
  private volatile BooleanSupplier readLease = () -> true;

  private volatile LongSupplier readLeaseMs = () -> Integer.MAX_VALUE;

  private volatile @Nullable Halt halt;

  private Ledger(LedgerEnvironment environment, boolean shouldCreateState) throws IOException {
    this.environment = environment;
    halt = Halt.readFile(environment).orElse(null);
    if (halt != null) {
      LOG.error(halt.formatMessage(environment));
    }
    LedgerSettings settings = environment.settings();
    MeterRegistry meters = environment.meters();
    budget = new PipelineBudget(settings.maxPipelineBytes());
    storage = LedgerStorage.open(environment, shouldCreateState, this::stopWithError);
    ChainHead head = storage.savepointHead();
    published =
        new PublishedState(head, storage.stateStore().createSnapshot(), this::stopWithError);
    statusResolver =
        new StatusResolver(
            storage.duplicateIndex(), storage.statusIndex(), storage.configurations());
    pins = new HeightPins(published);
    committer = new Committer(storage, published, pins, budget, settings, meters);
    commitThread = Threads.createLoop("commit", committer::commitBlocks, this::stopWithError);
    pipeline =
        new ValidationPipeline(
            head.commitHash(),
            storage.configurations().getHorizon(head.height()),
            storage.configurations().getMaxExpiryHeight(head.height()),
            published::acquire,
            storage.duplicateIndex(),
            settings.validationThreadCount(),
            meters,
            committer::submitBlock,
            this::stopWithError);
    committer.addListener(block -> pipeline.finishBlock(block.height()));
    commitThread.start();
    Gauge.builder("wuhollow.height", () -> published.getHead().height()).register(meters);
    Gauge.builder("wuhollow.pipeline.bytes", budget::getUsedBytes).register(meters);
    Gauge.builder("wuhollow.duplicate.index.entries", storage.duplicateIndex()::getSize)
        .register(meters);
  }

  /** Opens a ledger at the end of its block log. A damaged state is rebuilt from that log. */
  public static Ledger open(LedgerEnvironment environment) throws IOException {
    Optional<Ledger> ledger = openExisting(environment);
    return ledger.isPresent() ? ledger.get() : rebuild(environment);
  }

  /** Replaces any state by one that is built from the genesis and the block log. */
  public static Ledger rebuild(LedgerEnvironment environment) throws IOException {
    try {
      return recover(environment, true, ReplayListener.NONE);
    } catch (StateDamagedException e) {
      throw new StateDamagedException(
          "The state cannot be rebuilt: %s. Move %s away to fetch the ledger again."
              .formatted(e.getMessage(), environment.dataDirectory()),
          e);
    }
  }

  /**
   * Opens a ledger at the end of its block log, unless its state is missing, damaged or ahead of
   * the log. Only a damaged state is discarded.
   */
  public static Optional<Ledger> openExisting(LedgerEnvironment environment) throws IOException {
    return openExisting(environment, ReplayListener.NONE);
  }

  public static Optional<Ledger> openExisting(
      LedgerEnvironment environment, ReplayListener listener) throws IOException {
    try {
      return Optional.of(recover(environment, false, listener));
    } catch (MissingStateException e) {
      return Optional.empty();
    } catch (StateDamagedException e) {
      LOG.warn("The state must be rebuilt: {}", e.getMessage());
      environment.stateStoreFactory().discard();
      return Optional.empty();
    }
  }

  /** Returns the height of a closed ledger's state, or 0 if it has no intact one. */
  public static long readStateHeight(LedgerEnvironment environment) throws IOException {
    try (StateStore store = environment.stateStoreFactory().open().orElse(null)) {
      return store == null ? 0 : Savepoint.decode(store.getSavepoint()).height();
    }
  }

  private static Ledger recover(
      LedgerEnvironment environment, boolean shouldCreateState, ReplayListener listener)
      throws IOException {
    MeterScope meterScope = new MeterScope(environment.meters());
    try {
      return openAndReplay(environment, shouldCreateState, listener);
    } catch (DamagedFileException e) {
      meterScope.close();
      throw new IOException(
          "%s. Copy that file from another peer, or move %s away to fetch the ledger again."
              .formatted(e.getMessage(), environment.dataDirectory()),
          e);
    } catch (IOException | RuntimeException e) {
      meterScope.close();
      throw e;
    }
  }

  private static Ledger openAndReplay(
      LedgerEnvironment environment, boolean shouldCreateState, ReplayListener listener)
      throws IOException {
    Ledger ledger = new Ledger(environment, shouldCreateState);
    try {
      if (ledger.getBlockLog().getLastHeight() > ledger.getHeight()) {
        listener.onReplayStart(ledger);
      }
      // After the listener, since restarted orderers wait for it, and this takes seconds.
      ledger.storage.loadRecentDecisions();
      ledger.storage.stateStore().awaitVerificationIfSmall();
      ledger.replayLog(/* trustsStoredFlags= */ !shouldCreateState);
      ledger.storage.stateStore().addVerificationListener(ledger::stopWithError);
      return ledger;
    } catch (IOException | RuntimeException e) {
      listener.onReplayFailure();
      LedgerStorage.closeAfterFailure(ledger, e);
      throw e;
    }
  }

  /**
   * With {@code trustsStoredFlags}, endorsements that the flags show as valid are not verified
   * again. The flags come from the same disk as the state that the replay continues.
   */
  private void replayLog(boolean trustsStoredFlags) throws IOException {
    long lastHeight = storage.blockLog().getLastHeight();
    if (lastHeight > getHeight()) {
      LOG.info("Replaying blocks {} to {}", getHeight() + 1, lastHeight);
    }
    ChainVerifier verifier = createChainVerifier();
    try {
      while (verifier.getHeight() < lastHeight) {
        StoredBlock stored = readBlock(verifier.getHeight() + 1);
        VerifiedBlock block = verifier.verifyNextBlock(stored.getBlock());
        submitBlock(
            trustsStoredFlags && !hasBadEndorsement(stored)
                ? block.withValidEndorsements()
                : block);
      }
      awaitCommit();
    } catch (InvalidBlockException e) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "stored block %d in %s does not belong to the network of this node's genesis: %s",
              verifier.getHeight() + 1,
              environment.getBlockDirectory(),
              e.getMessage()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while replaying the block log");
    }
    isRecovered = true;
    if (failure.get() != null) {
      throw describeStop();
    }
  }

  private static boolean hasBadEndorsement(StoredBlock block) {
    return Bytes.contains(
        block.getFlags().toByteArray(), (byte) ValidityFlag.BAD_ENDORSEMENT_VALUE);
  }

  /** Returns a verifier for the blocks after the head. No submitted block may be in flight. */
  public ChainVerifier createChainVerifier() {
    ChainHead head = getHead();
    return new ChainVerifier(head.height(), head.blockHash(), head.configuration());
  }

  /** Starts to commit the next block. Waits while the pipeline is full. For one thread only. */
  public void submitBlock(VerifiedBlock block) throws InterruptedException {
    submitBlock(block, 0);
  }

  /** Lets up to {@code backlogBytes} of encoded blocks queue before a full pipeline. */
  public void submitBlock(VerifiedBlock block, long backlogBytes) throws InterruptedException {
    if (!budget.acquire(block.block(), backlogBytes)) {
      throw describeStop();
    }
    pipeline.submitBlock(block);
  }

  /** Waits until every submitted block is published. */
  public void awaitCommit() throws InterruptedException {
    if (!budget.awaitEmpty()) {
      throw describeStop();
    }
  }

  public ChainHead getHead() {
    return published.getHead();
  }

  /** Returns the lowest height that {@link #readBlock} can return. */
  public long getFirstHeight() {
    return storage.blockLog().getFirstHeight();
  }

  /** Reads a block from the log, or throws if its record is damaged. */
  public StoredBlock readBlock(long height) {
    return storage.blockLog().readBlock(height);
  }

  public BlockHashFile getBlockHashes() {
    return storage.blockHashes();
  }

  /** Reads the block only if {@link #getBlockHashes} lacks its hash. */
  public Optional<Hash> findBlockHash(long height) {
    return getBlockHashes()
        .findHash(height)
        .or(() -> findBlock(height).map(BlockLinks::computeHash));
  }

  /** Returns the log, for backfill, repair and archiving. */
  public BlockLog getBlockLog() {
    return storage.blockLog();
  }

  /**
   * Adds backfilled blocks, which end just below the previous first height, to the status index.
   */
  public void indexBackfilledBlocks(long firstHeight, long lastHeight) {
    storage.statusIndex().rebuildFiles(firstHeight, lastHeight);
  }

  /** Pins the state at exactly {@code height}. Fails if that height has passed. */
  public CompletableFuture<LedgerSnapshot> requestSnapshotAt(long height) {
    return pins.requestPin(height);
  }

  /**
   * Returns the first of the blocks that a ledger at {@code height} needs for its duplicate index.
   */
  public long getFirstWindowHeight(long height) {
    return Math.min(height, storage.configurations().getFirstWindowHeight(height));
  }

  /** Returns the last committed height under rules older than {@code rulesVersion}, or 0. */
  public long getLastHeightBelowRules(int rulesVersion) {
    long height = getHeight();
    return Math.min(
        height, storage.configurations().findActivationHeight(rulesVersion).orElse(height));
  }

  /** Returns the updates up to {@code configurationNumber}, with their heights. */
  public List<OrderedConfigurationUpdate> listOrderedUpdates(long configurationNumber) {
    return storage.configurations().readOrderedUpdates(configurationNumber);
  }

  /** Ends all answers and commit notifications until the operator acts. The first reason stays. */
  public synchronized void haltPeer(Halt newHalt) {
    if (halt == null) {
      halt = newHalt;
      try {
        newHalt.writeFile(environment);
      } catch (UncheckedIOException e) {
        stopWithError(e);
      }
    }
  }

  public Optional<Halt> findHalt() {
    return Optional.ofNullable(halt);
  }

  /**
   * Returns when the operator ended the last halt, which is {@code nowMs} at the first call after
   * that.
   */
  public synchronized Optional<Long> resolveLastHalt(long nowMs) {
    return halt == null
        ? new HaltResolution(environment).readOrRecordTimeMs(nowMs)
        : Optional.empty();
  }

  /** As {@link #resolveLastHalt(long)}, while the ledger is closed. */
  public static Optional<Long> resolveLastHalt(LedgerEnvironment environment, long nowMs) {
    return Halt.readFile(environment).isEmpty()
        ? new HaltResolution(environment).readOrRecordTimeMs(nowMs)
        : Optional.empty();
  }

  /** Replaces the result of {@link #resolveLastHalt(long)}, unless the peer has halted again. */
  public synchronized void correctResolutionTime(long timeMs) {
    if (halt == null) {
      new HaltResolution(environment).recordTime(timeMs);
    }
  }

  public NetworkConfiguration getGenesisConfiguration() {
    return environment.genesisConfiguration();
  }

  /** Records whether the ledger has caught up with the network. */
  public void setReady(boolean isReady) {
    if (isCurrent != isReady && halt == null) {
      LOG.info("The peer is {} at height {}", isReady ? "ready" : "behind or cut off", getHeight());
    }
    isCurrent = isReady;
  }

  public void setReadLease(BooleanSupplier isLeaseValid, LongSupplier remainingMs) {
    readLease = isLeaseValid;
    readLeaseMs = remainingMs;
  }

  @Override
  public long getReadLeaseMs() {
    return readLeaseMs.getAsLong();
  }

  @Override
  public boolean hasReadLease() {
    return readLease.getAsBoolean();
  }

  @Override
  public Optional<StoredBlock> findBlock(long height) {
    return storage.blockLog().findBlock(height);
  }

  @Override
  public long getBacklogAgeNanos() {
    return budget.getOldestAgeNanos();
  }

  @Override
  public boolean isReady() {
    return isCurrent && halt == null && failure.get() == null && !isClosed.get();
  }

  @Override
  public long getHeight() {
    return getHead().height();
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return getHead().configuration();
  }

  @Override
  public LedgerSnapshot acquireSnapshot() {
    return published.acquire();
  }

  /** Returns how many heights of the state are readable: the head's, and each pinned older one. */
  public int countRetainedStates() {
    return published.countOpenVersions();
  }

  @Override
  public TransactionStatus getTransactionStatus(
      Hash transactionId, long expiryHeight, long height) {
    return statusResolver.getStatus(transactionId, expiryHeight, Math.min(height, getHeight()));
  }

  @Override
  public List<ByteString> getConfigurationUpdates(long knownNumber, int maxCount) {
    long number = getConfiguration().getNumber();
    if (knownNumber < 0 || knownNumber >= number) {
      return List.of();
    }
    return storage
        .configurations()
        .readUpdates(knownNumber + 1, Math.min(maxCount, number - knownNumber));
  }

  @Override
  public OptionalLong findConfigurationHeight(long number) {
    return number < 1 || number > getConfiguration().getNumber()
        ? OptionalLong.empty()
        : OptionalLong.of(listOrderedUpdates(number).getLast().getHeight());
  }

  @Override
  public Optional<SignedHeader> findConfigurationHeader(long number) {
    try {
      return Optional.of(
          readBlock(storage.configurations().getUpdateHeight(number)).getBlock().getSignedHeader());
    } catch (DamagedLogException e) {
      return Optional.empty();
    }
  }

  @Override
  public void addCommitListener(CommitListener listener) {
    committer.addListener(
        block -> {
          if (halt == null) {
            listener.onBlockCommitted(block);
          }
        });
  }

  /** Abandons the blocks that are not durable yet, and flushes the state. */
  @Override
  public void close() throws IOException {
    if (isClosed.getAndSet(true)) {
      return;
    }
    budget.abort();
    pipeline.close();
    Threads.stopLoop(commitThread);
    if (isRecovered && failure.get() == null) {
      storage.statusIndex().sealBeforeClose();
    }
    boolean areReadersFinished = published.close(READER_TIMEOUT);
    if (!areReadersFinished) {
      LOG.warn("A snapshot is still in use, so the state store stays open");
    }
    storage.close(areReadersFinished);
  }

  /**
   * No other thread can report the failure, and so halt the node, before a damaged state is
   * discarded.
   */
  private synchronized void stopWithError(Throwable error) {
    if (!failure.compareAndSet(null, error)) {
      return;
    }
    try {
      if (isRecovered && !isClosed.get()) {
        environment
            .onFatalError()
            .accept(error instanceof StateDamagedException ? discardState(error) : error);
      }
    } finally {
      budget.abort();
    }
  }

  private Throwable discardState(Throwable damage) {
    try {
      environment.stateStoreFactory().discard();
      return new StateDamagedException(
          "The state is damaged, and the next start rebuilds it: " + damage.getMessage(), damage);
    } catch (IOException e) {
      return new UncheckedIOException(
          "Cannot discard the state after this: " + damage.getMessage(), e);
    }
  }

  private RuntimeException describeStop() {
    Throwable cause = failure.get();
    return cause instanceof RuntimeException runtimeCause
        ? runtimeCause
        : new IllegalStateException("the ledger has stopped", cause);
  }
}
