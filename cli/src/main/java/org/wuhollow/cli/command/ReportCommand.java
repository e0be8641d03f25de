package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "report",
    description = "Prints a page of a contract's report, now or at an earlier height or time.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ReportCommand implements Callable<Integer> {
  private static final int MAX_ROW_LIMIT = 1_000;

  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;
  @Mixin private ReportOptions reportOptions;
  @Mixin private Output output;

  @Parameters(index = "0", paramLabel = "CONTRACT", description = "Such as grain.")
  private String contract;

  @Parameters(
      index = "1",
      paramLabel = "REPORT",
      description =
          "Such as holdings, accounts or pending_actions. An unknown name lists the contract's reports.")
  private String report;

  @Parameters(index = "2..*", paramLabel = "name=value", description = "Its arguments.")
  private List<String> assignments = new ArrayList<>();

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Rows in the page, at most 1000 (default: ${DEFAULT-VALUE}).")
  private int rowLimit = ReportQuery.DEFAULT_ROW_LIMIT;

  @Option(names = "--cursor", paramLabel = "C", description = "The previous page's next_cursor.")
  private String cursor = "";

  @Override
  public Integer call() throws IOException {
    NetworkOptions.checkCount("--limit", rowLimit, 0, 1, MAX_ROW_LIMIT);
    var _ = UsageException.parseArgument("--cursor", cursor, Base64.getUrlDecoder()::decode);
    ReportQuery query =
        UsageException.callWithArguments(
            () ->
                reportOptions
                    .createQuery(contract, report, assignments)
                    .withRowLimit(rowLimit)
                    .withCursor(cursor));
    ReportPage page;
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      page =
          UsageException.readWithArguments(
              () -> reader.runReport(query, output::printPeriodicProgress));
    }
    var value = new ExactJson(page.json());
    ObjectNode document = Output.JSON.createObjectNode().put("height", page.height());
    document.putPOJO("value", value);
    String text =
        String.format(Locale.ROOT, "At height %d:%n%s", page.height(), value.toPrettyString());
    if (!page.isLast()) {
      document.put("next_cursor", page.nextCursor());
      text += "%nFor the next page, add --cursor %s".formatted(page.nextCursor());
    }
    output.printResult(document, text);
    return ExitCodes.SUCCESS;
  }
}
