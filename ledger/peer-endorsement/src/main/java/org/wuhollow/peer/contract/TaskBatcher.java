package org.wuhollow.peer.contract;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.host.ChildCall;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Runs the tasks of one request so that their first calls of a contract form batches.
 *
 * <p>A task is ordinary blocking code. Its call starts the next task on the same stack, and the
 * innermost one runs the batch. The tasks then continue in reverse order. Not thread-safe.
 */
final class TaskBatcher<T> {
  /** The calls that wait on the stack. */
  private static final class Batch {
    final ContractDefinition definition;
    final FunctionProcesses processes;
    final int limit;
    final List<ChildCall<SimulationResult>> calls = new ArrayList<>();
    @Nullable RuntimeException failure;

    Batch(ContractDefinition definition, FunctionProcesses processes, int limit) {
      this.definition = definition;
      this.processes = processes;
      this.limit = limit;
    }
  }

  private final int taskCount;
  private final IntFunction<T> task;
  private final long deadlineNanos;

  /** Has null for a task whose call was lost with its batch, or that exceeded {@link #budget}. */
  private final Map<Integer, @Nullable Supplier<T>> outcomesByIndex = new HashMap<>();

  private GroupBudget budget = new GroupBudget();
  private int startedCount;
  private int runningIndex;
  private boolean isGathering;
  private @Nullable Batch gatheredBatch;

  /** The processes that wait for a call of another contract, the latest first. */
  private final Deque<ContractProcess> callers = new ArrayDeque<>();

  TaskBatcher(int taskCount, IntFunction<T> task, long deadlineNanos) {
    this.taskCount = taskCount;
    this.task = task;
    this.deadlineNanos = deadlineNanos;
  }

  /** Returns what the task returns, or throws what it throws. {@code index} must increase. */
  T takeResult(int index) {
    if (index >= startedCount) {
      isGathering = true;
      budget = new GroupBudget();
      runTask(index);
      isGathering = false;
      budget = new GroupBudget();
    }
    Supplier<T> outcome = outcomesByIndex.remove(index);
    // A lost call runs again alone. A task has no effect, and creates a new vault each time.
    return outcome == null ? task.apply(index) : outcome.get();
  }

  /** Returns the budget of the tasks on the stack, which every call must be charged to. */
  GroupBudget getBudget() {
    return budget;
  }

  SimulationResult runCall(
      ContractDefinition definition,
      FunctionProcesses processes,
      ChildCall<SimulationResult> call) {
    if (System.nanoTime() - deadlineNanos > 0) {
      throw new ContractUnavailableException("the request's earlier calls took too long");
    }
    if (!isGathering) {
      runBatch(definition, processes, List.of(call));
      return ContractProcess.getResult(call);
    }
    int index = runningIndex;
    Batch batch = joinBatch(definition, processes);
    batch.calls.add(call);
    if (batch.calls.size() < batch.limit && startedCount < taskCount && budget.hasRoomForTask()) {
      runTask(startedCount);
    }
    runGatheredBatch();
    if (!call.isFinished() && batch.failure != null) {
      if (batch.calls.size() > 1 && batch.failure instanceof ContractFailedException) {
        outcomesByIndex.put(index, null);
      }
      throw batch.failure;
    }
    return ContractProcess.getResult(call);
  }

  private void runTask(int index) {
    runningIndex = index;
    startedCount = index + 1;
    budget.addTask();
    Supplier<T> outcome;
    try {
      T result = task.apply(index);
      outcome = () -> result;
    } catch (RuntimeException e) {
      outcome =
          () -> {
            throw e;
          };
    }
    if (!outcomesByIndex.containsKey(index)) {
      outcomesByIndex.put(index, budget.isExceeded() ? null : outcome);
    }
  }

  private Batch joinBatch(ContractDefinition definition, FunctionProcesses processes) {
    if (gatheredBatch == null) {
      gatheredBatch = new Batch(definition, processes, processes.getBatchLimit());
    } else if (gatheredBatch.definition.getId() != definition.getId()) {
      runGatheredBatch();
      gatheredBatch = new Batch(definition, processes, 1);
    }
    return gatheredBatch;
  }

  private void runGatheredBatch() {
    Batch batch = gatheredBatch;
    gatheredBatch = null;
    isGathering = false;
    if (batch != null) {
      try {
        runBatch(batch.definition, batch.processes, batch.calls);
      } catch (RuntimeException e) {
        batch.failure = e;
      }
    }
  }

  private void runBatch(
      ContractDefinition definition,
      FunctionProcesses processes,
      List<ChildCall<SimulationResult>> calls) {
    if (callers.isEmpty()) {
      processes.runBatch(definition, calls, callers);
    } else {
      callers.element().runNestedCall(() -> processes.runBatch(definition, calls, callers));
    }
  }
}
