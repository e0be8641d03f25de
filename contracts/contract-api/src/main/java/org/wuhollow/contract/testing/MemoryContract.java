package org.wuhollow.contract.testing;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.spi.FunctionTarget;

/** One contract of a harness, with its state. */
final class MemoryContract {
  private static final Pattern ORGANIZATION_ID =
      Pattern.compile("[1-9][0-9]{0,8}|" + GuardRule.MAJORITY_ID);

  final int id;
  final Contract code;
  final ContractDescriptor descriptor;
  final MemoryState state = new MemoryState();
  final MemorySecrets secrets;

  MemoryContract(int id, Contract code, boolean isOpeningState) {
    this.id = id;
    this.code = code;
    descriptor = code.getDescriptor();
    secrets = new MemorySecrets(state, this::deriveGuards, isOpeningState);
  }

  Optional<FunctionTarget> findTarget(String functionName) {
    return descriptor
        .findFunction(functionName)
        .map(
            function ->
                new FunctionTarget(
                    id,
                    descriptor.name(),
                    descriptor.functions().indexOf(function),
                    functionName,
                    function.parameterNames(),
                    function.secretParameterNames().stream()
                        .map(function.parameterNames()::indexOf)
                        .toList(),
                    function.isQuery()));
  }

  List<Integer> deriveGuards(String key) {
    String[] segments = key.split("/", -1);
    for (GuardRule rule : descriptor.guardRules()) {
      if (rule.keyType().equals(segments[0])
          && rule.organizationSegments().stream()
              .allMatch(
                  index ->
                      index < segments.length
                          && ORGANIZATION_ID.matcher(segments[index]).matches())) {
        return rule.organizationSegments().stream()
            .map(index -> Integer.valueOf(segments[index]))
            .toList();
      }
    }
    throw new IllegalStateException("key " + key + " matches no guard rule, so it is unwritable");
  }

  static List<String> orderArguments(List<String> parameterNames, List<String> arguments) {
    String[] values = new String[parameterNames.size()];
    for (String argument : arguments) {
      String[] parts = argument.split("=", 2);
      int index = parameterNames.indexOf(parts[0]);
      if (parts.length < 2 || index < 0) {
        throw new IllegalArgumentException(
            "argument '%s' must be name=value, with a name among %s"
                .formatted(argument, parameterNames));
      }
      values[index] = parts[1];
    }
    return Arrays.asList(values);
  }
}
