package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.TransactionStatus;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "status", description = "Shows the status of a transaction.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class StatusCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Parameters(paramLabel = "TRANSACTION_ID", description = "64 hexadecimal digits.")
  private String transactionId;

  @Option(
      names = "--expiry-height",
      paramLabel = "H",
      description = "The transaction's expiry height. Without it, an expired one is 'unknown'.")
  private long expiryHeight;

  @Override
  public Integer call() throws IOException {
    Hash id = Hash.fromHex(transactionId);
    TransactionStatus status;
    try (LedgerClient client = clientOptions.openClient()) {
      status = client.getStatus(id, expiryHeight).join();
    }
    String state = status.getState().name().toLowerCase(Locale.ROOT);
    ObjectNode document =
        Output.JSON.createObjectNode().put("transaction_id", id.toHex()).put("state", state);
    if (status.getState() != TransactionStatus.State.DECIDED) {
      output.printResult(document, state);
      return status.getState() == TransactionStatus.State.EXPIRED
          ? ExitCodes.SUCCESS
          : ExitCodes.UNRESOLVED;
    }
    output.printResult(
        document
            .put("flag", status.getFlag().name())
            .put("height", status.getHeight())
            .put("index", status.getIndex()),
        "%s at height %d, index %d"
            .formatted(status.getFlag(), status.getHeight(), status.getIndex()));
    return ExitCodes.SUCCESS;
  }
}
