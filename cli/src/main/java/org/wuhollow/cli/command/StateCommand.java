package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.gateway.api.TransactionDocuments;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "state",
    description =
        "Prints a contract's decoded records at one height, and the cursor from which events continue.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class StateCommand implements Callable<Integer> {
  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private Output output;

  @Parameters(index = "0", paramLabel = "CONTRACT", description = "Such as grain.")
  private String contract;

  @Option(names = "--key-prefix", paramLabel = "TEXT", description = "Only such keys, as account/.")
  private String keyPrefix = "";

  @Option(
      names = "--height",
      paramLabel = "H",
      description = "After this block; 0 is the opening state (default: the current height).")
  private @Nullable Long height;

  private boolean hasPrintedRow;

  @Override
  public Integer call() throws IOException {
    if (height != null && height < 0) {
      throw new UsageException("--height must not be negative");
    }
    StateQuery current =
        StateQuery.of(contract).withKeyPrefix(keyPrefix).withRowLimit(StateQuery.MAX_ROW_LIMIT);
    StateQuery query = height == null ? current : current.withHeight(height);
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      StatePage page = reader.readState(query);
      // One document that is written row by row, so that a failure leaves it malformed.
      output.printLine(
          (output.isJson()
                  ? "{\"height\": %s, \"event_cursor\": \"%s\", \"rows\": ["
                  : "At height %s; events continue after %s")
              .formatted(page.height(), page.getEventCursor()));
      printRows(page);
      while (!page.isLast()) {
        page = reader.readState(query.withCursor(page.nextCursor()));
        printRows(page);
      }
    }
    if (output.isJson()) {
      output.printLine("]}");
    }
    return ExitCodes.SUCCESS;
  }

  private void printRows(StatePage page) {
    List<String> lines = new ArrayList<>();
    for (StatePage.Row row : page.rows()) {
      ObjectNode document = TransactionDocuments.describeRow(row);
      lines.add(
          output.isJson()
              ? (hasPrintedRow ? "," : " ") + document
              : row.key()
                  + " "
                  + (row.record() == null ? document.get("value_base64") : row.record()));
      hasPrintedRow = true;
    }
    output.printLines(lines);
  }
}
