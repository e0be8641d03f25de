package org.wuhollow.contract.spi;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.CallResult;
import org.wuhollow.contract.ContractRejection;

/**
 * Runs the operations of one transaction or query, and the functions that their contracts call, on
 * one read/write set. It runs outside an installed contract's process. An instance serves once.
 */
public final class CallSequence {
  public static final int MAX_DEPTH = 4;
  public static final int MAX_NESTED_CALL_COUNT = 1_024;

  /** The contracts and the snapshot of a peer or a harness. */
  public interface Environment {
    Optional<FunctionTarget> findTarget(String contractName, String functionName);

    StateReader getSnapshot(int contractId);

    /** Runs one function, with a vault of its own. Throws as {@link Simulation} does. */
    SimulationResult runCall(Call call, StateReader state, ContractCalls calls);

    /** Returns the encryption that a function gave this argument of the proposal. */
    Optional<byte[]> findSealedArgument(int argumentIndex);
  }

  /** A call that the caller signed, and those that its contract may make for the caller. */
  public record Operation(Call call, List<Call> permits) {}

  /**
   * A transaction function that has run.
   *
   * @param changes a key with deltas is listed once per delta
   * @param result only its events and its return value
   */
  public record Completion(
      Call call,
      int operationIndex,
      boolean isNested,
      List<KeyChange> changes,
      SimulationResult result) {}

  /** A key relative to its contract, and its row after a call; null if the call deleted it. */
  @SuppressWarnings("ArrayRecordComponent")
  public record KeyChange(byte[] key, StateReader.@Nullable Row row) {}

  /**
   * What all calls read and would change.
   *
   * @param results by contract ID, with equal time bounds
   * @param completions empty for one operation that called nothing and is not atomic; the only
   *     result then has its return value
   */
  public record Outcome(
      SortedMap<Integer, SimulationResult> results, List<Completion> completions) {}

  private final Environment environment;
  private final SortedMap<Integer, PendingState> states = new TreeMap<>();
  private final List<Completion> completions = new ArrayList<>();
  private final Deque<FunctionTarget> runningTargets = new ArrayDeque<>(2);
  private List<Call> unusedPermits = List.of();
  private BlockTimeBounds timeBounds = BlockTimeBounds.UNBOUNDED;

  /** The block times at which each call so far compares with its bounds as at the timestamp. */
  private BlockTimeBounds rejectionTimeBounds = BlockTimeBounds.UNBOUNDED;

  private int operationIndex;
  private int nestedCallCount;
  private boolean isQuery;

  /** The first failure of a nested call. The calling contract cannot recover from it. */
  private @Nullable RuntimeException nestedFailure;

  public CallSequence(Environment environment) {
    this.environment = environment;
  }

  /** Returns the operation that is running or has failed. */
  public int getOperationIndex() {
    return operationIndex;
  }

  /**
   * Runs {@code operations} in order. A query is the only one, and not atomic.
   *
   * @throws SequenceRejection if a function refuses
   */
  public Outcome runOperations(List<Operation> operations, boolean isAtomic) {
    for (operationIndex = 0; operationIndex < operations.size(); operationIndex++) {
      Call call = operations.get(operationIndex).call();
      int contractId = call.target().contractId();
      isQuery = call.target().isQuery();
      unusedPermits = new ArrayList<>(operations.get(operationIndex).permits());
      try {
        SimulationResult result =
            runCall(call, isAtomic ? getState(contractId) : environment.getSnapshot(contractId));
        if (states.isEmpty()) {
          return new Outcome(new TreeMap<>(Map.of(contractId, result)), List.of());
        }
        completeCall(call, result, false);
      } catch (ContractRejection e) {
        throw convertRejection(e, contractId);
      }
    }
    SortedMap<Integer, SimulationResult> results = new TreeMap<>();
    states.forEach((contractId, state) -> results.put(contractId, state.buildResult(timeBounds)));
    return new Outcome(results, completions);
  }

  private SimulationResult runCall(Call call, StateReader state) {
    runningTargets.push(call.target());
    SimulationResult result;
    try {
      result = environment.runCall(call, state, this::callFunction);
      restrictRejectionTime(result.observations().timeBounds());
    } catch (RuntimeException e) {
      if (e instanceof ConditionalRejection conditional) {
        restrictRejectionTime(conditional.getConditions().timeBounds());
      }
      throw nestedFailure == null ? e : nestedFailure;
    } finally {
      runningTargets.pop();
    }
    if (nestedFailure != null) {
      throw nestedFailure;
    }
    return result;
  }

  /** All bounds contain the timestamp, unless an installed contract's process has forged them. */
  private void restrictRejectionTime(BlockTimeBounds bounds) {
    if (rejectionTimeBounds.overlaps(bounds)) {
      rejectionTimeBounds = rejectionTimeBounds.intersect(bounds);
    }
  }

