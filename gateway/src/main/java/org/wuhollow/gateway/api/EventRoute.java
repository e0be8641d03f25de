package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.javalin.http.Context;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemResponses;

/** Streams valid transactions as server-sent events. A slow consumer slows only its own stream. */
final class EventRoute {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** Also the interval of access checks, and how soon a closed connection is noticed. */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);

  private final LedgerReader reader;
  private final Consumer<Caller> accessChecker;
  private final ConcurrencyLimit streamLimit =
      new ConcurrencyLimit("event streams", 64, Duration.ZERO);

  EventRoute(LedgerReader reader, Consumer<Caller> accessChecker) {
    this.reader = reader;
    this.accessChecker = accessChecker;
  }

  void streamEvents(Context context, Caller caller) {
    accessChecker.accept(caller);
    Parameters parameters =
        Parameters.parse(
            context, "after", "contract", "function", "organization", "key_prefix", "event");
    EventFilter filter =
        new EventFilter(
            parameters.getSet("contract"),
            parameters.getSet("function"),
            parameters.getSet("organization"),
            parameters.getSet("key_prefix"),
            parameters.getSet("event"));
    // A client that reconnects repeats its first URL, so the header takes precedence.
    EventCursor cursor =
        Optional.ofNullable(context.header("Last-Event-ID"))
            .or(() -> parameters.findText("after"))
            .map(EventRoute::parseCursor)
            .orElseGet(() -> EventCursor.atEndOfBlock(reader.fetchHeight()));
    streamLimit.acquirePermit();
    try (EventStream stream = reader.openEvents(cursor, filter)) {
      context.contentType("text/event-stream");
      OutputStream output = context.res().getOutputStream();
      try {
        copyEvents(stream, caller, output);
      } catch (Problem | LedgerException e) {
        writeMessage(output, "problem", stream.getCursor(), ProblemResponses.toProblem(e).toJson());
        output.flush();
      }
    } catch (IOException e) {
      // The consumer has closed the connection, which is how a stream normally ends.
    } finally {
      streamLimit.releasePermit();
    }
  }

  /** Ends only with an exception. */
  private void copyEvents(EventStream stream, Caller caller, OutputStream output)
      throws IOException {
    while (true) {
      ObjectNode checkpoint = Json.createObject().put("cursor", stream.getCursor().toString());
      stream.findFailure().ifPresent(failure -> checkpoint.put("failure", failure));
      writeMessage(output, "checkpoint", stream.getCursor(), checkpoint);
      output.flush();
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < CHECKPOINT_INTERVAL.toNanos()) {
        LedgerEvent event = stream.pollEvent(POLL_TIMEOUT).orElse(null);
        if (event != null) {
          writeMessage(output, "transaction", event.cursor(), LedgerDocuments.describeEvent(event));
          boolean isLastOfBlock = !stream.getCursor().equals(event.cursor());
          if (isLastOfBlock) {
            output.flush();
          }
        }
      }
      accessChecker.accept(caller);
    }
  }

  /** Compact JSON has no line breaks, so {@code data} is one line. */
  private static void writeMessage(
      OutputStream output, String type, EventCursor cursor, ObjectNode data) throws IOException {
    output.write(
        ("event: " + type + "\nid: " + cursor + "\ndata: " + data + "\n\n")
            .getBytes(StandardCharsets.UTF_8));
  }

  private static EventCursor parseCursor(String text) {
    try {
      return text.equals("start") ? EventCursor.START : EventCursor.parse(text);
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    }
  }
}
