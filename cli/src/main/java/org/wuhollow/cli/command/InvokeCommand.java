package org.wuhollow.cli.command;

import java.io.IOException;
import java.util.concurrent.Callable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "invoke", description = "Submits one transaction and waits for its final status.")
final class InvokeCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private CallOptions call = new CallOptions();
  @Mixin private Output output = new Output();

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description = "Idempotency key: the organization commits at most one transaction with it.")
  private String reference = "";

  @Override
  public Integer call() throws IOException {
    Operation operation =
        Operation.of(
                clientOptions.loadIdentity(call.identity),
                call.contract,
                call.function,
                call.parseArguments())
            .withReference(reference)
            .withMinHeight(call.minHeight)
            .withTimeout(call.getTimeout());
    try (LedgerClient client = clientOptions.openClient()) {
      return OutcomePrinter.printOutcome(output, client.submit(operation).join());
    }
  }
}
