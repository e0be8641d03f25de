package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Composition;
import org.wuhollow.core.transaction.ExecutedCall;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.OperationResults;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;

/** Describes which contract and which call each part of a result belongs to. */
final class CompositionBuilder {
  private CompositionBuilder() {}

  /** Returns the parts of {@code results}, whose keys {@link ResultConverter} concatenates. */
  static List<Composition.Part> listParts(
      SortedMap<Integer, SimulationResult> results,
      List<KeyEntry> keys,
      NetworkConfiguration configuration) {
    List<Composition.Part> parts = new ArrayList<>();
    results.forEach(
        (contractId, result) ->
            parts.add(
                new Composition.Part(
                    contractId,
                    Objects.requireNonNull(configuration.findContract(contractId)).getVersion(),
                    (int)
                        keys.stream()
                            .filter(key -> StateKeys.getContractId(key.stateKey()) == contractId)
                            .count(),
                    result.ranges().size(),
                    result.events().size())));
    return parts;
  }

  /** {@code payments} has one entry per completion. */
  static List<ExecutedCall> listCalls(
      List<CallSequence.Completion> completions,
      List<TransactionVaults.CallPayments> payments,
      List<KeyEntry> keys,
      Proposal proposal) {
    List<ExecutedCall> calls = new ArrayList<>(completions.size());
    BitSet laterKeyIndexes = new BitSet();
    for (int i = completions.size() - 1; i >= 0; i--) {
      CallSequence.Completion completion = completions.get(i);
      FunctionCall function = convertCall(completion.call(), proposal);
      List<Integer> keyIndexes = new ArrayList<>();
      List<ExecutedCall.InterimValue> interimValues = new ArrayList<>();
      for (CallSequence.KeyChange change : completion.changes()) {
        int keyIndex =
            ResultConverter.findChangedKey(
                keys,
                StateKeys.create(
                    function.contractId(), UnsafeByteOperations.unsafeWrap(change.key())));
        if (laterKeyIndexes.get(keyIndex) && !(keys.get(keyIndex).change() instanceof Change.Add)) {
          interimValues.add(new ExecutedCall.InterimValue(keyIndex, convertRow(change.row())));
        }
        keyIndexes.add(keyIndex);
      }
      keyIndexes.forEach(laterKeyIndexes::set);
      calls.add(
          new ExecutedCall(
              function,
              completion.operationIndex(),
              completion.isNested(),
              keyIndexes,
              payments.get(i).payments().size(),
              completion.result().events().size(),
              interimValues,
              completion.isNested()
                  ? UnsafeByteOperations.unsafeWrap(completion.result().returnValue())
                  : ByteString.EMPTY));
    }
    return calls.reversed();
  }

  private static Change.@Nullable Write convertRow(StateReader.@Nullable Row row) {
    return row == null
        ? null
        : new Change.Write(
            UnsafeByteOperations.unsafeWrap(row.value()), OrganizationSet.copyOf(row.guards()));
  }

  static ByteString buildReturnValue(List<CallSequence.Completion> completions) {
    return OperationResults.joinReturnValues(
        completions.stream()
            .filter(completion -> !completion.isNested())
            .map(completion -> UnsafeByteOperations.unsafeWrap(completion.result().returnValue()))
            .toList());
  }

  private static FunctionCall convertCall(Call call, Proposal proposal) {
    List<Optional<ByteString>> arguments = new ArrayList<>(call.arguments().size());
    for (String argument : call.arguments()) {
      int index = arguments.size();
      arguments.add(
          argument != null && call.target().secretIndexes().contains(index)
              ? proposal.arguments().get(call.firstArgumentIndex() + index)
              : Optional.ofNullable(argument).map(ByteString::copyFromUtf8));
    }
    while (!arguments.isEmpty() && arguments.getLast().isEmpty()) {
      arguments.removeLast();
    }
    return new FunctionCall(
        call.target().contractId(),
        call.target().functionId(),
        call.firstArgumentIndex(),
        arguments,
        false);
  }
}
