package org.wuhollow.core.transaction;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.ContractDefinition;

/**
 * Divides a result among its contracts and calls, from rules version 4. The result of one operation
 * that calls no other contract has none.
 *
 * @param parts one for each contract that ran, in ascending order of ID
 * @param calls in the order of their completion; empty in a record
 */
public record Composition(List<Part> parts, List<ExecutedCall> calls) {
  public static final Composition NONE = new Composition(List.of(), List.of());

  /** A contract, and how many of the next keys, ranges and events are its own. */
  public record Part(int contractId, int version, int keyCount, int rangeCount, int eventCount) {
    private static Part decode(ByteReader reader) {
      return new Part(
          reader.readByte(),
          reader.readInt(),
          reader.readInt(),
          reader.readInt(),
          reader.readInt());
    }

    private void encode(ByteWriter writer) {
      writer
          .writeByte(contractId)
          .writeUvarint(version)
          .writeUvarint(keyCount)
          .writeUvarint(rangeCount)
          .writeUvarint(eventCount);
    }
  }

  public boolean isEmpty() {
    return parts.isEmpty();
  }

  /** Returns whether every contract is in {@code configuration}, at the version that ran. */
  public boolean hasVersionsOf(NetworkConfiguration configuration) {
    for (int i = 0; i < parts.size(); i++) {
      ContractDefinition contract = configuration.findContract(parts.get(i).contractId);
      if (contract == null || contract.getVersion() != parts.get(i).version) {
        return false;
      }
    }
    return true;
  }

  /** Checks every contract's policy, and that no suspension bars the creator from a call. */
  public boolean satisfiesPolicies(
      NetworkConfiguration configuration, int creatorId, OrganizationSet endorsers) {
    return parts.stream()
            .map(part -> Objects.requireNonNull(configuration.findContract(part.contractId)))
            .allMatch(contract -> configuration.isSatisfied(contract.getPolicy(), endorsers))
        && calls.stream()
            .map(ExecutedCall::function)
            .allMatch(
                call -> configuration.mayTransact(creatorId, call.contractId(), call.functionId()));
  }

  /** Returns {@code proposalContractId} without a composition. */
  public int getRangeContractId(int rangeIndex, int proposalContractId) {
    int endIndex = 0;
    for (Part part : parts) {
      endIndex += part.rangeCount;
      if (rangeIndex < endIndex) {
        return part.contractId;
      }
    }
    return proposalContractId;
  }

  /** Returns the contract of each item that {@code counter} divides among the parts. */
  int[] listContractIds(ToIntFunction<Part> counter, int itemCount, int proposalContractId) {
    int[] contractIds = new int[itemCount];
    Arrays.fill(contractIds, proposalContractId);
    int startIndex = 0;
    for (Part part : parts) {
      int endIndex = startIndex + counter.applyAsInt(part);
      Arrays.fill(contractIds, startIndex, endIndex, part.contractId);
      startIndex = endIndex;
    }
    return contractIds;
  }

  /** {@code result} must already hold everything else. */
  static Composition decode(
      ByteReader reader, ProposalFields proposal, ResultView result, int eventCount) {
    List<FunctionCall> operations = proposal.listOperations();
    var composition =
        new Composition(
            reader.readList(Part::decode),
            reader.readList(input -> ExecutedCall.decode(input, operations, result.keyCount())));
    int previousId = StateKeys.IDENTITY_CONTRACT_ID;
    for (Part part : composition.parts) {
      if (part.contractId <= previousId) {
        throw new MalformedDataException("the contracts of a composition must ascend from 1");
      }
      previousId = part.contractId;
    }
    long paymentCount = composition.calls.stream().mapToLong(ExecutedCall::paymentCount).sum();
    if (composition.isEmpty()
        || composition.sumCounts(Part::keyCount) != result.keyCount()
        || composition.sumCounts(Part::rangeCount) != result.ranges().size()
        || composition.sumCounts(Part::eventCount) != eventCount
        || paymentCount != result.payments().size()
        || !composition.hasPartForEachCall()
        || !composition.hasCallForEachChange(result)
        || !composition.hasCallsOf(result.kind() == ResultKind.EXECUTION ? operations.size() : 0)) {
      throw new MalformedDataException(
          "the composition does not cover the keys, ranges, events, payments and operations");
    }
    return composition;
  }

  void encode(ByteWriter writer) {
    writer.writeList(parts, Part::encode).writeList(calls, ExecutedCall::encode);
  }

  /** Each operation follows its nested calls. */
  private boolean hasCallsOf(int operationCount) {
    int operationIndex = 0;
    for (ExecutedCall call : calls) {
      if (call.operationIndex() != operationIndex || operationIndex == operationCount) {
        return false;
      }
      operationIndex += call.isNested() ? 0 : 1;
    }
    return operationIndex == operationCount;
  }

  /** Otherwise a result could change a contract that none of its calls names. */
  private boolean hasCallForEachChange(ResultView result) {
    if (result.kind() != ResultKind.EXECUTION) {
      return true;
    }
    int[] contractIds =
        listContractIds(Part::keyCount, result.keyCount(), StateKeys.IDENTITY_CONTRACT_ID);
    int[] callCounts = new int[contractIds.length];
    for (ExecutedCall call : calls) {
      for (int keyIndex : call.keyIndexes()) {
        if (contractIds[keyIndex] != call.function().contractId()) {
          return false;
        }
        callCounts[keyIndex]++;
      }
    }
    for (int i = 0; i < callCounts.length; i++) {
      KeyView key = result.getKey(i);
      if (key.hasDeltas()
          ? callCounts[i] != key.getDeltas().size()
          : key.isChanged() != (callCounts[i] > 0)) {
        return false;
      }
    }
    return true;
  }

  /** Every call's contract has a part, whose events are those of its calls. */
  private boolean hasPartForEachCall() {
    int[] contractIds = parts.stream().mapToInt(Part::contractId).toArray();
    long[] eventCounts = new long[contractIds.length];
    for (ExecutedCall call : calls) {
      int partIndex = Arrays.binarySearch(contractIds, call.function().contractId());
      if (partIndex < 0) {
        return false;
      }
      eventCounts[partIndex] += call.eventCount();
    }
    for (int i = 0; i < eventCounts.length; i++) {
      if (eventCounts[i] != parts.get(i).eventCount) {
        return false;
      }
    }
    return true;
  }

  private long sumCounts(ToIntFunction<Part> counter) {
    return parts.stream().mapToLong(counter::applyAsInt).sum();
  }
}
