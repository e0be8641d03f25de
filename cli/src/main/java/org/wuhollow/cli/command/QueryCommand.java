package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "query", description = "Reads committed state, and reports the height of the read.")
final class QueryCommand implements Callable<Integer> {
  @Mixin private ClientOptions clientOptions = new ClientOptions();
  @Mixin private CallOptions call = new CallOptions();
  @Mixin private SignerOptions signer = new SignerOptions();
  @Mixin private Output output = new Output();

  @Override
  public Integer call() throws IOException {
    Query query =
        UsageException.callWithArguments(
            () ->
                Query.of(
                        clientOptions.loadIdentity(signer.identity),
                        call.contract,
                        call.function,
                        call.parseArguments())
                    .withMinHeight(call.minHeight)
                    .withTimeout(signer.getTimeout()));
    try (LedgerClient client = clientOptions.openClient()) {
      printQueryResult(output, client.evaluate(query).join());
    }
    return ExitCodes.SUCCESS;
  }

  static void printQueryResult(Output output, QueryResult result) throws IOException {
    var value = new ExactJson(result.getText());
    ObjectNode document = Output.JSON.createObjectNode().put("height", result.height());
    document.putPOJO("value", value);
    output.printResult(
        document,
        String.format(Locale.ROOT, "At height %d:%n%s", result.height(), value.toPrettyString()));
  }
}
