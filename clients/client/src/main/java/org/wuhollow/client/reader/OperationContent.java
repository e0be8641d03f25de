package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.OperationResults;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * One function of a transaction.
 *
 * @param arguments the value of a secret one is null unless the reader's organization may read it
 * @param secretArguments the names of the arguments that are encrypted
 * @param operationIndex the index of the operation that it is, or whose contract called it
 * @param isNested whether a contract called it
 * @param returnValue empty if it did not run
 */
public record OperationContent(
    String contract,
    String function,
    Map<String, @Nullable String> arguments,
    List<String> secretArguments,
    int operationIndex,
    boolean isNested,
    ByteString returnValue) {

  /** Returns the functions that ran in the order of their completion, or else those proposed. */
  static List<OperationContent> decodeAll(
      NetworkConfiguration configuration,
      Proposal proposal,
      @Nullable TransactionResult result,
      RevealedSecrets secrets) {
    List<ExecutedCall> calls = result == null ? List.of() : result.composition().calls();
    // Without a composition, the result is that of one call, whatever the proposal's arguments say.
    boolean isPlain = calls.isEmpty() && result != null && result.kind() == ResultKind.EXECUTION;
    if (calls.isEmpty()) {
      List<FunctionCall> operations =
          isPlain
              ? List.of(
                  new FunctionCall(
                      proposal.contractId(), proposal.functionId(), 0, proposal.arguments(), false))
              : proposal.listOperations();
      calls =
          IntStream.range(0, operations.size())
              .mapToObj(
                  index -> ExecutedCall.ofOperation(operations.get(index), index, List.of(), 0, 0))
              .toList();
    }
    List<ByteString> returnValues =
        result == null || result.kind() != ResultKind.EXECUTION
            ? List.of()
            : OperationResults.splitReturnValue(
                result.returnValue(), calls.getLast().operationIndex() + 1);
    Map<Integer, SecretValue> unrevealedValues =
        result == null || secrets.equals(RevealedSecrets.NONE)
            ? new HashMap<>()
            : result.secrets().indexArguments();
    List<OperationContent> contents = new ArrayList<>(calls.size());
    for (ExecutedCall call : calls) {
      FunctionDefinition function = call.function().findDefinition(configuration);
      if (function == null) {
        String name =
            proposal.isReferenceCall() ? "cancel_reference" : "#" + call.function().functionId();
        function = FunctionDefinition.newBuilder().setName(name).build();
      }
      Map<String, @Nullable String> secretArguments =
          revealArguments(call.function(), function, unrevealedValues, secrets);
      Map<String, @Nullable String> arguments =
          new LinkedHashMap<>(call.function().getNamedArguments(function));
      arguments.putAll(secretArguments);
      contents.add(
          new OperationContent(
              configuration.getContractName(call.function().contractId()),
              function.getName(),
              arguments,
              List.copyOf(secretArguments.keySet()),
              call.operationIndex(),
              call.isNested(),
              call.isNested() || returnValues.isEmpty()
                  ? call.nestedReturnValue()
                  : returnValues.get(call.operationIndex())));
    }
    return contents;
  }

  /**
   * Removes the call's arguments from {@code unrevealedValues}. Each belongs to one call, but a
   * faulty member can make thousands of nested calls name one large text.
   */
  private static Map<String, @Nullable String> revealArguments(
      FunctionCall call,
      FunctionDefinition function,
      Map<Integer, SecretValue> unrevealedValues,
      RevealedSecrets secrets) {
    Map<String, @Nullable String> arguments = new LinkedHashMap<>();
    for (int index = 0;
        index < Math.min(call.arguments().size(), function.getParameterNamesCount());
        index++) {
      if (call.arguments().get(index).filter(SecretValue::isSecretArgument).isPresent()) {
        arguments.put(
            function.getParameterNames(index),
            Optional.ofNullable(unrevealedValues.remove(call.firstArgumentIndex() + index))
                .flatMap(value -> secrets.findText(value.encode()))
                .orElse(null));
      }
    }
    return arguments;
  }
}
