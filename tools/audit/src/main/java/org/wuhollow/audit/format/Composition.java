package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The contracts and calls of a result that has several, from rules version 4. */
public record Composition(List<Part> parts, List<Call> calls) {
  public static final Composition NONE = new Composition(List.of(), List.of());

  /** A contract, with the numbers of its consecutive keys, ranges and events. */
  public record Part(int contractId, int version, int keyCount, int rangeCount, int eventCount) {}

  /**
   * A function that ran.
   *
   * @param proposal the transaction's, with this call's function and arguments
   * @param interimWrites by key index, what it left in keys that a later call changes; empty for a
   *     deleted key
   * @param nestedReturnValue null for an operation
   */
  public record Call(
      Proposal proposal,
      int firstArgumentIndex,
      List<Integer> keyIndexes,
      Map<Integer, Optional<Result.Write>> interimWrites,
      int paymentCount,
      int eventCount,
      @Nullable ByteString nestedReturnValue) {}

  /** Returns the contract of each item that {@code counter} counts. */
  List<Integer> listContractIds(ToIntFunction<Part> counter, int itemCount) {
    require(
        parts.stream().mapToLong(counter::applyAsInt).sum() == itemCount,
        "the parts of the composition do not add up");
    List<Integer> ids = new ArrayList<>(itemCount);
    for (Part part : parts) {
      for (int i = counter.applyAsInt(part); i > 0; i--) {
        ids.add(part.contractId);
      }
    }
    return ids;
  }

  static Composition decode(Decoder decoder, Proposal proposal, int keyCount, boolean isExecution) {
    List<Part> parts =
        decoder.readList(
            item ->
                new Part(
                    item.readByte(),
                    item.readInt(),
                    item.readInt(),
                    item.readInt(),
                    item.readInt()));
    require(!parts.isEmpty(), "the composition has no part");
    for (int i = 0; i < parts.size(); i++) {
      require(
          parts.get(i).contractId > (i == 0 ? 0 : parts.get(i - 1).contractId),
          "the contracts of the composition do not ascend from 1");
    }
    List<Proposal.Operation> operations = isExecution ? proposal.listOperations() : List.of();
    List<Call> calls = new ArrayList<>();
    Set<Integer> contractIds = parts.stream().map(Part::contractId).collect(Collectors.toSet());
    int completedCount = 0;
    for (int remaining = decoder.readInt(); remaining > 0; remaining--) {
      int code = decoder.readInt();
      require(
          code / 2 == completedCount && completedCount < operations.size(),
          "a call is out of order");
      Proposal.Operation operation =
          code % 2 == 1 ? readNestedCall(decoder, proposal) : operations.get(completedCount++);
      require(
          contractIds.contains(operation.proposal().contractId()), "a call's contract has no part");
      calls.add(readEffects(decoder, operation, keyCount, code % 2 == 1));
    }
    require(completedCount == operations.size(), "an operation has no call");
    return new Composition(parts, calls);
  }

  /** Checks that the calls account for every change and payment of an execution. */
  void checkCalls(List<Result.KeyEntry> keys, int paymentCount) {
    int[] counts = new int[keys.size()];
    for (Call call : calls) {
      for (int index : call.keyIndexes) {
        require(
            keys.get(index).contractId() == call.proposal.contractId(),
            "a call changes a key of another contract");
        counts[index]++;
      }
    }
    for (int i = 0; i < counts.length; i++) {
      Result.Change change = keys.get(i).change();
      require(
          change instanceof Result.Add add
              ? counts[i] == add.deltas().size()
              : (change == null) == (counts[i] == 0),
          "the calls do not account for a key's change");
    }
    require(
        calls.stream().mapToLong(Call::paymentCount).sum() == paymentCount,
        "the calls do not account for the payments");
    Map<Integer, Long> eventCounts = new HashMap<>();
    calls.forEach(
        call -> eventCounts.merge(call.proposal.contractId(), (long) call.eventCount, Long::sum));
    for (Part part : parts) {
      require(
          eventCounts.getOrDefault(part.contractId, 0L) == part.eventCount,
          "the calls do not account for the events");
    }
  }

  private static Proposal.Operation readNestedCall(Decoder decoder, Proposal proposal) {
    int contractId = decoder.readByte();
    int functionId = decoder.readInt();
    int firstArgumentIndex = decoder.readInt();
    require(firstArgumentIndex <= 256 * 64, "first_argument_index is out of range");
    List<Optional<ByteString>> arguments = Proposal.readArguments(decoder, 64);
    return new Proposal.Operation(
        proposal.withCall(contractId, functionId, arguments), firstArgumentIndex);
  }

  private static Call readEffects(
      Decoder decoder, Proposal.Operation operation, int keyCount, boolean isNested) {
    List<Integer> keyIndexes = decoder.readList(Decoder::readInt);
    require(
        keyIndexes.stream().allMatch(index -> index < keyCount),
        "a call's key_index is out of range");
    int paymentCount = decoder.readInt();
    int eventCount = decoder.readInt();
    Map<Integer, Optional<Result.Write>> interimWrites = new HashMap<>();
    for (int remaining = decoder.readInt(); remaining > 0; remaining--) {
      int code = decoder.readInt();
      require(code / 2 < keyCount, "an interim value's key_index is out of range");
      interimWrites.put(
          code / 2,
          code % 2 == 0
              ? Optional.empty()
              : Optional.of(new Result.Write(decoder.readIds(), decoder.readBytes())));
    }
    return new Call(
        operation.proposal(),
        operation.firstArgumentIndex(),
        keyIndexes,
        interimWrites,
        paymentCount,
        eventCount,
        isNested ? ByteString.copyFrom(decoder.readBytes()) : null);
  }
}
