package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.protocol.ContractDefinition;

/** An identity of the peer's own organization, and the only customer whose secrets it may read. */
record Confinement(int organizationId, String identity, String customer) {
  private static final Map<String, RecordFormatter> FORMATTERS_BY_CONTRACT =
      new ConcurrentHashMap<>();

  /** Only the formatter of a bundled contract can attribute a record to a customer. */
  static RecordFormatter getFormatter(NetworkConfiguration configuration, ByteString stateKey) {
    ContractDefinition contract = configuration.findContract(StateKeys.getContractId(stateKey));
    return contract == null
        ? RecordFormatter.NONE
        : FORMATTERS_BY_CONTRACT.computeIfAbsent(contract.getName(), RecordFormatter::load);
  }

  Set<String> getRoles() {
    return Set.of(Caller.CUSTOMER_ROLE_PREFIX + customer);
  }

  boolean isCustomerAccount(NetworkConfiguration configuration, ByteString stateKey) {
    return getFormatter(configuration, stateKey)
        .isCustomerAccount(
            StateKeys.getContractKey(stateKey).toStringUtf8(), organizationId, customer);
  }
}
