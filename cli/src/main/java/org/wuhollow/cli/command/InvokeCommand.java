package org.wuhollow.cli.command;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.Operation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "invoke", description = "Submits one operation and waits for its outcome.")
final class InvokeCommand extends SettlingCommand {
  @Mixin private CallOptions call = new CallOptions();

  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description =
          "Idempotency key: every call with it gets the same outcome (default: a random UUID).")
  private @Nullable String reference;

  @Override
  public Integer call() throws IOException {
    Operation operation =
        addReference(
            Operation.of(
                    clientOptions.loadIdentity(signer.identity),
                    call.contract,
                    call.function,
                    call.parseArguments())
                .withMinHeight(call.minHeight)
                .withTimeout(signer.getTimeout()));
    return new OutcomePrinter(output, operation.reference())
        .printOutcome(sendRequest(client -> client.submit(operation)));
  }

  private Operation addReference(Operation operation) {
    if (reference != null) {
      return operation.withReference(checkReference(reference));
    }
    Operation referenced = operation.withGeneratedReference();
    // Printed first, so that the caller can repeat a command that is killed.
    output.printProgress("Reference: " + referenced.reference());
    return referenced;
  }
}
