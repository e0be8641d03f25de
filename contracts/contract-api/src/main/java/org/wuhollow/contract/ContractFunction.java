package org.wuhollow.contract;

import java.util.List;
import java.util.Locale;
import java.util.Set;

/**
 * A function of a contract.
 *
 * @param parameterNames arguments are stored by index, so a new version may only append
 * @param isQuery true if the function only reads, and is answered by one peer
 * @param secretParameterNames see {@link #withSecretParameters}
 * @param allowsSuspended see {@link #withSuspendedCallers}
 * @param allowsConfined see {@link #withConfinedCallers}
 */
public record ContractFunction(
    String name,
    List<String> parameterNames,
    boolean isQuery,
    Handler handler,
    Set<String> secretParameterNames,
    boolean allowsSuspended,
    boolean allowsConfined) {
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
    secretParameterNames = Set.copyOf(secretParameterNames);
    if (!parameterNames.containsAll(secretParameterNames)
        || (isQuery && !secretParameterNames.isEmpty())) {
      throw new IllegalArgumentException(
          "the secret parameters of " + name + " must be parameters of a transaction");
    }
  }

  /** Creates a function without secret parameters. */
  public ContractFunction(
      String name, List<String> parameterNames, boolean isQuery, Handler handler) {
    this(name, parameterNames, isQuery, handler, Set.of(), false, false);
  }

  public static ContractFunction ofTransaction(
      String name, Handler handler, String... parameterNames) {
    return new ContractFunction(name, List.of(parameterNames), false, handler);
  }

  public static ContractFunction ofQuery(String name, Handler handler, String... parameterNames) {
    return new ContractFunction(name, List.of(parameterNames), true, handler);
  }

  /**
   * Returns this transaction with parameters whose arguments no client sends in plain text to
   * another member. The function takes them through {@link Secrets}. No later version can make them
   * public again.
   */
  public ContractFunction withSecretParameters(String... names) {
    return new ContractFunction(
        name, parameterNames, isQuery, handler, Set.of(names), allowsSuspended, allowsConfined);
  }

  /**
   * Returns this transaction as one that suspended members can call too, to protect their assets.
   */
  public ContractFunction withSuspendedCallers() {
    return new ContractFunction(
        name, parameterNames, isQuery, handler, secretParameterNames, true, allowsConfined);
  }

  /**
   * Returns this transaction as one that {@linkplain Caller#findCustomer confined} identities can
   * call too. Its handler must then change only the assets of that customer.
   */
  public ContractFunction withConfinedCallers() {
    return new ContractFunction(
        name, parameterNames, isQuery, handler, secretParameterNames, allowsSuspended, true);
  }
}
