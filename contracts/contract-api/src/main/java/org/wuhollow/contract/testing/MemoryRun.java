package org.wuhollow.contract.testing;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.ContractCalls;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SecretCipher;
import org.wuhollow.contract.spi.SecretEvaluator;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.SequenceRejection;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** Runs the calls of one transaction or query of a harness, as all endorsers at once. */
final class MemoryRun implements CallSequence.Environment {
  private static final int MAX_RANGE_ROWS = 10_000;

  /** A transaction function that has run. */
  record CompletedCall(Call call, SimulationResult result, SecretEvaluator evaluator) {}

  private final MemoryNetwork network;
  private final Caller caller;
  private final boolean isQuery;
  private final byte[] transactionId;
  private final Map<Integer, SecretEvaluator> lastEvaluatorsByContractId = new HashMap<>();
  private final Map<Integer, byte[]> sealedArgumentsByIndex = new HashMap<>();
  private final List<CompletedCall> completedCalls = new ArrayList<>();

  MemoryRun(MemoryNetwork network, Caller caller, boolean isQuery) {
    this.network = network;
    this.caller = caller;
    this.isQuery = isQuery;
    transactionId = network.createTransactionId();
  }

  CallSequence.Outcome runCalls(List<HarnessCall> calls) {
    List<CallSequence.Operation> operations = new ArrayList<>();
    int firstArgumentIndex = 0;
    for (HarnessCall named : calls) {
      FunctionTarget target =
          findTarget(named.contract(), named.function())
              .filter(candidate -> candidate.isQuery() == isQuery)
              .orElseThrow(
                  () ->
                      new IllegalArgumentException(
                          "contract %s has no %s named %s"
                              .formatted(
                                  named.contract(),
                                  isQuery ? "query" : "transaction",
                                  named.function())));
      List<String> arguments =
          MemoryContract.orderArguments(target.parameterNames(), named.arguments());
      var call = new Call(target, arguments, firstArgumentIndex, true);
      firstArgumentIndex += arguments.size();
      if (named.isPermit()) {
        operations.getLast().permits().add(call);
      } else {
        operations.add(new CallSequence.Operation(call, new ArrayList<>()));
      }
    }
    try {
      return new CallSequence(this).runOperations(operations, calls.size() > 1);
    } catch (SequenceRejection e) {
      throw e.getOriginal();
    }
  }

  List<CompletedCall> listCompletedCalls() {
    return completedCalls;
  }

  @Override
  public Optional<FunctionTarget> findTarget(String contractName, String functionName) {
    return network.findTarget(contractName, functionName);
  }

  @Override
  public StateReader getSnapshot(int contractId) {
    return network.contracts.get(contractId).state;
  }

  @Override
  public SimulationResult runCall(Call call, StateReader state, ContractCalls calls) {
    MemoryContract contract = network.contracts.get(call.target().contractId());
    SecretVault vault = createVault(contract, call);
    var invocation =
        new Invocation(
            call.isSigned() ? caller : Invocation.createHiddenCaller(caller),
            call.arguments(),
            network.time.toEpochMilli(),
            transactionId,
            network.createDirectory(),
            MAX_RANGE_ROWS,
            vault,
            calls);
    ContractFunction function = contract.descriptor.functions().get(call.target().functionId());
    SimulationResult result =
        vault.runSimulation(() -> Simulation.run(function, invocation, state));
    if (vault instanceof SecretEvaluator evaluator) {
      completedCalls.add(new CompletedCall(call, result, evaluator));
    }
    return result;
  }

  @Override
  public Optional<byte[]> findSealedArgument(int argumentIndex) {
    return Optional.ofNullable(sealedArgumentsByIndex.get(argumentIndex));
  }

  private SecretVault createVault(MemoryContract contract, Call call) {
    int callerId = caller.organization().id();
    if (call.target().isQuery()) {
      return isQuery
          ? SecretVault.forReading(contract.secrets.createReader(callerId))
          : SecretVault.NONE;
    }
    SecretCipher cipher =
        contract.secrets.createCipher(
            callerId,
            call.arguments(),
            (index, value) -> sealedArgumentsByIndex.put(call.firstArgumentIndex() + index, value));
    return lastEvaluatorsByContractId.compute(
        contract.id,
        (id, previous) ->
            new SecretEvaluator(
                callerId,
                caller.findCustomer().isPresent(),
                call.target().parameterNames(),
                cipher,
                previous));
  }
}
