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
import org.wuhollow.gateway.api.TransactionDocuments;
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
      description = "An event's cursor, 'start' or 'now' (default: ${DEFAULT-VALUE}).")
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

  @Override
  public Integer call() throws IOException {
    if (maxEventCount < 0 || endHeight < 0) {
      throw new UsageException("--count and --to-height must not be negative");
    }
    var filter = new EventFilter(contracts, functions, organizations, keyPrefixes, eventNames);
    try (LedgerReader reader = clientOptions.openReader(identityOption)) {
      TransactionDocuments documents =
          TransactionDocuments.createDecoding(reader::getConfiguration);
      try (EventStream stream =
          documents.configureReader(reader).openEvents(resolveStart(reader), filter)) {
        printEvents(stream, documents);
      }
    }
    return ExitCodes.SUCCESS;
  }

  private void printEvents(EventStream stream, TransactionDocuments documents) throws IOException {
    EventCursor cursor = stream.getCursor();
    CursorFile position = cursorFile == null ? null : new CursorFile(cursorFile, cursor);
    boolean hasReportedFailure = false;
    for (long eventCount = 0; eventCount < maxEventCount && !isPastEnd(cursor); ) {
      Optional<LedgerEvent> event = stream.pollEvent(POLL_TIMEOUT);
      if (event.isPresent()) {
        if (position == null) {
          printEvent(event.get(), documents);
        } else {
          position.deliverEvent(
              () -> printEvent(event.get(), documents),
              eventCount + 1 == maxEventCount || isAtEndOfBlock(stream.getCursor()));
        }
        eventCount++;
      }
      cursor = stream.getCursor();
      if (position != null && isAtEndOfBlock(cursor)) {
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

  private void printEvent(LedgerEvent event, TransactionDocuments documents) {
    PrintWriter output = specification.commandLine().getOut();
    output.println(
        isJson
            ? TransactionText.formatJsonEvent(event, documents)
            : TransactionText.formatEvent(event));
    // The stored cursor must not pass an event that nobody received.
    Output.checkWritten(output);
  }

  private boolean isPastEnd(EventCursor cursor) {
    return cursor.height() > endHeight || (cursor.height() == endHeight && isAtEndOfBlock(cursor));
  }

  private static boolean isAtEndOfBlock(EventCursor cursor) {
    return cursor.equals(EventCursor.atEndOfBlock(cursor.height()));
  }

  private EventCursor resolveStart(LedgerReader reader) throws IOException {
    if (cursorFile != null && Files.exists(cursorFile)) {
      try {
        return EventCursor.parse(Files.readString(cursorFile).strip());
      } catch (IllegalArgumentException e) {
        throw new IOException(cursorFile + " does not hold a cursor of the form HEIGHT:INDEX", e);
      }
    }
    return switch (startPosition) {
      case "start" -> EventCursor.START;
      case "now" -> EventCursor.atEndOfBlock(reader.fetchHeight());
      default -> UsageException.parseArgument("--after", startPosition, EventCursor::parse);
    };
  }
}
