package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.Operation;
import org.wuhollow.gateway.api.OperationList;
import org.wuhollow.gateway.http.Problem;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
    name = "invoke-all",
    description = "Submits several operations as one transaction: all apply, or none.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class InvokeAllCommand extends SubmittingCommand {
  @Parameters(
      paramLabel = "FILE",
      description =
          "JSON: {\"operations\": [{\"contract\", \"function\", \"arguments\", \"permits\"}]}.")
  private Path file;

  @Override
  Operation createOperation(ClientIdentity identity) throws IOException {
    try {
      return OperationList.parseOperations(Files.readAllBytes(file), identity);
    } catch (Problem e) {
      throw new UsageException(file + ": " + e.getMessage());
    }
  }
}
