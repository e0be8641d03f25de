package org.wuhollow.peer.history;

import com.google.common.base.Ticker;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.IndexNotReadyException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ContractDefinition;

/** The histories of all contracts at one peer. Thread-safe. */
public final class History implements AutoCloseable {
  /**
   * How far a contract's history is.
   *
   * @param firstHeight from which it serves every height
   * @param height negative until it serves one
   * @param failure why it is paused
   */
  public record ContractStatus(long firstHeight, long height, @Nullable String failure) {}

  private static final Logger LOG = LoggerFactory.getLogger(History.class);
  private static final Duration FALLBACK_CHECK_INTERVAL = Duration.ofSeconds(2);

  private final HistoryEnvironment environment;
  private final Predicate<NetworkConfiguration> isEnabled;
  private final BooleanSupplier isFallbackNeeded;
  private final Map<Integer, ContractHistory> historiesByContractId = new ConcurrentSkipListMap<>();
  private final CpuSampler cpuSampler = new CpuSampler();
  private final Pacer pacer;
  private final IdentityMonitor identities = new IdentityMonitor();
  private final Object engineLock = new Object();
  private @Nullable StoreEngine engine;
  private volatile long configurationNumber = -1;
  private final CountDownLatch closeSignal = new CountDownLatch(1);

  /** Whether {@link #isEnabled} has been true for a configuration. */
  private boolean isPermanent;

  private boolean isEndingFallback;

  private History(
      HistoryEnvironment environment,
      Predicate<NetworkConfiguration> isEnabled,
      BooleanSupplier isFallbackNeeded) {
    this.environment = environment;
    this.isEnabled = isEnabled;
    this.isFallbackNeeded = isFallbackNeeded;
    pacer =
        new Pacer(
            Runtime.getRuntime().availableProcessors(),
            Ticker.systemTicker(),
            cpuSampler::takeSample,
            environment.ledger()::getBacklogAgeNanos);
  }

  /**
   * Keeps the history from the first configuration for which {@code isEnabled} is true. Otherwise
   * keeps it from a read at which {@code isFallbackNeeded} is true, for as long as that stays true.
   * Only the latter may block.
   */
  public static History start(
      HistoryEnvironment environment,
      Predicate<NetworkConfiguration> isEnabled,
      BooleanSupplier isFallbackNeeded) {
    var history = new History(environment, isEnabled, isFallbackNeeded);
    environment.ledger().addCommitListener(history::handleCommit);
    history.startContracts(environment.ledger().getConfiguration());
    return history;
  }

  /**
   * Opens a contract at {@code height}, after waiting up to a second for its history to reach that.
   *
   * @param state at least at {@code height}, and open for as long as the view
   * @throws IndexNotReadyException while the history is being built
   * @throws HistoryUnavailableException if this peer cannot serve the height
   */
  public HistoryView openView(LedgerSnapshot state, int contractId, long height) {
    return getHistory(state, contractId).openView(state, height);
  }

  /**
   * Returns the last height up to {@code maxHeight} whose block time is at most {@code timeMs}. It
   * waits and throws as {@link #openView} does, unless the history has passed that time.
   */
  public long findHeight(LedgerSnapshot state, int contractId, long maxHeight, long timeMs) {
    return getHistory(state, contractId).findHeight(state, maxHeight, timeMs);
  }

  /**
   * Like {@link #openView} at {@code maxHeight}, but a history that lags waits only for {@code
   * minHeight}.
   */
  public HistoryView openViewUpTo(
      LedgerSnapshot state, int contractId, long minHeight, long maxHeight) {
    return getHistory(state, contractId).openViewUpTo(state, minHeight, maxHeight);
  }

