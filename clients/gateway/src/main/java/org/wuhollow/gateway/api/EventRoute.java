package org.wuhollow.gateway.api;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventSharing;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.EnrollmentChecker;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Responder;

/** Streams valid transactions as server-sent events. A slow consumer slows only its own stream. */
final class EventRoute {
  /** With what a stream is opened. */
  private record Subscription(Caller caller, EventCursor cursor, EventSharing sharing) {}

  private final LedgerClient client;
  private final LedgerReader reader;
  private final Authenticator authenticator;
  private final EnrollmentChecker enrollments;
  private final Function<Caller, EventSharing> accessChecker;
  private final ConcurrencyLimit streamLimit =
      ConcurrencyLimit.createForHeap("event streams", 16_384, 64 << 10, Duration.ZERO);

  /** {@code accessChecker} throws once a stream must end, and otherwise says what it may share. */
  EventRoute(
      LedgerClient client,
      LedgerReader reader,
      Authenticator authenticator,
      EnrollmentChecker enrollments,
      Function<Caller, EventSharing> accessChecker) {
    this.client = client;
    this.reader = reader;
    this.authenticator = authenticator;
    this.enrollments = enrollments;
    this.accessChecker = accessChecker;
  }

  void streamEvents(Request request, Caller caller, Responder responder) {
    EventSharing sharing = accessChecker.apply(caller);
    Parameters parameters =
        Parameters.parse(
            request,
            "after",
            "contract",
            "function",
            "organization",
            "key_prefix",
            "event",
            "party",
            "customer");
    EventFilter filter =
        new EventFilter(
            parameters.getSet("contract"),
            parameters.getSet("function"),
            parameters.getSet("organization"),
            parameters.getSet("key_prefix"),
            parameters.getSet("event"),
            parameters.getSet("party"),
            parameters.getSet("customer"));
    Optional<Subscription> next =
        Optional.of(new Subscription(caller, parseStart(request, parameters), sharing));
    streamLimit.acquirePermit();
    try {
      while (next.isPresent()) {
        Subscription current = next.get();
        try (EventStream stream =
            reader
                .withIdentity(current.caller().identity())
                .openEvents(current.cursor(), filter, current.sharing())) {
          // It has no effect on a response that has started.
          responder.startStream("text/event-stream");
          next = request.isHead() ? Optional.empty() : followStream(stream, current, responder);
        }
      }
    } catch (IOException e) {
      // The consumer has closed the connection, which is how a stream normally ends.
    } finally {
      streamLimit.releasePermit();
    }
    responder.endStream();
  }

  /**
   * Returns how to continue after a change of what the identity may share, or the rotation of an
   * admin key. Any other end is a problem.
   */
  private Optional<Subscription> followStream(
      EventStream stream, Subscription subscription, Responder responder) throws IOException {
    Caller caller = subscription.caller();
    var writer =
        new EventWriter(
            stream, responder, new StreamPacer(streamLimit::getActiveCount, client::getHeight));
    try {
      writer.copyEvents(
          new EventWriter.AccessChecks(
              timeout -> authenticator.awaitConfirmation(caller, timeout),
              () -> accessChecker.apply(caller) == subscription.sharing(),
              () -> enrollments.isConfirmed(caller.identity())));
      return Optional.of(
          new Subscription(caller, writer.getWrittenCursor(), accessChecker.apply(caller)));
    } catch (Problem | LedgerException | CompletionException e) {
      Problem problem = Problem.fromFailure(e);
      stream.close();
      Optional<Caller> rotated =
          problem.getCode() == ProblemCode.FORBIDDEN
              ? authenticator.awaitRotatedKey(caller, this::selectKey)
              : Optional.empty();
      if (rotated.isEmpty()) {
        writer.writeProblem(problem);
      }
      return rotated.map(
          next -> new Subscription(next, writer.getWrittenCursor(), subscription.sharing()));
    }
  }

  private SigningKey selectKey(ClientIdentity identity) {
    return identity.selectSigningKey(client.getConfiguration(), client.getOrganizationId());
  }

  /** A client that reconnects repeats its first URL, so the header takes precedence. */
  private EventCursor parseStart(Request request, Parameters parameters) {
    try {
      return Optional.ofNullable(request.findHeader("last-event-id"))
          .map(EventCursor::parse)
          .or(() -> parameters.findText("after").map(EventCursor::parseStart))
          .orElseGet(() -> EventCursor.atEndOfBlock(reader.fetchHeight()));
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(String.valueOf(e.getMessage()));
    }
  }
}
