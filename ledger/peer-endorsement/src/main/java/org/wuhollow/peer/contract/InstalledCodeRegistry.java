package org.wuhollow.peer.contract;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.protocol.ContractDefinition;

/** Keeps the {@link InstalledCode} of each contract, and ends its processes. Thread-safe. */
public final class InstalledCodeRegistry implements AutoCloseable {
  private final ContractStore store;
  private final Map<Integer, InstalledCode> codeByContractId = new HashMap<>();
  private boolean isClosed;

  public InstalledCodeRegistry(ContractStore store) {
    this.store = store;
  }

  /** {@code definition} must have a code hash. Starts no process. */
  public synchronized InstalledCode getCode(ContractDefinition definition) {
    InstalledCode code = codeByContractId.get(definition.getId());
    if (code == null || !code.getDefinition().getCodeHash().equals(definition.getCodeHash())) {
      code =
          new InstalledCode(
              definition, code == null ? new InstalledCode.Processes(store) : code.getProcesses());
      codeByContractId.put(definition.getId(), code);
    }
    if (isClosed) {
      code.getProcesses().pool().close();
    }
    return code;
  }

  /** Ends running calls at once. */
  @Override
  public synchronized void close() {
    isClosed = true;
    codeByContractId.values().forEach(code -> code.getProcesses().pool().close());
  }
}
