package org.wuhollow.cli.command;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.Operation;
import picocli.CommandLine.Option;

/** Submits one operation under a reference, and prints its outcome. */
abstract class SubmittingCommand extends SettlingCommand {
  @Option(
      names = "--reference",
      paramLabel = "TEXT",
      description =
          "Idempotency key: every call with it gets the same outcome (default: a random UUID).")
  private @Nullable String reference;

  abstract Operation createOperation(ClientIdentity identity) throws IOException;

  @Override
  public final Integer call() throws IOException {
    Operation operation =
        addReference(
            createOperation(clientOptions.loadIdentity(signer.identity))
                .withTimeout(signer.getTimeout()));
    return new OutcomePrinter(output, operation)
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
