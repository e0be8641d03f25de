package org.wuhollow.peer.contract;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.Locale;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Runs one installed contract in one child process, which starts on first use and is replaced after
 * a crash or an upgrade. Calls are serialized, so each worker has its own instance.
 */
public final class InstalledContract implements ContractRuntime, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InstalledContract.class);

  private final int contractId;
  private final ContractStore store;
  private final ContractRuntime otherContracts;
  private volatile @Nullable ContractProcess process;
  private volatile boolean isClosed;
  private ByteString codeHash = ByteString.EMPTY;

  public InstalledContract(int contractId, ContractStore store, ContractRuntime otherContracts) {
    this.contractId = contractId;
    this.store = store;
    this.otherContracts = otherContracts;
  }

  @Override
  public synchronized SimulationResult runFunction(
      ContractDefinition definition, int functionId, Invocation invocation, StateReader state) {
    if (definition.getId() != contractId || definition.getCodeHash().isEmpty()) {
      return otherContracts.runFunction(definition, functionId, invocation, state);
    }
    ContractProcess current = process;
    if (current == null || !current.isUsable() || !definition.getCodeHash().equals(codeHash)) {
      current = startProcess(definition);
    }
    try {
      return current.runFunction(functionId, invocation, state);
    } catch (ContractFailedException e) {
      requireOpen();
      if (!current.isUsable()) {
        LOG.warn("Contract {} lost its process: {}", definition.getName(), e.getMessage());
      }
      throw e;
    }
  }

  /** Ends a running call at once. */
  @Override
  public void close() {
    isClosed = true;
    stopProcess();
  }

  private ContractProcess startProcess(ContractDefinition definition) {
    stopProcess();
    requireOpen();
    codeHash = ByteString.EMPTY;
    try {
      var started = new ContractProcess(store.verifyJar(Hash.fromBytes(definition.getCodeHash())));
      process = started;
      requireOpen();
      if (!ContractDefinitions.isDescribedBy(definition, started.awaitDescriptor())) {
        throw new ContractFailedException(
            "its JAR declares another name, version, guard rule or function");
      }
      codeHash = definition.getCodeHash();
      return started;
    } catch (IOException | ContractFailedException e) {
      throw new ContractUnavailableException(
          String.format(
              Locale.ROOT,
              "the peer cannot start version %d of contract %s: %s",
              definition.getVersion(),
              definition.getName(),
              e.getMessage()));
    } finally {
      if (codeHash.isEmpty()) {
        stopProcess();
      }
    }
  }

  private void stopProcess() {
    ContractProcess current = process;
    if (current != null) {
      current.close();
    }
  }

  private void requireOpen() {
    if (isClosed) {
      throw new ContractUnavailableException("the peer is stopping");
    }
  }
}
