package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import org.wuhollow.cli.command.WuhollowCommand;

/** The exit code and output of one {@code wuhollow} command, run in the test's own process. */
public record CommandResult(int exitCode, String output, String error) {
  public static CommandResult runCommand(List<String> arguments) {
    StringWriter output = new StringWriter();
    StringWriter error = new StringWriter();
    int exitCode =
        WuhollowCommand.execute(
            new PrintWriter(output, true),
            new PrintWriter(error, true),
            arguments.toArray(String[]::new));
    return new CommandResult(exitCode, output.toString(), error.toString());
  }

  public CommandResult assertSuccess() {
    assertThat(exitCode).as("exit code of %s", this).isZero();
    return this;
  }

  /** Asserts a failure whose message has all {@code expectedParts} and no stack trace. */
  public CommandResult assertFailure(String... expectedParts) {
    return assertError(1, expectedParts);
  }

  /** Asserts an error in the request, which states no outcome. */
  public CommandResult assertInvalidRequest(String... expectedParts) {
    return assertError(2, expectedParts);
  }

  public CommandResult assertUnsettled(String... expectedParts) {
    return assertError(3, expectedParts);
  }

  private CommandResult assertError(int expectedExitCode, String... expectedParts) {
    assertThat(exitCode).as("exit code of %s", this).isEqualTo(expectedExitCode);
    assertThat(error).contains(expectedParts).doesNotContain("\tat ");
    return this;
  }

  public JsonNode parseJson() throws IOException {
    return new ObjectMapper().readTree(output);
  }
}
