package org.wuhollow.contract.spi;

import java.util.Map;
import org.wuhollow.contract.CallResult;
import org.wuhollow.contract.ContractRejection;

/** The peer's side of {@link org.wuhollow.contract.ContractContext#callContract}. */
@FunctionalInterface
public interface ContractCalls {
  ContractCalls NONE =
      (contract, function, arguments) -> {
        throw new IllegalStateException("only a transaction or a query can call a contract");
      };

  /**
   * Runs the function.
   *
   * @throws ContractRejection for any failure. It does not tell the reason, which can be secret.
   */
  CallResult callFunction(String contract, String function, Map<String, String> arguments);
}
