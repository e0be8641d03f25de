package org.wuhollow.cli.command;

import java.io.IOException;
import org.wuhollow.client.ClientIdentity;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "cancel",
    description =
        "Settles a reference as never applied. Exits with 1 if its operation has committed.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class CancelCommand extends SettlingCommand {
  @Option(
      names = "--reference",
      required = true,
      paramLabel = "TEXT",
      description = "The reference of an operation that is not settled.")
  private String reference;

  @Override
  public Integer call() throws IOException {
    var printer = new OutcomePrinter(output, checkReference(reference));
    ClientIdentity identity = clientOptions.loadIdentity(signer.identity);
    return printer.printCancellation(
        sendRequest(client -> client.cancel(identity, reference, signer.getTimeout())));
  }
}
