package org.wuhollow.peer.history;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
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

  private final HistoryEnvironment environment;
  private final Predicate<NetworkConfiguration> isEnabled;
  private final BooleanSupplier isFallbackNeeded;
  private final Map<Integer, ContractHistory> historiesByContractId = new ConcurrentSkipListMap<>();
  private final Pacer pacer;
  private final Object engineLock = new Object();
  private @Nullable StoreEngine engine;
  private volatile long configurationNumber = -1;
  private boolean isClosed;

  private History(
      HistoryEnvironment environment,
      Predicate<NetworkConfiguration> isEnabled,
      BooleanSupplier isFallbackNeeded) {
    this.environment = environment;
    this.isEnabled = isEnabled;
    this.isFallbackNeeded = isFallbackNeeded;
    pacer = Pacer.forThisProcess(environment.ledger()::getBacklogAgeNanos);
  }

  /**
   * Keeps the history from the first configuration for which {@code isEnabled} is true, or from the
   * first read for which {@code isFallbackNeeded} is. Only the latter may block.
   */
  public static History start(
      HistoryEnvironment environment,
      Predicate<NetworkConfiguration> isEnabled,
      BooleanSupplier isFallbackNeeded) {
    var history = new History(environment, isEnabled, isFallbackNeeded);
    environment.ledger().addCommitListener(block -> history.startContracts(block.configuration()));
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
    startContracts(state.getConfiguration());
    if (historiesByContractId.isEmpty() && isFallbackNeeded.getAsBoolean()) {
      synchronized (this) {
        addContracts(environment.ledger().getConfiguration());
      }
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

  /** Call it after all views are closed. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    historiesByContractId.values().forEach(ContractHistory::requestStop);
    historiesByContractId.values().forEach(ContractHistory::awaitStop);
    synchronized (engineLock) {
      if (engine != null) {
        engine.close();
      }
    }
  }

  private void startContracts(NetworkConfiguration configuration) {
    if (configuration.getNumber() > configurationNumber) {
      synchronized (this) {
        if (!historiesByContractId.isEmpty() || isEnabled.test(configuration)) {
          addContracts(configuration);
        }
        configurationNumber = Math.max(configurationNumber, configuration.getNumber());
      }
    }
  }

  private synchronized void addContracts(NetworkConfiguration configuration) {
    for (ContractDefinition contract : configuration.getContracts()) {
      if (!isClosed && !historiesByContractId.containsKey(contract.getId())) {
        var history = new ContractHistory(environment, this::getEngine, pacer, contract.getId());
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
