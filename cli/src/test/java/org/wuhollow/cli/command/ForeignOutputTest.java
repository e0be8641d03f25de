package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.OperationContent;
import org.wuhollow.client.reader.RevealedSecrets;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.api.TransactionDocuments;
import picocli.CommandLine;

/** What the commands print of bytes that a contract or another member chose. */
final class ForeignOutputTest {
  @CommandLine.Command
  private static final class TestCommand {
    @CommandLine.Mixin private Output output = new Output();
  }

  private final StringWriter printed = new StringWriter();

  @ParameterizedTest
  @ValueSource(strings = {"[\n{\"height\":2}\n]", "[\r1\r\n]", "\"a\u2028{}\u2029b\u0085c\""})
  void jsonEventIsOneLineWithTheSameValues(String result) throws IOException {
    String line = TransactionText.formatJsonEvent(createEvent(result));
    assertThat(line).doesNotContainPattern("\\R");
    assertThat(Output.JSON.readTree(line).findValues("result"))
        .containsExactly(Output.JSON.readTree(result), Output.JSON.readTree(result));
    assertThat(Output.JSON.readTree(line).at("/arguments/memo").asText()).isEqualTo(result);
  }

  @Test
  void documentWithCarriageReturnBetweenTokensStaysJson() throws IOException {
    createOutput()
        .printResult(TransactionDocuments.describeContent(createEvent("[\r\n1]").content()), "");
    assertThat(Output.JSON.readTree(printed.toString()).get("result")).hasToString("[1]");
    assertThat(Output.JSON.readTree(printed.toString()).at("/arguments/memo").asText())
        .isEqualTo("[\r\n1]");
  }

  @Test
  void rejectionIsOneLine() throws IOException {
    var command = new TestCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(printed))
        .setErr(new PrintWriter(printed))
        .parseArgs();
    var printer = new OutcomePrinter(command.output, "");
    var rejection = new Outcome.Rejected("2\nCommitted", 3, false, 1);
    printer.printOutcome(rejection);
    printer.printCancellation(rejection);
    assertThat(printed.toString().lines())
        .containsExactly("error: rejected: 2\\u000aCommitted", "Never applied: 2\\u000aCommitted");
  }

  @Test
  void textEventHasNoControlCharacter() {
    assertThat(TransactionText.formatEvent(createEvent("a\n\u001b[2K\u009b\u2028\u202e")))
        .matches("[ -~]+");
  }

  @Test
  void messageCannotControlTheTerminal() {
    createOutput().printProgress("rejected: \r\u001b[2KCommitted");
    assertThat(printed.toString()).isEqualTo("rejected: \\u000d\\u001b[2KCommitted\n");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "90071992547409.93",
        "[1.50,1e400,-0,0.00000001]",
        "{\"a\":1,\"a\":{}}",
        "\"\\ud800\""
      })
  void queryResultKeepsEveryToken(String result) throws IOException {
    QueryCommand.printQueryResult(
        createOutput(), new QueryResult(ByteString.copyFromUtf8(result), 3));
    assertThat(printed.toString())
        .isEqualToIgnoringWhitespace("{\"height\":3,\"value\":" + result + "}");
  }

  @ParameterizedTest
  @ValueSource(strings = {"12 500", "{} {}", "[1"})
  void queryResultThatIsNotJsonIsAnError(String result) {
    assertThatThrownBy(
            () ->
                QueryCommand.printQueryResult(
                    createOutput(), new QueryResult(ByteString.copyFromUtf8(result), 3)))
        .hasMessageContaining("is not JSON");
    assertThat(printed.toString()).isEmpty();
  }

  private Output createOutput() {
    var command = new TestCommand();
    new CommandLine(command)
        .setOut(new PrintWriter(printed))
        .setErr(new PrintWriter(printed))
        .parseArgs("--json");
    return command.output;
  }

  private static LedgerEvent createEvent(String text) {
    ByteString bytes = ByteString.copyFromUtf8(text);
    return new LedgerEvent(
        new EventCursor(2, 0),
        0,
        new TransactionContent(
            Hash.fromHex("0".repeat(64)),
            "trader1",
            text,
            "identity",
            "enroll",
            Map.of("memo", text),
            List.of(),
            "",
            List.of(),
            List.of(new TransactionContent.ContractEvent("identity", "name", bytes)),
            bytes,
            RevealedSecrets.NONE,
            List.of(
                new OperationContent(
                    "identity", "enroll", Map.of("memo", text), List.of(), 0, false, bytes))));
  }
}
