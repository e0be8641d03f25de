package org.wuhollow.peer.contract;

import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.protocol.ContractDefinition;

/** Runs contract functions. Thread-safe. */
public interface ContractRuntime {
  /**
   * Runs the function with ID {@code functionId} on the calling thread, or waits for it.
   *
   * @throws ContractRejection if the function refuses
   * @throws ContractUnavailableException if this peer lacks the code of {@code definition}
   */
  SimulationResult runFunction(
      ContractDefinition definition, int functionId, Invocation invocation, StateReader state);

  /**
   * Returns a function that gives the result of {@code task} for an index, or throws its exception.
   * The caller asks for increasing indexes, on one thread. A task can run earlier than that, and
   * more than once, so it must change nothing. A runtime whose calls can be slow starts none after
   * {@code deadlineNanos}.
   */
  default <T> IntFunction<T> scheduleTasks(int taskCount, IntFunction<T> task, long deadlineNanos) {
    return task;
  }

  /** Returns a key that the call will probably read, or null. Throws as {@link #runFunction}. */
  default @Nullable String predictKey(
      ContractDefinition definition,
      int functionId,
      List<? extends @Nullable String> arguments,
      OrganizationDirectory organizations) {
    return null;
  }
}
