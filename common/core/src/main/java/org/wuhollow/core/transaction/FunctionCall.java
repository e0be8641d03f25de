package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * One function of a transaction, with its arguments.
 *
 * @param firstArgumentIndex the index of the first argument among those of the proposal, by which a
 *     result names a secret one
 * @param isPermit whether the function runs only if the contract of the preceding operation calls
 *     it
 */
public record FunctionCall(
    int contractId,
    int functionId,
    int firstArgumentIndex,
    List<Optional<ByteString>> arguments,
    boolean isPermit) {

  /** Returns null if {@code configuration} has no such function. */
  public @Nullable FunctionDefinition findDefinition(NetworkConfiguration configuration) {
    ContractDefinition contract = configuration.findContract(contractId);
    return contract != null && functionId < contract.getFunctionsCount()
        ? contract.getFunctions(functionId)
        : null;
  }

  /** Returns the present arguments by name, in parameter order. */
  public Map<String, String> getNamedArguments(FunctionDefinition function) {
    Map<String, String> named = new LinkedHashMap<>();
    for (int i = 0; i < Math.min(arguments.size(), function.getParameterNamesCount()); i++) {
      Optional<ByteString> argument = arguments.get(i);
      if (argument.isPresent()) {
        named.put(function.getParameterNames(i), argument.get().toStringUtf8());
      }
    }
    return named;
  }
}
