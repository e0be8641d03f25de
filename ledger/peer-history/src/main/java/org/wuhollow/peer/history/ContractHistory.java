package org.wuhollow.peer.history;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.report.BatchIndexer;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.storage.DamagedFileException;

/**
 * Keeps one contract's history on a thread of its own, so that its indexer delays no other.
 *
 * <p>The <em>complete</em> store starts where the contract does. While that lacks its input or is
 * far behind, a <em>recent</em> one starts from the ledger's state, and serves the heights from
 * there on until the complete one has caught up.
 */
final class ContractHistory {
  private static final Logger LOG = LoggerFactory.getLogger(ContractHistory.class);

  /** At the peak, importing the state takes less time than following this many blocks. */
  static final long MAX_LAG_BLOCKS = 50_000;

  private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(1);

  /** A reader that is further ahead is refused early, so that it asks the member's other peer. */
  private static final long MAX_AWAITED_BLOCK_COUNT = 32;

  private static final Duration LAGGING_READER_TIMEOUT = Duration.ofMillis(100);

  /** The thread works for this long before it asks the {@link Pacer} again. */
  private static final Duration SLICE = Duration.ofMillis(2);

  private static final Duration PAUSE = Duration.ofMillis(10);

  /** While a report waits, the thread gets a slice after this many pauses: 5% of a core. */
  private static final int MAX_PAUSE_COUNT_WITH_READERS = 4;

  private enum Kind {
    COMPLETE,
    RECENT
  }

  private final HistoryEnvironment environment;
  private final Supplier<StoreEngine> engine;
  private final Pacer pacer;
  private final int contractId;
  private final Map<Kind, StoreBuilder> builders = new ConcurrentHashMap<>();
  private final Semaphore wakeups = new Semaphore(0);
  private final AtomicInteger waitingReaderCount = new AtomicInteger();
  private final Thread thread;

  /** The configurations whose indexer has the stores' scope. Only their reports may read them. */
  private volatile long firstConfigurationNumber;

  private volatile long configurationNumber = -1;
  private @Nullable BatchIndexer indexer;
  private BatchIndexer.@Nullable Scope scope;

  /** The modification time of an initial state file that was found damaged. */
  private long damagedFileTimeMs = -1;

  private long sliceStartNanos = System.nanoTime();

  private volatile @Nullable String failure;
  private volatile boolean isStopped;

  ContractHistory(
      HistoryEnvironment environment, Supplier<StoreEngine> engine, Pacer pacer, int contractId) {
    this.pacer = pacer;
    this.environment = environment;
    this.engine = engine;
    this.contractId = contractId;
    thread =
        Thread.ofPlatform().daemon().name("history-" + contractId).unstarted(this::followLedger);
  }

  void start() {
    thread.start();
  }

  /** An interrupt would close the block log's file channel. */
  void requestStop() {
    isStopped = true;
    wakeups.release();
  }

  void awaitStop() {
    Uninterruptibles.joinUninterruptibly(thread);
  }

