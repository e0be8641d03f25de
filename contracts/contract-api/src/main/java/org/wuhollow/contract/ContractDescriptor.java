package org.wuhollow.contract;

import java.util.List;
import java.util.Optional;

/**
 * The definition of a contract, from which the network configuration is built.
 *
 * @param policy who must endorse every transaction: {@code AnyOf(3)}, {@code AND(a, b)}, {@code
 *     OR(a, b)} or {@code OutOf(2, a, b, c)}, where the operands are organization names or policies
 * @param guardRules a key that matches none of them is unwritable
 * @param functions a function's ID is its index, so a new version may only append
 */
public record ContractDescriptor(
    String name,
    int version,
    String policy,
    List<GuardRule> guardRules,
    List<ContractFunction> functions) {
  public ContractDescriptor {
    guardRules = List.copyOf(guardRules);
    functions = List.copyOf(functions);
    if (version < 1) {
      throw new IllegalArgumentException("version must be at least 1, but is " + version);
    }
    if (functions.stream().map(ContractFunction::name).distinct().count() < functions.size()) {
      throw new IllegalArgumentException("contract " + name + " has duplicate function names");
    }
    if (guardRules.stream().map(GuardRule::keyType).distinct().count() < guardRules.size()) {
      throw new IllegalArgumentException("contract " + name + " has duplicate guard rules");
    }
  }

  public Optional<ContractFunction> findFunction(String functionName) {
    return functions.stream().filter(function -> function.name().equals(functionName)).findFirst();
  }
}
