package org.wuhollow.peer.contract;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.function.IntFunction;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.CallResult;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.spi.ContractCalls;
import org.wuhollow.contract.spi.Invocation;
import org.wuhollow.contract.spi.SecretVault;
import org.wuhollow.protocol.ContractDefinition;

/** Two installed contracts, with one process each, that call each other. */
class NestedCallsTest {
  public static final class RelayContract implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "relay",
          1,
          "AnyOf(1)",
          List.of(),
          List.of(ContractFunction.ofQuery("relay", RelayContract::relayText, "text")));
    }

    /** Passes on the text without its first character. */
    private static void relayText(ContractContext context) {
      String text = context.getArguments().getText("text");
      if (text.startsWith(">")) {
        CallResult result =
            context.callContract("other", "relay", Map.of("text", text.substring(1)));
        text = new String(result.returnValue(), UTF_8) + result.secretArguments().keySet();
      }
      context.setReturnValue(text.getBytes(UTF_8));
    }
  }

  private List<ContractDefinition> definitions;
  private InstalledContracts contracts;

  @BeforeEach
  void installContracts(@TempDir Path directory) throws IOException {
    ContractDefinition first = ContractJars.installContract(directory, 1, new RelayContract());
    definitions = List.of(first, first.toBuilder().setId(2).build());
    contracts =
        new InstalledContracts(
            ContractJars.createStore(directory), new BundledContracts(List.of()), 1);
  }

  @AfterEach
  void stopContracts() {
    contracts.close();
  }

  @Test
  void contractsThatCallEachOtherAtTheSameTimeDoNotDeadlock() {
    var runningCallers = new CountDownLatch(2);
    IntFunction<CompletableFuture<String>> starter =
        index ->
            CompletableFuture.supplyAsync(
                () ->
                    runTask(
                        _ ->
                            runRelay(
                                index,
                                ">text" + index,
                                (contract, function, arguments) -> {
                                  runningCallers.countDown();
                                  Uninterruptibles.awaitUninterruptibly(runningCallers);
                                  String text =
                                      runRelay(
                                          1 - index, arguments.get("text"), ContractCalls.NONE);
                                  return new CallResult(
                                      text.getBytes(UTF_8), Map.of(contract, new byte[1]));
                                })),
                task -> new Thread(task).start());

    assertThat(List.of(starter.apply(0), starter.apply(1)))
        .extracting(CompletableFuture::join)
        .containsExactly("text0[other]", "text1[other]");
  }

  @Test
  void rejectionOfTheCalledFunctionRejectsTheCaller() {
    ContractCalls calls =
        (_, _, _) -> {
          throw new ContractRejection("the call has failed");
        };

    assertThatThrownBy(() -> runTask(_ -> runRelay(0, ">text", calls)))
        .isInstanceOf(ContractRejection.class)
        .hasMessage("the call has failed");
  }

  private String runTask(IntFunction<String> task) {
    long deadlineNanos = System.nanoTime() + Duration.ofMinutes(5).toNanos();
    return contracts.scheduleTasks(1, task, deadlineNanos).apply(0);
  }

  private String runRelay(int contractIndex, String text, ContractCalls calls) {
    Invocation plain = ContractJars.createInvocation(text);
    var invocation =
        new Invocation(
            plain.caller(),
            plain.arguments(),
            0,
            plain.transactionId(),
            plain.organizations(),
            1,
            SecretVault.NONE,
            calls);
    return new String(
        contracts
            .runFunction(definitions.get(contractIndex), 0, invocation, new EchoStateReader())
            .returnValue(),
        UTF_8);
  }
}
