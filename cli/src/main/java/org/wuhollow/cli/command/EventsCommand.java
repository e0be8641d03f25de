package org.wuhollow.cli.command;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.LedgerReader;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "events",
    description =
        "Prints the valid transactions in ledger order, one per line, and follows new ones.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class EventsCommand implements Callable<Integer> {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  @Spec private CommandSpec specification;
  @Mixin private IdentityOption identityOption = new IdentityOption();
  @Mixin private ClientOptions clientOptions;

  @Option(names = "--json", description = "Print each event as one line of JSON.")
  private boolean isJson;

  @Option(
      names = "--after",
      paramLabel = "CURSOR",
      description = "An event's cursor, a height, 'start' or 'now' (default: ${DEFAULT-VALUE}).")
  private String startPosition = "now";

  @Option(
      names = "--cursor-file",
      paramLabel = "F",
      description = "Keeps the position. If F exists, it replaces --after.")
  private @Nullable Path cursorFile;

  @Option(names = "--to-height", paramLabel = "H", description = "Exit after this block.")
  private long endHeight = Long.MAX_VALUE;

  @Option(names = "--count", paramLabel = "N", description = "Exit after this many events.")
  private long maxEventCount = Long.MAX_VALUE;

  @Option(
      names = "--contract",
      split = ",",
      paramLabel = "NAME",
      description = "Only these contracts.")
  private Set<String> contracts = new HashSet<>();

  @Option(
      names = "--function",
      split = ",",
      paramLabel = "NAME",
      description = "Only these functions.")
  private Set<String> functions = new HashSet<>();

  @Option(
      names = "--caller",
      split = ",",
      paramLabel = "ORG",
      description = "Only calls by these organizations.")
  private Set<String> organizations = new HashSet<>();

  @Option(
      names = "--key-prefix",
      paramLabel = "TEXT",
      description = "Only changes of such a key. Repeatable.")
  private Set<String> keyPrefixes = new HashSet<>();

  @Option(
      names = "--event",
      split = ",",
      paramLabel = "NAME",
      description = "Only transactions that emit such an event.")
  private Set<String> eventNames = new HashSet<>();

  @Option(
      names = "--party",
      split = ",",
      paramLabel = "ORG",
      description = "Only calls by these organizations, and changes of records that name them.")
  private Set<String> parties = new HashSet<>();

  @Option(
      names = "--customer",
      split = ",",
      paramLabel = "[ORG/]NAME",
      description = "Only transactions that concern these customers, by default your own.")
  private Set<String> customers = new HashSet<>();

  @Option(names = "--checkpoints", description = "Also print a line at the end of each block.")
  private boolean printsCheckpoints;

  @Override
  public Integer call() throws IOException {
    if (maxEventCount < 0 || endHeight < 0) {
      throw new UsageException("--count and --to-height must not be negative");
    }
    var filter =
        new EventFilter(
            contracts, functions, organizations, keyPrefixes, eventNames, parties, customers);
    try (LedgerReader reader = clientOptions.openReader(identityOption);
        EventStream stream = reader.openEvents(resolveStart(reader), filter)) {
      printEvents(stream);
    }
    return ExitCodes.SUCCESS;
  }

  private void printEvents(EventStream stream) throws IOException {
    EventCursor cursor = stream.getCursor();
    CursorFile position = cursorFile == null ? null : new CursorFile(cursorFile, cursor);
    boolean hasReportedFailure = false;
    for (long eventCount = 0; eventCount < maxEventCount && !isPastEnd(cursor); ) {
      Optional<LedgerEvent> event = stream.pollEvent(POLL_TIMEOUT);
      boolean endsBlock = stream.getCursor().isEndOfBlock() && !stream.getCursor().equals(cursor);
      cursor = stream.getCursor();
      if (event.isPresent()) {
        eventCount++;
        deliverLine(formatEvent(event.get()), position, eventCount == maxEventCount || endsBlock);
      }
      if (endsBlock && printsCheckpoints) {
        deliverLine(formatCheckpoint(cursor), position, true);
      }
      if (position != null && cursor.isEndOfBlock()) {
        position.completeBlock(cursor);
      }
      Optional<String> failure = stream.findFailure();
      if (failure.isPresent() && !hasReportedFailure) {
        specification.commandLine().getErr().println("Reconnecting: " + failure.get());
      }
      hasReportedFailure = failure.isPresent();
    }
    if (position != null) {
      position.storeCursor(cursor);
    }
  }

  private String formatEvent(LedgerEvent event) {
    return isJson ? TransactionText.formatJsonEvent(event) : TransactionText.formatEvent(event);
  }

  private String formatCheckpoint(EventCursor cursor) {
    return isJson
        ? Output.JSON
            .createObjectNode()
            .put("cursor", cursor.toString())
            .put("end_of_block", cursor.height())
            .toString()
        : cursor + " end of block " + cursor.height();
  }

  private void deliverLine(String line, @Nullable CursorFile position, boolean canBeLast)
      throws IOException {
    if (position == null) {
      printLine(line);
    } else {
      position.deliverEvent(() -> printLine(line), canBeLast);
    }
  }

  private void printLine(String line) {
    PrintWriter output = specification.commandLine().getOut();
    output.println(line);
    // The stored cursor must not pass an event that nobody received.
    Output.checkWritten(output);
  }

  private boolean isPastEnd(EventCursor cursor) {
    return cursor.height() > endHeight || (cursor.height() == endHeight && cursor.isEndOfBlock());
  }

  private EventCursor resolveStart(LedgerReader reader) throws IOException {
    if (cursorFile != null && Files.exists(cursorFile)) {
      try {
        return EventCursor.parse(Files.readString(cursorFile).strip());
      } catch (IllegalArgumentException e) {
        throw new IOException(cursorFile + " does not hold a cursor of the form HEIGHT:INDEX", e);
      }
    }
    return startPosition.equals("now")
        ? EventCursor.atEndOfBlock(reader.fetchHeight())
        : UsageException.parseArgument("--after", startPosition, EventCursor::parseStart);
  }
}
