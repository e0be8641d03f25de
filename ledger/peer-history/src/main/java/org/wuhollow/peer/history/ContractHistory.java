package org.wuhollow.peer.history;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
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
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.storage.DamagedFileException;

/**
 * Keeps one contract's history on a thread of its own, so that its indexer delays no other.
 *
 * <p>The <em>complete</em> store starts where the contract does. While that lacks its input or
 * starts far behind, a <em>recent</em> one starts from the ledger's state, and serves the heights
 * from there on until an earlier one has caught up. A store that lacks its next block is kept,
 * since it may be impossible to build again, and continues when the block returns.
 */
final class ContractHistory {
  private static final Logger LOG = LoggerFactory.getLogger(ContractHistory.class);

  private static final Duration BATCH_INTERVAL = Duration.ofMillis(100);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(1);
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(2);
  private static final Duration READER_TIMEOUT = Duration.ofSeconds(1);

  /** A reader that is further ahead is refused early, so that it asks the member's other peer. */
  static final long MAX_AWAITED_BLOCK_COUNT = 32;

  private static final Duration LAGGING_READER_TIMEOUT = Duration.ofMillis(100);

  /** The thread works for this long before it asks the {@link Pacer} again. */
  private static final Duration SLICE = Duration.ofMillis(2);

  private static final Duration PAUSE = Duration.ofMillis(10);

  /** While a report waits, the thread gets a slice after this many pauses: 5% of a core. */
  private static final int MAX_PAUSE_COUNT_WITH_READERS = 4;

  /** A repair usually returns a missing block sooner than an import would end. */
  private static final Duration MISSING_BLOCK_TIMEOUT = Duration.ofSeconds(5);

  /** A backfill that returns no segment for this long has no source, or no disk space. */
  private static final Duration BACKFILL_TIMEOUT = Duration.ofMinutes(2);

  private static final String COMPLETE = "complete";

  /** The name of a further recent store also has its base height. */
  private static final String RECENT = "recent";

  private final HistoryEnvironment environment;
  private final Supplier<StoreEngine> engine;
  private final Pacer pacer;
  private final IdentityMonitor identities;
  private final int contractId;
  private final FirstStateFinder firstStates;
  private final Map<String, StoreBuilder> builders = new ConcurrentHashMap<>();
  private final Map<String, ReadErrorTracker> readErrorsByName = new ConcurrentHashMap<>();
  private final Semaphore wakeups = new Semaphore(0);
  private final AtomicInteger waitingReaderCount = new AtomicInteger();
  private final Thread thread;

  /** The configurations whose indexer has the stores' scope. Only their reports may read them. */
  private volatile long firstConfigurationNumber;

  private volatile long configurationNumber = -1;
  private @Nullable BatchIndexer indexer;
  private BatchIndexer.@Nullable Scope scope;

  /** Whether the directory can hold a store that {@link #builders} lacks. */
  private boolean hasClosedStore = true;

  /** The ledger's first block while the latest store lacks its next one, or -1, and since when. */
  private long gapEndHeight = -1;

  private long gapChangeNanos;

  /**
   * Whether the complete store has been within {@code maxLagBlocks} of the ready ledger. If it
   * falls behind later, it lacks CPU time, and an import would only take more.
   */
  private boolean hasCompleteStoreFollowed;

  private long sliceStartNanos = System.nanoTime();

  private volatile @Nullable String failure;
  private volatile boolean isStopped;