  private CallResult callFunction(String contract, String function, Map<String, String> arguments) {
    if (nestedFailure == null) {
      try {
        return runNestedCall(resolveCall(contract, function, arguments));
      } catch (RuntimeException e) {
        nestedFailure = e;
      }
    }
    throw new ContractRejection("a call of another contract has failed");
  }

  private Call resolveCall(String contract, String function, Map<String, String> arguments) {
    FunctionTarget calling = runningTargets.element();
    FunctionTarget target =
        environment
            .findTarget(contract, function)
            .orElseThrow(() -> rejectCall(calling, contract, function, "which it cannot call"));
    if (runningTargets.stream().anyMatch(running -> running.contractId() == target.contractId())) {
      throw rejectCall(calling, contract, function, "whose contract is already running");
    }
    if (calling.isQuery() && !target.isQuery()) {
      throw rejectCall(calling, contract, function, "but a query may only read");
    }
    if (runningTargets.size() == MAX_DEPTH || ++nestedCallCount > MAX_NESTED_CALL_COUNT) {
      throw rejectCall(
          calling,
          contract,
          function,
          "beyond a depth of " + MAX_DEPTH + " or " + MAX_NESTED_CALL_COUNT + " calls");
    }
    Call request = Call.createUnsigned(target, arguments);
    if (target.isQuery()) {
      return new Call(target, request.arguments(), 0, true);
    }
    for (int i = 0; i < unusedPermits.size(); i++) {
      Call permitted = unusedPermits.get(i).completeRequest(request);
      if (permitted != null) {
        unusedPermits.remove(i);
        return permitted;
      }
    }
    return request;
  }

  private CallResult runNestedCall(Call call) {
    FunctionTarget target = call.target();
    String callingName = runningTargets.element().contractName();
    SimulationResult result;
    try {
      result = runCall(call, selectState(target));
    } catch (ContractRejection e) {
      if (nestedFailure != null) {
        throw nestedFailure;
      }
      String message =
          Invocation.NO_PERMIT_MESSAGE.equals(e.getMessage())
              ? callingName + " needs a permit to act for the caller in " + call.describeRequest()
              : target.getQualifiedName() + ": " + e.getMessage();
      throw new ContractRejection(message);
    }
    Map<String, byte[]> secretArguments = new HashMap<>();
    if (!target.isQuery()) {
      completeCall(call, result, true);
      for (int index : target.secretIndexes()) {
        if (index < call.arguments().size() && call.arguments().get(index) != null) {
          environment
              .findSealedArgument(call.firstArgumentIndex() + index)
              .ifPresent(value -> secretArguments.put(target.parameterNames().get(index), value));
        }
      }
    }
    return new CallResult(result.returnValue(), secretArguments);
  }

  private StateReader selectState(FunctionTarget target) {
    if (isQuery) {
      return environment.getSnapshot(target.contractId());
    }
    PendingState state = getState(target.contractId());
    return target.isQuery() ? state.createRecordingView() : state;
  }

  private void completeCall(Call call, SimulationResult result, boolean isNested) {
    List<KeyChange> changes = getState(call.target().contractId()).mergeResult(result);
    if (!timeBounds.overlaps(result.timeBounds())) {
      throw new ContractRejection("no block time satisfies the deadlines of all calls");
    }
    timeBounds = timeBounds.intersect(result.timeBounds());
    // Every call can repeat the same reads, which the pending state holds once.
    var outputs =
        new SimulationResult(
            List.of(), List.of(), result.events(), List.of(), result.returnValue());
    completions.add(new Completion(call, operationIndex, isNested, changes, outputs));
  }

  private SequenceRejection convertRejection(ContractRejection rejection, int contractId) {
    SortedMap<Integer, SimulationResult> conditions = null;
    if (rejection instanceof ConditionalRejection conditional) {
      conditions = new TreeMap<>();
      if (states.isEmpty()) {
        conditions.put(contractId, conditional.getConditions());
      } else {
        var unused = getState(contractId).mergeResult(conditional.getConditions());
        for (var entry : states.entrySet()) {
          conditions.put(entry.getKey(), entry.getValue().buildConditions(rejectionTimeBounds));
        }
      }
    }
    return new SequenceRejection(rejection, conditions, rejectionTimeBounds);
  }

  private PendingState getState(int contractId) {
    return states.computeIfAbsent(contractId, id -> new PendingState(environment.getSnapshot(id)));
  }

  private static ContractRejection rejectCall(
      FunctionTarget calling, String contract, String function, String reason) {
    return new ContractRejection(
        calling.getQualifiedName() + " calls " + contract + "." + function + ", " + reason);
  }
}
