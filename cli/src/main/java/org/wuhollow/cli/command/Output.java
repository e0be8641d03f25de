package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --json} option, and the two output streams of a command. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
public final class Output {
  static final ObjectMapper JSON =
      new ObjectMapper().setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE);

  private static final long PROGRESS_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private long lastProgressNanos = System.nanoTime();

  @Spec(Spec.Target.MIXEE)
  private CommandSpec specification;

  @Option(names = "--json", description = "Print the result as one JSON document.")
  private boolean isJson;

  boolean isJson() {
    return isJson;
  }

  /** Prints {@code document} with {@code --json}, and otherwise {@code text} unless it is empty. */
  public void printResult(Object document, String text) throws IOException {
    PrintWriter output = specification.commandLine().getOut();
    if (isJson) {
      // A contract's raw JSON can have a carriage return between tokens, where no escape is valid.
      output.println(
          ControlCharacters.escapeLines(
              JSON.writerWithDefaultPrettyPrinter()
                  .writeValueAsString(document)
                  .replace('\r', ' ')));
    } else if (!text.isEmpty()) {
      output.println(ControlCharacters.escapeLines(text));
    }
  }

  /** Prints one row of a result that is too large to hold. */
  void printLine(String line) {
    printLines(List.of(line));
  }

  void printLines(List<String> lines) {
    PrintWriter output = specification.commandLine().getOut();
    lines.forEach(
        line -> output.append(ControlCharacters.escapeLine(line)).append(System.lineSeparator()));
    checkWritten(output);
  }

  void checkWritten() {
    checkWritten(specification.commandLine().getOut());
  }

  static void checkWritten(PrintWriter output) {
    if (output.checkError()) {
      throw new UncheckedIOException(new OutputException());
    }
  }

  public void printProgress(String text) {
    specification.commandLine().getErr().println(ControlCharacters.escapeLines(text));
  }

  /** Prints {@code text} unless the last such line is recent. */
  void printPeriodicProgress(String text) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL_NANOS) {
      lastProgressNanos = System.nanoTime();
      printProgress(text);
    }
  }

  /** Aligns {@code rows}, of which the first is the header, in columns. */
  static String formatTable(List<List<String>> rows) {
    String format =
        IntStream.range(0, rows.getFirst().size())
            .map(column -> rows.stream().mapToInt(row -> row.get(column).length()).max().orElse(0))
            .mapToObj(width -> "%-" + Math.max(1, width) + "s")
            .collect(Collectors.joining("  "));
    return rows.stream()
        .map(row -> format.formatted(row.toArray()).stripTrailing())
        .collect(Collectors.joining(System.lineSeparator()));
  }
}
