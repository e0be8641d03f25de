package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Responder;

/** Streams valid transactions as server-sent events. A slow consumer slows only its own stream. */
final class EventRoute {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);

  /** Also the interval of access checks, and how soon a closed connection is noticed. */
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_UNSENT_BYTES = 64 * 1024;

  private final LedgerReader reader;
  private final Authenticator authenticator;
  private final TransactionDocuments documents;
  private final Consumer<Caller> accessChecker;
  private final Function<ClientIdentity, SigningKey> keySelector;
  private final ConcurrencyLimit streamLimit =
      new ConcurrencyLimit("event streams", 64, Duration.ZERO);

  EventRoute(
      LedgerReader reader,
      Authenticator authenticator,
      Consumer<Caller> accessChecker,
      Function<ClientIdentity, SigningKey> keySelector) {
    this.authenticator = authenticator;
    this.reader = reader;
    this.documents = TransactionDocuments.createDecoding(reader::getConfiguration);
    this.accessChecker = accessChecker;
    this.keySelector = keySelector;
  }

  void streamEvents(Request request, Caller caller, Responder responder) {
    accessChecker.accept(caller);
    Parameters parameters =
        Parameters.parse(
            request, "after", "contract", "function", "organization", "key_prefix", "event");
    EventFilter filter =
        new EventFilter(
            parameters.getSet("contract"),
            parameters.getSet("function"),
            parameters.getSet("organization"),
            parameters.getSet("key_prefix"),
            parameters.getSet("event"));
    // A client that reconnects repeats its first URL, so the header takes precedence.
    EventCursor cursor =
        Optional.ofNullable(request.findHeader("last-event-id"))
            .or(() -> parameters.findText("after"))
            .map(EventRoute::parseCursor)
            .orElseGet(() -> EventCursor.atEndOfBlock(reader.fetchHeight()));
    streamLimit.acquirePermit();
    try (EventStream stream = reader.withIdentity(caller.identity()).openEvents(cursor, filter)) {
      responder.startStream("text/event-stream");
      if (!request.isHead()) {
        followStream(stream, filter, caller, responder);
      }
    } catch (IOException e) {
      // The consumer has closed the connection, which is how a stream normally ends.
    } finally {
      streamLimit.releasePermit();
    }
    responder.endStream();
  }

  /** Ends with a problem, unless that is the refusal of an admin key that was rotated. */
  private void followStream(
      EventStream stream, EventFilter filter, Caller caller, Responder responder)
      throws IOException {
    try {
      copyEvents(stream, caller, responder);
    } catch (Problem | LedgerException | CompletionException e) {
      Problem problem = Problem.fromFailure(e);
      EventCursor cursor = stream.getCursor();
      stream.close();
      Optional<Caller> rotated =
          problem.getCode() == ProblemCode.FORBIDDEN
              ? authenticator.awaitRotatedKey(caller, keySelector)
              : Optional.empty();
      if (rotated.isEmpty()) {
        writeMessage(responder, "problem", cursor, problem.toJson());
        return;
      }
      try (EventStream next =
          reader.withIdentity(rotated.get().identity()).openEvents(cursor, filter)) {
        followStream(next, filter, rotated.get(), responder);
      }
    }
  }

  /** Ends only with an exception. */
  private void copyEvents(EventStream stream, Caller caller, Responder responder)
      throws IOException {
    while (true) {
      ObjectNode checkpoint = Json.createObject().put("cursor", stream.getCursor().toString());
      stream.findFailure().ifPresent(failure -> checkpoint.put("failure", failure));
      writeMessage(responder, "checkpoint", stream.getCursor(), checkpoint);
      responder.awaitWrites();
      // The consumer decides how long that wait lasts, so the check must follow it.
      accessChecker.accept(caller);
      int unsentBytes = 0;
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < CHECKPOINT_INTERVAL.toNanos()) {
        LedgerEvent event = stream.pollEvent(POLL_TIMEOUT).orElse(null);
        if (event != null) {
          unsentBytes +=
              writeMessage(
                  responder,
                  "transaction",
                  event.cursor(),
                  LedgerDocuments.describeEvent(event, documents));
        }
        if (unsentBytes > MAX_UNSENT_BYTES) {
          responder.awaitWrites();
          unsentBytes = 0;
        }
      }
      accessChecker.accept(caller);
    }
  }

  /** Returns the size of the message in bytes. */
  private static int writeMessage(
      Responder responder, String type, EventCursor cursor, ObjectNode data) {
    ByteString message =
        ByteString.copyFromUtf8("event: " + type + "\nid: " + cursor + "\ndata: ")
            .concat(Json.toSingleLine(UnsafeByteOperations.unsafeWrap(Json.encode(data))))
            .concat(ByteString.copyFromUtf8("\n\n"));
    responder.writeChunk(message);
    return message.size();
  }

  private static EventCursor parseCursor(String text) {
    try {
      return text.equals("start") ? EventCursor.START : EventCursor.parse(text);
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    }
  }
}
