package org.wuhollow.cli.command;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The function call that {@code invoke} and {@code query} make. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class CallOptions {
  @Parameters(index = "0", paramLabel = "CONTRACT", description = "Such as grain or identity.")
  String contract;

  @Parameters(index = "1", paramLabel = "FUNCTION", description = "Function of the contract.")
  String function;

  @Parameters(index = "2..*", paramLabel = "name=value", description = "Its arguments.")
  private List<String> assignments = new ArrayList<>();

  @Option(
      names = "--min-height",
      paramLabel = "H",
      description = "Run on a state that includes this block.")
  long minHeight;

  Map<String, String> parseArguments() {
    return parseAssignments(assignments);
  }

  static Map<String, String> parseAssignments(List<String> assignments) {
    Map<String, String> arguments = new LinkedHashMap<>();
    for (String assignment : assignments) {
      String[] parts = assignment.split("=", 2);
      if (parts.length != 2) {
        throw new UsageException("argument '" + assignment + "' must have the form name=value");
      }
      if (arguments.put(parts[0], parts[1]) != null) {
        throw new UsageException("argument '" + parts[0] + "' is given twice");
      }
    }
    return arguments;
  }
}
