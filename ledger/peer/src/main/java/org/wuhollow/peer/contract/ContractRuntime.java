package org.wuhollow.peer.contract;

import org.wuhollow.contract.spi.Invocation;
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
}
