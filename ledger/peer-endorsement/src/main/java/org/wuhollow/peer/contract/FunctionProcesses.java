package org.wuhollow.peer.contract;

import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import org.wuhollow.contract.host.ChildCall;
import org.wuhollow.protocol.ContractDefinition;

/** The processes that run the transactions and queries of one installed contract. Thread-safe. */
final class FunctionProcesses implements AutoCloseable {
  private final ProcessPool pool;
  private final int processCount;
  private final BatchLimit batchLimit = new BatchLimit(System.nanoTime());

  /**
   * By the number of processes that the calling thread already uses. A thread that holds a permit
   * waits only for one of a greater depth, so contracts that call each other cannot deadlock.
   */
  private final Map<Integer, Semaphore> permitsByDepth = new ConcurrentHashMap<>();

  FunctionProcesses(ContractStore store, int processCount) {
    pool = new ProcessPool(store, ProcessPurpose.FUNCTIONS);
    this.processCount = processCount;
  }

  int getBatchLimit() {
    return batchLimit.getCallCount();
  }

  /**
   * Throws as {@link ProcessPool#useProcess} and {@link ContractProcess#runBatch}.
   *
   * @param callers the processes that wait for this thread, the latest first
   */
  void runBatch(
      ContractDefinition definition,
      List<? extends ChildCall<?>> calls,
      Deque<ContractProcess> callers) {
    Semaphore permits =
        permitsByDepth.computeIfAbsent(callers.size(), _ -> new Semaphore(processCount, true));
    try {
      long startNanos =
          pool.useProcess(
              definition,
              permits,
              process -> {
                long nowNanos = System.nanoTime();
                callers.push(process);
                try {
                  process.runBatch(calls, ContractProcess.CALL_LIMITS);
                } finally {
                  callers.pop();
                }
                return nowNanos;
              });
      batchLimit.recordBatch(calls.size(), startNanos, System.nanoTime());
    } catch (ContractFailedException e) {
      batchLimit.recordLoss(System.nanoTime());
      throw e;
    }
  }

  @Override
  public void close() {
    pool.close();
  }
}