  ContractHistory(
      HistoryEnvironment environment,
      Supplier<StoreEngine> engine,
      Pacer pacer,
      IdentityMonitor identities,
      int contractId) {
    this.identities = identities;
    this.pacer = pacer;
    this.environment = environment;
    this.engine = engine;
    this.contractId = contractId;
    firstStates = new FirstStateFinder(environment, contractId);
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

  /** See {@link History#findHeight}. */
  long findHeight(LedgerSnapshot state, long maxHeight, long timeMs) {
    for (String name : listStoresByBase().reversed()) {
      StoreBuilder builder = builders.get(name);
      StoreHead head = findServedHead(builder, state);
      if (builder != null
          && head != null
          && head.height() < maxHeight
          && head.timeMs() > timeMs
          // Block time can have stepped back since.
          && BlockSource.decodeHeader(environment.blocks().readBlock(maxHeight)).timeMs()
              > timeMs) {
        try (HistoryView view = openStoreView(name, builder, state, head.height())) {
          if (view.coversTime(timeMs)) {
            return view.findHeight(timeMs);
          }
        }
      }
    }
    try (HistoryView view = openView(state, maxHeight)) {
      return view.findHeight(timeMs);
    }
  }

  /** See {@link History#openViewUpTo}. */
  HistoryView openViewUpTo(LedgerSnapshot state, long minHeight, long maxHeight) {
    long height = Math.clamp(getStatus().height(), minHeight, maxHeight);
    return openView(state, height);
  }

  History.ContractStatus getStatus() {
    for (String name : listStoresByBase().reversed()) {
      StoreHead head = findHead(name).orElse(null);
      if (head != null) {
        return new History.ContractStatus(
            getFirstHeight(name, head.baseHeight()), head.height(), failure);
      }
    }
    return new History.ContractStatus(0, -1, failure);
  }

  /** Prefers the store that starts first, since a report's period can need earlier heights. */
  private @Nullable HistoryView tryOpenView(LedgerSnapshot state, long height) {
    for (String name : listStoresByBase()) {
      StoreBuilder builder = builders.get(name);
      StoreHead head = findServedHead(builder, state);
      if (builder != null
          && head != null
          && height >= getFirstHeight(name, head.baseHeight())
          && height <= head.height()) {
        return openStoreView(name, builder, state, height);
      }
    }
    return null;
  }

  private @Nullable StoreHead findServedHead(@Nullable StoreBuilder builder, LedgerSnapshot state) {
    long number = state.getConfiguration().getNumber();
    return builder != null
            && number <= configurationNumber
            && number >= firstConfigurationNumber
            && !builder.getStore().isDamaged()
        ? builder.findHead().orElse(null)
        : null;
  }

  private HistoryView openStoreView(
      String name, StoreBuilder builder, LedgerSnapshot state, long height) {
    return HistoryView.open(
        environment,
        contractId,
        builder.getStore(),
        height,
        name.equals(COMPLETE)
            ? null
            : (storeHeight, stateKey) ->
                builder.getPastSums().findSum(state, storeHeight, stateKey));
  }

  private RuntimeException describeAbsence(long height) {
    String cause = failure;
    if (cause != null) {
      return new HistoryUnavailableException(
          "the history of contract " + contractId + " is paused: " + cause);
    }
    long firstHeight = getStatus().firstHeight();
    StoreBuilder builder = null;
    for (String name : listStoresByBase()) {
      StoreBuilder candidate = builders.get(name);
      if (candidate != null
          && (height >= firstHeight || height >= getFirstHeight(name, candidate.getBaseHeight()))) {
        builder = candidate;
      }
    }
    if (height < firstHeight && (builder == null || builder.lacksNextBlock())) {
      return HistoryView.describeMissingHistory(firstHeight);
    }
    return new IndexNotReadyException(
        "building the history for height "
            + height
            + ": "
            + (builder == null ? "starting" : builder.getProgress()));
  }

  private Optional<StoreHead> findHead(String name) {
    return Optional.ofNullable(builders.get(name)).flatMap(StoreBuilder::findHead);
  }

  private List<String> listStoresByBase() {
    return builders.entrySet().stream()
        .sorted(
            Comparator.comparingLong(
                entry -> entry.getKey().equals(COMPLETE) ? -1 : entry.getValue().getBaseHeight()))
        .map(Map.Entry::getKey)
        .toList();
  }

  /** The complete store also serves the heights before its contract's installation. */
  private static long getFirstHeight(String name, long baseHeight) {
    return name.equals(COMPLETE) ? 0 : baseHeight;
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
        builders.values().forEach(StoreBuilder::releasePastState);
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
    // The store that will serve current reports soonest goes first.
    List<Map.Entry<String, StoreBuilder>> stores = new ArrayList<>(builders.entrySet());
    stores.sort(Map.Entry.comparingByValue(Comparator.comparingLong(this::rankStore)));
    for (Map.Entry<String, StoreBuilder> store : stores.reversed()) {
      if (takeStep(store.getKey(), store.getValue(), currentIndexer, ledgerHeight)) {
        return true;
      }
    }
    return false;
  }

  private long rankStore(StoreBuilder builder) {
    return builder.getHeight() - (builder.isImporting() ? environment.maxLagBlocks() : 0);
  }

  private boolean takeStep(
      String name, StoreBuilder builder, BatchIndexer currentIndexer, long ledgerHeight)
      throws IOException, RocksDBException {
    try {
      return builder.takeStep(currentIndexer)
          && (builder.isImporting() || builder.getHeight() < ledgerHeight);
    } catch (StoreBuilder.ForeignStoreException e) {
      LOG.warn("{} is built again: {}", getDirectory(name), e.getMessage());
      deleteStore(name);
      return true;
    } catch (IOException | RocksDBException | RuntimeException e) {
      if (builder.getStore().isDamaged()) {
        deleteStore(name);
        return true;
      }
      // An import cannot repeat a step.
      if (builder.isImporting()) {
        deleteStore(name);
        if (name.equals(COMPLETE) && e instanceof DamagedFileException damage) {
          firstStates.rejectInitialState(damage);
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
    for (Map.Entry<String, StoreBuilder> entry : builders.entrySet()) {
      if (entry.getValue().getStore().isDamaged()) {
        deleteStore(entry.getKey());
      } else if (entry.getValue().getStore().hasFailed()) {
        closeStore(entry.getKey());
      }
    }
    if (hasClosedStore) {
      openClosedStores();
      hasClosedStore = false;
    }
    if (!builders.containsKey(COMPLETE)) {
      BaseState base = firstStates.findFirstState();
      if (base != null) {
        hasCompleteStoreFollowed = false;
        createStore(COMPLETE, base);
      }
    }
    deleteCoveredStores();
    if (environment.ledger().isReady() && needsRecentStore()) {
      var base = new BaseState.Current(environment.ledger().acquireSnapshot(), contractId);
      createStore(builders.containsKey(RECENT) ? RECENT + "-" + base.getHeight() : RECENT, base);
    }
  }

  private void openClosedStores() throws IOException, RocksDBException {
    String prefix = contractId + "-";
    Files.createDirectories(environment.directory());
    try (DirectoryStream<Path> directories =
        Files.newDirectoryStream(
            environment.directory(),
            prefix + "{" + COMPLETE + "," + RECENT + "," + RECENT + "-[0-9]*}")) {
      for (Path directory : directories) {
        String name = directory.getFileName().toString().substring(prefix.length());
        if (!builders.containsKey(name)) {
          openStore(name);
        }
      }
    }
  }

  /** Deletes each recent store whose heights an earlier store has. */
  private void deleteCoveredStores() throws IOException {
    long coveredHeight = -1;
    for (String name : listStoresByBase()) {
      if (Objects.requireNonNull(builders.get(name)).getHeight() <= coveredHeight) {
        deleteStore(name);
      } else {
        coveredHeight = findHead(name).map(StoreHead::height).orElse(coveredHeight);
      }
    }
  }

  private boolean needsRecentStore() {
    StoreBuilder latest =
        builders.values().stream()
            .max(Comparator.comparingLong(StoreBuilder::getHeight))
            .orElse(null);
    if (latest == null) {
      return true;
    }
    if (builders.keySet().equals(Set.of(COMPLETE))) {
      if (environment.ledger().getHeight() - latest.getHeight() <= environment.maxLagBlocks()) {
        hasCompleteStoreFollowed = true;
      } else if (!hasCompleteStoreFollowed || latest.lacksNextBlock()) {
        return true;
      }
    }
    long endHeight = latest.lacksNextBlock() ? environment.blocks().getFirstHeight() : -1;
    if (endHeight != gapEndHeight) {
      gapEndHeight = endHeight;
      gapChangeNanos = System.nanoTime();
    }
    return latest.lacksNextBlock()
        && System.nanoTime() - gapChangeNanos
            > (environment.isBackfillPending().getAsBoolean()
                    ? BACKFILL_TIMEOUT
                    : MISSING_BLOCK_TIMEOUT)
                .toNanos();
  }

  /** Deletes a store that is unfinished or has another scope. */
  private void openStore(String name) throws IOException, RocksDBException {
    BatchIndexer.Scope currentScope = Objects.requireNonNull(scope);
    Store store = openDatabase(name);
    Optional<StoreHead> head;
    try (StoreSnapshot snapshot = store.openSnapshot()) {
      head =
          snapshot
              .findHead()
              .filter(stored -> stored.scope().equals(StoreHead.describeScope(currentScope)));
    } catch (IndexNotReadyException | MalformedDataException _) {
      head = Optional.empty();
    } catch (RuntimeException e) {
      store.close();
      throw e;
    }
    if (head.isPresent()) {
      builders.put(
          name,
          new StoreBuilder(
              environment,
              identities,
              contractId,
              store,
              currentScope,
              head.get(),
              null,
              this::yieldToLedger));
    } else {
      store.close();
      Store.deleteDirectory(getDirectory(name));
    }
  }

  private void createStore(String name, BaseState base) throws IOException, RocksDBException {
    try {
      Store store = openDatabase(name);
      LOG.info("Building {} from the state at height {}", getDirectory(name), base.getHeight());
      builders.put(
          name,
          new StoreBuilder(
              environment,
              identities,
              contractId,
              store,
              Objects.requireNonNull(scope),
              null,
              base,
              this::yieldToLedger));
    } catch (IOException | RocksDBException | RuntimeException e) {
      base.close();
      hasClosedStore = true;
      throw e;
    }
  }

  private Store openDatabase(String name) throws IOException, RocksDBException {
    return Store.open(
        engine.get(),
        getDirectory(name),
        readErrorsByName.computeIfAbsent(
            name, _ -> new ReadErrorTracker(System::nanoTime, firstStates::hasFirstState)));
  }

  private void closeStore(String name) {
    hasClosedStore = true;
    Objects.requireNonNull(builders.remove(name)).close();
  }

  private void deleteStore(String name) throws IOException {
    closeStore(name);
    Store.deleteDirectory(getDirectory(name));
  }

  private void recordFailure(Throwable error) {
    String message = Objects.requireNonNullElse(error.getMessage(), error.toString());
    if (!message.equals(failure) && !isStopped) {
      LOG.warn("The history of contract {} is paused", contractId, error);
    }
    failure = message;
  }

  private Path getDirectory(String name) {
    return environment.directory().resolve(contractId + "-" + name);
  }
}