  private ContractHistory getHistory(LedgerSnapshot state, int contractId) {
    // The CPU time of reports would otherwise pause the history that other reports wait for.
    cpuSampler.excludeCurrentThread();
    startContracts(state.getConfiguration());
    if (historiesByContractId.isEmpty() && isFallbackNeeded.getAsBoolean()) {
      startFallback();
    }
    ContractHistory history = historiesByContractId.get(contractId);
    if (history == null) {
      throw new HistoryUnavailableException(
          "the peer keeps no history; see the setting history in its node.yaml");
    }
    return history;
  }

  /** Returns no entries if the peer keeps no history. */
  public Map<Integer, ContractStatus> getStatusByContractId() {
    return new TreeMap<>(Maps.transformValues(historiesByContractId, ContractHistory::getStatus));
  }

  /** Returns whether a contract's history is importing, paused, or too far behind for a report. */
  public boolean isBehind() {
    long minHeight =
        Math.max(0, environment.ledger().getHeight() - ContractHistory.MAX_AWAITED_BLOCK_COUNT);
    return historiesByContractId.values().stream()
        .map(ContractHistory::getStatus)
        .anyMatch(status -> status.failure() != null || status.height() < minHeight);
  }

  /** Call it after all views are closed. */
  @Override
  public void close() {
    synchronized (this) {
      closeSignal.countDown();
    }
    stopContracts();
    synchronized (engineLock) {
      if (engine != null) {
        engine.close();
      }
    }
  }

  private void handleCommit(CommittedBlock block) {
    startContracts(block.configuration());
    if (!historiesByContractId.isEmpty()) {
      identities.recordBlock(block);
    }
  }

  private synchronized void startFallback() {
    if (historiesByContractId.isEmpty()) {
      LOG.warn("No peer that keeps the history is ready, so this one keeps it until one returns");
      addContracts(environment.ledger().getConfiguration());
      Thread.ofPlatform().daemon().name("history-fallback").start(this::awaitFallbackEnd);
    }
  }

  private void awaitFallbackEnd() {
    do {
      if (Uninterruptibles.awaitUninterruptibly(closeSignal, FALLBACK_CHECK_INTERVAL)) {
        return;
      }
    } while (isFallbackNeeded.getAsBoolean());
    synchronized (this) {
      if (isPermanent) {
        return;
      }
      isEndingFallback = true;
    }
    LOG.info("A peer that keeps the history serves it, so this one no longer keeps it");
    // Outside the lock, which the commit thread takes at a new configuration.
    stopContracts();
    synchronized (this) {
      historiesByContractId.clear();
      isEndingFallback = false;
      if (isPermanent) {
        addContracts(environment.ledger().getConfiguration());
      }
    }
  }

  private void stopContracts() {
    historiesByContractId.values().forEach(ContractHistory::requestStop);
    historiesByContractId.values().forEach(ContractHistory::awaitStop);
  }

  private void startContracts(NetworkConfiguration configuration) {
    if (configuration.getNumber() > configurationNumber) {
      synchronized (this) {
        isPermanent |= isEnabled.test(configuration);
        if (isPermanent || !historiesByContractId.isEmpty()) {
          addContracts(configuration);
        }
        configurationNumber = Math.max(configurationNumber, configuration.getNumber());
      }
    }
  }

  private synchronized void addContracts(NetworkConfiguration configuration) {
    if (closeSignal.getCount() == 0 || isEndingFallback) {
      return;
    }
    for (ContractDefinition contract : configuration.getContracts()) {
      if (!historiesByContractId.containsKey(contract.getId())) {
        var history =
            new ContractHistory(environment, this::getEngine, pacer, identities, contract.getId());
        historiesByContractId.put(contract.getId(), history);
        history.start();
      }
    }
  }

  /** Loading the native library takes too long for the commit thread. */
  private StoreEngine getEngine() {
    synchronized (engineLock) {
      try {
        if (engine == null) {
          engine = new StoreEngine(environment.directory(), environment.offHeapBudgetBytes());
        }
        return engine;
      } catch (IOException e) {
        throw new UncheckedIOException(e.getMessage(), e);
      }
    }
  }
}
