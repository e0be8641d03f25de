package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SimulationResult;
import org.wuhollow.contract.spi.StateReader;
import org.wuhollow.protocol.ContractDefinition;

class BatchedCallsTest {
  private static final int READ_COUNT = 3;

  /** Returns the values of its reads, and acts on its mode after the first. */
  public static final class ReadingContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "reading",
          1,
          "AnyOf(1)",
          List.of(),
          List.of(ContractFunction.ofQuery("read", ReadingContract::readRows, "mode", "count")));
    }

    private static void readRows(ContractContext context) {
      var values = new StringBuilder();
      String mode = context.getArguments().getText("mode");
      for (int index = 0; index < context.getArguments().getLong("count", 0, 100); index++) {
        String key = "row/" + index;
        Runnable read = () -> values.append(new String(context.get(key).get().value(), UTF_8));
        if (mode.equals("thread")) {
          CompletableFuture.runAsync(read, task -> new Thread(task).start()).join();
        } else {
          read.run();
        }
        applyMode(mode, context);
      }
      context.setReturnValue(
          mode.equals("large") ? new byte[3 << 20] : values.toString().getBytes(UTF_8));
    }

    @SuppressWarnings({"InfiniteRecursion", "ModifiedButNotUsed", "SystemExitOutsideMain"})
    private static void applyMode(String mode, ContractContext context) {
      List<long[]> arrays = new ArrayList<>();
      switch (mode) {
        case "reject" -> throw new ContractRejection("mode is reject");
        case "throw" -> throw new IllegalStateException("mode is throw");
        case "interrupt" -> Thread.currentThread().interrupt();
        case "exit" -> System.exit(42);
        case "recurse" -> applyMode(mode, context);
        case "loop", "allocate" -> {
          while (true) {
            if (mode.equals("allocate")) {
              arrays.add(new long[1 << 20]);
            }
          }
        }
        default -> {}
      }
    }
  }

  private record Call(String mode, int readCount) {}

  /** Gives each task values of its own, and records the order of the reads. */
  private final class TaskStateReader implements StateReader {
    private final int taskIndex;
    private final boolean fails;

    TaskStateReader(int taskIndex, boolean fails) {
      this.taskIndex = taskIndex;
      this.fails = fails;
    }

    @Override
    public Row get(byte[] key) {
      if (fails) {
        throw new UncheckedIOException(new IOException("the disk failed"));
      }
      readingTaskIndexes.add(taskIndex);
      return new Row(key, 1, List.of(), (taskIndex + ";").getBytes(UTF_8));
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
      return List.of();
    }
  }

  private final List<Integer> readingTaskIndexes = new ArrayList<>();
  private ContractDefinition definition;
  private InstalledContracts contracts;

  /** Runs calls until three of them share a batch. */
  @BeforeEach
  void startContract(@TempDir Path directory) throws IOException {
    definition = ContractJars.installContract(directory, 1, new ReadingContract());
    contracts =
        new InstalledContracts(
            ContractJars.createStore(directory), BatchedCallsTest::runBundledFunction, 1);
    for (int attempt = 0; attempt < 1_000 && !isInterleaved(); attempt++) {
      readingTaskIndexes.clear();
      List<Call> calls = Collections.nCopies(8, new Call("read", 2));
      IntFunction<String> results = scheduleCalls(calls);
      IntStream.range(0, calls.size()).forEach(index -> assertAnswered(calls, results, index));
    }
    assertThat(isInterleaved()).isTrue();
  }

  @AfterEach
  void stopContract() {
    contracts.close();
  }

  @Test
  void eachCallOfABatchGetsItsOwnRowsAndOutcome() {
    var random = new Random(1);
    List<String> modes = List.of("read", "read", "thread", "interrupt", "reject", "throw", "fail");
    List<Call> calls =
        IntStream.range(0, 500)
            .mapToObj(_ -> new Call(modes.get(random.nextInt(modes.size())), random.nextInt(6)))
            .toList();

    IntFunction<String> results = scheduleCalls(calls);

    for (int index = 0; index < calls.size(); index++) {
      int taskIndex = index;
      Call call = calls.get(index);
      switch (call.readCount() == 0 ? "read" : call.mode()) {
        case "reject" ->
            assertThatThrownBy(() -> results.apply(taskIndex))
                .isInstanceOf(ContractRejection.class);
        case "throw" ->
            assertThatThrownBy(() -> results.apply(taskIndex))
                .isInstanceOf(ContractFailedException.class)
                .hasMessageContaining("mode is throw");
        case "fail" ->
            assertThatThrownBy(() -> results.apply(taskIndex))
                .isInstanceOf(UncheckedIOException.class);
        default -> assertAnswered(calls, results, index);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "exit, exited with code 42",
    "recurse, StackOverflowError",
    "allocate, exhausted its heap",
    "loop, exceeded the"
  })
  void callThatEndsItsProcessFailsAlone(String mode, String expectedMessage) {
    var read = new Call("read", READ_COUNT);
    List<Call> calls = List.of(read, new Call(mode, READ_COUNT), read, new Call("read", 0), read);

    IntFunction<String> results = scheduleCalls(calls);

    assertAnswered(calls, results, 0);
    assertThatThrownBy(() -> results.apply(1))
        .isInstanceOf(ContractFailedException.class)
        .hasMessageContaining(expectedMessage);
    IntStream.range(2, calls.size()).forEach(index -> assertAnswered(calls, results, index));
  }

  @Test
  void callsThatExceedALimitOnlyTogetherSucceed() {
    IntFunction<String> results = scheduleCalls(Collections.nCopies(3, new Call("large", 1)));

    IntStream.range(0, 3)
        .forEach(index -> assertThat(results.apply(index).length()).isEqualTo(3 << 20));
  }

  /** The heap has the rows of every task that has started since the stack was last empty. */
  @ParameterizedTest
  @CsvSource({"10, 0", "0, 10", "3, 7", "20, 0", "0, 20"})
  void tasksOnOneStackShareABudget(int earlierMebibytes, int laterMebibytes) {
    var heldMebibytes = new AtomicInteger();
    var maxHeldMebibytes = new AtomicInteger();
    var runningCount = new AtomicInteger();
    byte[] value = new byte[1 << 20];
    var state =
        new StateReader() {
          @Override
          public Row get(byte[] key) {
            maxHeldMebibytes.accumulateAndGet(heldMebibytes.incrementAndGet(), Math::max);
            return new Row(key, 1, List.of(), value);
          }

          @Override
          public List<Row> scan(byte[] startKey, byte[] endKey, int rowLimit) {
            return List.of();
          }
        };
    IntConsumer bundledCall =
        readCount ->
            contracts.runFunction(
                ContractDefinition.getDefaultInstance(),
                readCount,
                ContractJars.createInvocation(),
                state);
    IntFunction<String> results =
        contracts.scheduleTasks(
            40,
            index -> {
              runningCount.incrementAndGet();
              try {
                bundledCall.accept(earlierMebibytes);
                String answer = runCall(new Call("read", 1), index);
                bundledCall.accept(laterMebibytes);
                return answer;
              } finally {
                if (runningCount.decrementAndGet() == 0) {
                  heldMebibytes.set(0);
                }
              }
            },
            System.nanoTime() + Duration.ofMinutes(5).toNanos());

    IntStream.range(0, 40)
        .forEach(index -> assertThat(results.apply(index)).isEqualTo(index + ";"));

    assertThat(maxHeldMebibytes).hasValueLessThanOrEqualTo(20);
  }

  /** Reads as many rows as {@code functionId} says. */
  private static SimulationResult runBundledFunction(
      ContractDefinition definition, int functionId, Invocation invocation, StateReader state) {
    IntStream.range(0, functionId).forEach(index -> state.get(new byte[] {(byte) index}));
    return new SimulationResult(List.of(), List.of(), List.of(), List.of(), new byte[0]);
  }

  @Test
  void noCallStartsAfterTheDeadline() {
    IntFunction<String> results =
        contracts.scheduleTasks(
            1, index -> runCall(new Call("read", 1), index), System.nanoTime() - 1);

    assertThatThrownBy(() -> results.apply(0)).isInstanceOf(ContractUnavailableException.class);
  }

  private boolean isInterleaved() {
    return readingTaskIndexes.size() >= 3
        && readingTaskIndexes.subList(0, 3).equals(List.of(0, 1, 2));
  }

  private IntFunction<String> scheduleCalls(List<Call> calls) {
    return contracts.scheduleTasks(
        calls.size(),
        index -> runCall(calls.get(index), index),
        System.nanoTime() + Duration.ofMinutes(5).toNanos());
  }

  private String runCall(Call call, int taskIndex) {
    byte[] value =
        contracts
            .runFunction(
                definition,
                0,
                ContractJars.createInvocation(call.mode(), Integer.toString(call.readCount())),
                new TaskStateReader(taskIndex, call.mode().equals("fail")))
            .returnValue();
    return new String(value, UTF_8);
  }

  private static void assertAnswered(List<Call> calls, IntFunction<String> results, int index) {
    assertThat(results.apply(index)).isEqualTo((index + ";").repeat(calls.get(index).readCount()));
  }
}
