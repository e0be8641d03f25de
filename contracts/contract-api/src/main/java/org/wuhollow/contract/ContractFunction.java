package org.wuhollow.contract;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A function of a contract.
 *
 * @param parameterNames arguments are stored by index, so a new version may only append
 * @param isQuery true if the function only reads, and is answered by one peer
 */
public record ContractFunction(
    String name, List<String> parameterNames, boolean isQuery, Handler handler) {
  public static final int MAX_PARAMETER_COUNT = 64;

  /** The code of a function. */
  @FunctionalInterface
  public interface Handler {
    /**
     * Runs the function.
     *
     * @throws ContractRejection to refuse the request
     */
    void invoke(ContractContext context);
  }

  public ContractFunction {
    parameterNames = List.copyOf(parameterNames);
    if (parameterNames.size() > MAX_PARAMETER_COUNT
        || Set.copyOf(parameterNames).size() < parameterNames.size()) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "function %s must have at most %d distinct parameter names",
              name,
              MAX_PARAMETER_COUNT));
    }
  }

  public static ContractFunction ofTransaction(
      String name, Handler handler, String... parameterNames) {
    return new ContractFunction(name, List.of(parameterNames), false, handler);
  }

  public static ContractFunction ofQuery(String name, Handler handler, String... parameterNames) {
    return new ContractFunction(name, List.of(parameterNames), true, handler);
  }
}