  /** See {@link History#openView}. */
  HistoryView openView(LedgerSnapshot state, long height) {
    long startNanos = System.nanoTime();
    waitingReaderCount.incrementAndGet();
    try {
      while (true) {
        HistoryView view = tryOpenView(state, height);
        if (view != null) {
          return view;
        }
        Duration timeout =
            height - getStatus().height() > MAX_AWAITED_BLOCK_COUNT
                ? LAGGING_READER_TIMEOUT
                : READER_TIMEOUT;
        if (failure != null || System.nanoTime() - startNanos > timeout.toNanos()) {
          throw describeAbsence(height);
        }
        wakeups.release();
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(2));
      }
    } finally {
      waitingReaderCount.decrementAndGet();
    }
  }

  History.ContractStatus getStatus() {
    Optional<StoreHead> complete = findHead(Kind.COMPLETE);
    Optional<StoreHead> recent = findHead(Kind.RECENT);
    return new History.ContractStatus(
        recent.map(StoreHead::baseHeight).orElse(0L),
        recent.or(() -> complete).map(StoreHead::height).orElse(-1L),
        failure);
  }

  /** The recent store derives balances from those of {@code state}, so it must reach that too. */
  private @Nullable HistoryView tryOpenView(LedgerSnapshot state, long height) {
    long number = state.getConfiguration().getNumber();
    if (number > configurationNumber) {
      return null;
    }
    for (Kind kind : Kind.values()) {
      StoreBuilder builder = builders.get(kind);
      StoreHead head = builder == null ? null : builder.findHead().orElse(null);
      if (builder != null
          && head != null
          && number >= firstConfigurationNumber
          && !builder.getStore().isDamaged()
          && (kind == Kind.COMPLETE
              ? height <= head.height()
              : height >= head.baseHeight() && state.getHeight() <= head.height())) {
        return HistoryView.open(
            environment,
            contractId,
            builder.getStore(),
            height,
            kind == Kind.RECENT ? state : null);
      }
    }
    return null;
  }

  private RuntimeException describeAbsence(long height) {
    String cause = failure;
    if (cause != null) {
      return new HistoryUnavailableException(
          "the history of contract " + contractId + " is paused: " + cause);
    }
    long firstHeight = findHead(Kind.RECENT).map(StoreHead::baseHeight).orElse(0L);
    StoreBuilder builder =
        builders.get(
            height < firstHeight || !builders.containsKey(Kind.RECENT)
                ? Kind.COMPLETE
                : Kind.RECENT);
    if (height < firstHeight && (builder == null || builder.lacksNextBlock())) {
      return HistoryView.describeMissingHistory(firstHeight);
    }
    return new IndexNotReadyException(
        "building the history for height "
            + height
            + ": "
            + (builder == null ? "starting" : builder.getProgress()));
  }

  private Optional<StoreHead> findHead(Kind kind) {
    return Optional.ofNullable(builders.get(kind)).flatMap(StoreBuilder::findHead);
  }

  private void followLedger() {
    long lastHeight = -1;
    while (!isStopped) {
      Duration delay =
          environment.ledger().getHeight() == lastHeight ? IDLE_INTERVAL : BATCH_INTERVAL;
      lastHeight = environment.ledger().getHeight();
      try {
        yieldToLedger();
        delay = takeSteps(lastHeight) ? Duration.ZERO : delay;
        failure = null;
      } catch (IOException | RocksDBException | RuntimeException | LinkageError e) {
        recordFailure(e);
        delay = RETRY_INTERVAL;
      }
      var _ = Uninterruptibles.tryAcquireUninterruptibly(wakeups, delay);
      wakeups.drainPermits();
    }
    builders.values().forEach(StoreBuilder::close);
  }

  /** Blocks at the end of a slice while the ledger needs the cores. */
  private void yieldToLedger() {
    if (System.nanoTime() - sliceStartNanos < SLICE.toNanos()) {
      return;
    }
    for (int pauseCount = 0;
        !isStopped
            && !pacer.hasHeadroom()
            && (pauseCount < MAX_PAUSE_COUNT_WITH_READERS || waitingReaderCount.get() == 0);
        pauseCount++) {
      Uninterruptibles.sleepUninterruptibly(PAUSE);
    }
    sliceStartNanos = System.nanoTime();
  }

  /** Returns whether a store has more to do to reach {@code ledgerHeight}. */
  private boolean takeSteps(long ledgerHeight) throws IOException, RocksDBException {
    BatchIndexer currentIndexer = refreshIndexer();
    selectStores();
    boolean hasMoreWork = false;
    for (Kind kind : List.of(Kind.RECENT, Kind.COMPLETE)) {
      StoreBuilder builder = builders.get(kind);
      // The recent store goes first, since it serves the current reports.
      if (builder != null && !hasMoreWork) {
        hasMoreWork = takeStep(kind, builder, currentIndexer, ledgerHeight);
      }
    }
    return hasMoreWork;
  }

  private boolean takeStep(
      Kind kind, StoreBuilder builder, BatchIndexer currentIndexer, long ledgerHeight)
      throws IOException, RocksDBException {
    try {
      return builder.takeStep(currentIndexer)
          && (builder.isImporting() || builder.getHeight() < ledgerHeight);
    } catch (StoreBuilder.ForeignStoreException e) {
      LOG.warn("{} is built again: {}", getDirectory(kind), e.getMessage());
      deleteStore(kind);
      return true;
    } catch (IOException | RocksDBException | RuntimeException e) {
      if (builder.getStore().isDamaged()) {
        deleteStore(kind);
        return true;
      }
      // An import cannot repeat a step.
      if (builder.isImporting()) {
        deleteStore(kind);
        if (kind == Kind.COMPLETE && e instanceof DamagedFileException damage) {
          rejectInitialState(damage);
          return true;
        }
      }
      throw e;
    }
  }

  private BatchIndexer refreshIndexer() {
    NetworkConfiguration configuration = environment.ledger().getConfiguration();
    if (indexer == null || configurationNumber != configuration.getNumber()) {
      BatchIndexer next = environment.indexers().getIndexer(configuration, contractId);
      BatchIndexer.Scope nextScope = next.getScope();
      if (!nextScope.equals(scope)) {
        List.copyOf(builders.keySet()).forEach(this::closeStore);
        firstConfigurationNumber = configuration.getNumber();
      }
      indexer = next;
      scope = nextScope;
      configurationNumber = configuration.getNumber();
    }
    return indexer;
  }

  private void selectStores() throws IOException, RocksDBException {
    for (Kind kind : Kind.values()) {
      StoreBuilder builder = builders.get(kind);
      if (builder != null && builder.getStore().isDamaged()) {
        deleteStore(kind);
      } else if (builder != null && builder.getStore().hasFailed()) {
        closeStore(kind);
      }
      if (!builders.containsKey(kind) && Files.exists(getDirectory(kind))) {
        openStore(kind);
      }
    }
    if (!builders.containsKey(Kind.COMPLETE)) {
      BaseState base = findFirstState();
      if (base != null) {
        createStore(Kind.COMPLETE, base);
      }
    }
    StoreBuilder complete = builders.get(Kind.COMPLETE);
    StoreBuilder recent = builders.get(Kind.RECENT);
    if (recent != null
        && (recent.lacksNextBlock()
            || findHead(Kind.COMPLETE)
                .filter(head -> head.height() >= recent.getHeight())
                .isPresent())) {
      deleteStore(Kind.RECENT);
    } else if (recent == null
        && environment.ledger().isReady()
        && (complete == null
            || complete.lacksNextBlock()
            || environment.ledger().getHeight() - complete.getHeight() > MAX_LAG_BLOCKS)) {
      createStore(
          Kind.RECENT, new BaseState.Current(environment.ledger().acquireSnapshot(), contractId));
    }
  }

  /** Deletes a store that is unfinished or has another scope. */
  private void openStore(Kind kind) throws IOException, RocksDBException {
    BatchIndexer.Scope currentScope = Objects.requireNonNull(scope);
    Store store = Store.open(engine.get(), getDirectory(kind));
    Optional<StoreHead> head;
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      head =
          snapshot
              .findHead()
              .filter(stored -> stored.scope().equals(StoreHead.describeScope(currentScope)));
    } catch (IndexNotReadyException | MalformedDataException _) {
      head = Optional.empty();
    }
    if (head.isPresent()) {
      builders.put(
          kind,
          new StoreBuilder(
              environment, contractId, store, currentScope, head.get(), null, this::yieldToLedger));
    } else {
      store.close();
      Store.deleteDirectory(getDirectory(kind));
    }
  }

  private void createStore(Kind kind, BaseState base) throws IOException, RocksDBException {
    try {
      Store store = Store.open(engine.get(), getDirectory(kind));
      LOG.info("Building {} from the state at height {}", getDirectory(kind), base.getHeight());
      builders.put(
          kind,
          new StoreBuilder(
              environment,
              contractId,
              store,
              Objects.requireNonNull(scope),
              null,
              base,
              this::yieldToLedger));
    } catch (IOException | RocksDBException | RuntimeException e) {
      base.close();
      throw e;
    }
  }

  private void closeStore(Kind kind) {
    Objects.requireNonNull(builders.remove(kind)).close();
  }

  private void deleteStore(Kind kind) throws IOException {
    closeStore(kind);
    Store.deleteDirectory(getDirectory(kind));
  }

  /** Returns the state at which the contract starts, if the peer has that and the next block. */
  private @Nullable BaseState findFirstState() {
    Ledger ledger = environment.ledger();
    long firstHeight = environment.blocks().getFirstHeight();
    if (ledger.getGenesisConfiguration().findContract(contractId) == null) {
      long height = findInstallationHeight();
      return firstHeight <= height ? new BaseState.Empty(height - 1) : null;
    }
    ByteString hash = ledger.getGenesisConfiguration().getGenesis().getInitialStateHash();
    Path file = environment.initialStateFile();
    if (firstHeight > 1 || hash.isEmpty()) {
      return firstHeight > 1 ? null : new BaseState.Empty(0);
    }
    if (!Files.exists(file) || file.toFile().lastModified() == damagedFileTimeMs) {
      return null;
    }
    try {
      return new BaseState.Initial(file, hash, contractId);
    } catch (DamagedFileException e) {
      rejectInitialState(e);
      return null;
    }
  }

  private void rejectInitialState(DamagedFileException damage) {
    LOG.warn(
        "The history cannot start at height 0 until another peer's file replaces this one: {}",
        damage.getMessage());
    damagedFileTimeMs = environment.initialStateFile().toFile().lastModified();
  }

  private long findInstallationHeight() {
    long number = 1;
    for (SignedConfigurationUpdate signed : environment.ledger().getConfiguration().listUpdates()) {
      if (UpdateRules.parseUpdate(signed.getUpdate()).getConfiguration().getContractsList().stream()
          .anyMatch(contract -> contract.getId() == contractId)) {
        break;
      }
      number++;
    }
    return environment.ledger().listOrderedUpdates(number).getLast().getHeight();
  }

  private void recordFailure(Throwable error) {
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    if (!message.equals(failure) && !isStopped) {
      LOG.warn("The history of contract {} is paused", contractId, error);
    }
    failure = message;
  }

  private Path getDirectory(Kind kind) {
    return environment.directory().resolve(contractId + "-" + kind.name().toLowerCase(Locale.ROOT));
  }
}
