package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.spi.Call;
import org.wuhollow.contract.spi.CallSequence;
import org.wuhollow.contract.spi.ContractCalls;
import org.wuhollow.contract.spi.FunctionTarget;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.OrganizationDirectory;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.contract.spi.SequenceRejection;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;

/** The block times at which the rejection of two operations with deadlines can be recorded. */
class AtomicDeadlineTest {
  private static final long TIMESTAMP_MS = 60_000;

  /** The first operation meets its deadline, and the second misses its own. */
  private static final List<Long> DEADLINES_MS = List.of(90_000L, 30_000L);

  @Test
  void rejectionHoldsFromTheMissedDeadlineOn() {
    SequenceRejection rejection = runOperations();

    assertThat(rejection).hasMessage("it ended at 1970-01-01T00:00:30Z");
    assertThat(rejection.getTimeBounds().notBeforeMs()).isEqualTo(30_000);
  }

  @Test
  void rejectionEndsAtTheDeadlineOfAnEarlierOperation() {
    assertThat(runOperations().getTimeBounds().notAfterMs()).isEqualTo(89_999);
  }

  private static SequenceRejection runOperations() {
    List<CallSequence.Operation> operations =
        IntStream.range(0, DEADLINES_MS.size())
            .mapToObj(
                index ->
                    new FunctionTarget(1, "grain", index, "check", List.of(), List.of(), false))
            .map(
                target ->
                    new CallSequence.Operation(new Call(target, List.of(), 0, true), List.of()))
            .toList();
    return catchThrowableOfType(
        SequenceRejection.class,
        () -> new CallSequence(new DeadlineEnvironment()).runOperations(operations, true));
  }

  /** Each function checks one deadline, on an empty state. */
  private static final class DeadlineEnvironment implements CallSequence.Environment, StateReader {
    @Override
    public SimulationResult runCall(Call call, StateReader state, ContractCalls calls) {
      long deadlineMs = DEADLINES_MS.get(call.target().functionId());
      ContractFunction function =
          Request.defineTransaction(
              "check", request -> request.requireBefore(deadlineMs, () -> "it ended at "));
      var member = new Organization(1, "seller", Set.of());
      return Simulation.runWithConditions(
          function,
          new Invocation(
              new Caller(member, "admin", Set.of()),
              List.of(),
              TIMESTAMP_MS,
              new byte[32],
              new OrganizationDirectory(List.of(member)),
              0,
              SecretVault.NONE,
              calls),
          state);
    }

    @Override
    public Optional<FunctionTarget> findTarget(String contractName, String functionName) {
      return Optional.empty();
    }

    @Override
    public StateReader getSnapshot(int contractId) {
      return this;
    }

    @Override
    public Optional<byte[]> findSealedArgument(int argumentIndex) {
      return Optional.empty();
    }

    @Override
    public @Nullable Row get(byte[] key) {
      return null;
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      return List.of();
    }
  }
}
