package org.wuhollow.peer.contract;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.SnapshotKeys;

class InterruptedExchangeTest {
  public static final class FaultyContract implements Contract {
    private @Nullable ContractContext retainedContext;

    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "faulty",
          1,
          "AnyOf(1)",
          List.of(),
          List.of(ContractFunction.ofQuery("run", this::runMode, "mode")));
    }

    private void runMode(ContractContext context) {
      switch (context.getArguments().getText("mode")) {
        case "overflow_in_read" -> readRecursively(context, 0, 1);
        case "overflow_outside_read" -> readRecursively(context, 0, 0);
        case "catch_overflow" -> catchOverflowInRead(context);
        case "retain_context" -> retainedContext = context;
        case "use_retained_context" -> Objects.requireNonNull(retainedContext).get("row/1");
        case "read_concurrently" -> readConcurrently(context);
        default -> throw new IllegalArgumentException("unknown mode");
      }
    }

    private static void readRecursively(ContractContext context, int index, int step) {
      if (context.get("row/" + index).isPresent()) {
        readRecursively(context, index + step, step);
      }
    }

    private static void catchOverflowInRead(ContractContext context) {
      SnapshotKeys keys = context.getSnapshotKeys();
      // Loads the classes of a read, which needs more stack than the read itself.
      keys.containsKey("row/0");
      try {
        readAtStackLimit(keys);
      } catch (IllegalStateException readAfterOverflow) {
        context.setReturnValue(new byte[1]);
      }
    }

    /**
     * Retries a read with one more frame of free stack each time, so that the overflow advances
     * into the exchange. A recursion that reads in every frame can overflow before the exchange,
     * depending on which methods the JIT has compiled.
     */
    @SuppressWarnings("InfiniteRecursion")
    private static void readAtStackLimit(SnapshotKeys keys) {
      try {
        readAtStackLimit(keys);
      } catch (StackOverflowError e) {
        keys.containsKey("row/0");
      }
    }

    private static void readConcurrently(ContractContext context) {
      Runnable reads =
          () -> {
            for (int index = 0; index < 200; index++) {
              String key = Thread.currentThread().getName() + index;
              if (!context.getSnapshotKeys().findFirstKey(key, "").orElseThrow().equals(key)) {
                throw new IllegalStateException("received the row of another thread");
              }
            }
          };
      var other = CompletableFuture.runAsync(reads, task -> new Thread(task).start());
      reads.run();
      other.join();
    }
  }

  private ContractProcess process;

  @BeforeEach
  void startProcess(@TempDir Path directory) throws IOException {
    process =
        new ContractProcess(
            ContractJars.writeJar(directory, FaultyContract.class), ProcessPurpose.FUNCTIONS);
    process.awaitDescriptor();
  }

  @AfterEach
  void stopProcess() {
    process.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"overflow_in_read", "overflow_outside_read", "catch_overflow"})
  void stackOverflowFailsTheCallAndEndsTheProcess(String mode) {
    assertThatThrownBy(() -> runMode(mode)).isInstanceOf(ContractFailedException.class);
    assertThat(process.isUsable()).isFalse();
  }

  @Test
  void ordinaryExceptionKeepsTheProcess() {
    assertThatThrownBy(() -> runMode("throw")).hasMessageContaining("unknown mode");
    assertThat(process.isUsable()).isTrue();
  }

  @Test
  void contextOfAnEarlierCallCannotRead() {
    runMode("retain_context");
    assertThatThrownBy(() -> runMode("use_retained_context")).hasMessageContaining("has ended");
  }

  @Test
  void concurrentReadsReceiveTheirOwnRows() {
    runMode("read_concurrently");
    assertThat(process.isUsable()).isTrue();
  }

  private void runMode(String mode) {
    process.runFunction(0, ContractJars.createInvocation(mode), new EchoStateReader());
  }
}
