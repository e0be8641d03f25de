package org.wuhollow.peer.contract;

import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.wuhollow.contract.host.ChildCall;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.protocol.ContractDefinition;

/** Runs installed contracts in child processes, and passes on the calls of bundled ones. */
public final class InstalledContracts implements ContractRuntime, AutoCloseable {
  private static final ScopedValue<TaskBatcher<?>> BATCHER = ScopedValue.newInstance();

  private final ContractStore store;
  private final ContractRuntime bundledContracts;
  private final int processCount;
  private final Map<Integer, FunctionProcesses> processesByContractId = new HashMap<>();
  private boolean isClosed;

  /** Each contract can run {@code processCount} batches at a time, apart from nested calls. */
  public InstalledContracts(
      ContractStore store, ContractRuntime bundledContracts, int processCount) {
    this.store = store;
    this.bundledContracts = bundledContracts;
    this.processCount = processCount;
  }

  @Override
  public <T> IntFunction<T> scheduleTasks(int taskCount, IntFunction<T> task, long deadlineNanos) {
    var batcher = new TaskBatcher<>(taskCount, task, deadlineNanos);
    return index -> ScopedValue.where(BATCHER, batcher).call(() -> batcher.takeResult(index));
  }

  /** Only a task of {@link #scheduleTasks} may call an installed contract. */
  @Override
  public SimulationResult runFunction(
      ContractDefinition definition, int functionId, Invocation invocation, StateReader state) {
    boolean isBundled = definition.getCodeHash().isEmpty();
    if (isBundled && !BATCHER.isBound()) {
      return bundledContracts.runFunction(definition, functionId, invocation, state);
    }
    TaskBatcher<?> batcher = BATCHER.get();
    return batcher
        .getBudget()
        .runCall(
            state,
            reader ->
                isBundled
                    ? bundledContracts.runFunction(definition, functionId, invocation, reader)
                    : batcher.runCall(
                        definition,
                        getProcesses(definition.getId()),
                        ChildCall.ofFunction(functionId, invocation, reader)));
  }

  /** Ends running calls at once. */
  @Override
  public synchronized void close() {
    isClosed = true;
    processesByContractId.values().forEach(FunctionProcesses::close);
  }

  private synchronized FunctionProcesses getProcesses(int contractId) {
    if (isClosed) {
      throw new ContractUnavailableException("the peer is stopping");
    }
    return processesByContractId.computeIfAbsent(
        contractId, _ -> new FunctionProcesses(store, processCount));
  }
}
