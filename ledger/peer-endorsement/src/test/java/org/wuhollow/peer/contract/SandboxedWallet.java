package org.wuhollow.peer.contract;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.protocol.ContractDefinition;

/** Runs {@link WalletContract} in a child process, as an installed contract. */
public final class SandboxedWallet implements ContractRuntime, AutoCloseable {
  private final ContractProcess process;

  public SandboxedWallet(Path directory) throws IOException {
    process =
        new ContractProcess(
            ContractJars.writeJar(directory, WalletContract.class), ProcessPurpose.FUNCTIONS);
    process.awaitDescriptor();
  }

  @Override
  public SimulationResult runFunction(
      ContractDefinition definition, int functionId, Invocation invocation, StateReader state) {
    return process.runFunction(functionId, invocation, state);
  }

  @Override
  public void close() {
    process.close();
  }
}
