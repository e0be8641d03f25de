package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Predicate;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.Responder;

/** Writes one stream as server-sent events. */
final class EventWriter {
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final long MIN_PAUSE_NANOS = Duration.ofMillis(2).toNanos();

  /** Also the interval of access checks, and how soon a closed connection is noticed. */
  private static final long CHECKPOINT_NANOS = Duration.ofSeconds(2).toNanos();

  /** With this many, a write is cheap per message, and overlaps the next block's decoding. */
  private static final int WRITE_MESSAGE_COUNT = 128;

  /** One object, so that all streams share each event's message. */
  private static final Function<LedgerEvent, ByteString> ENCODER = EventWriter::encodeEvent;

  /**
   * No event is written while a confirmation returns false. A stream shares its blocks with others,
   * so no peer would refuse it.
   *
   * @param tokenConfirmation waits up to its argument
   * @param access ends the stream when it throws or returns false
   */
  record AccessChecks(
      Predicate<Duration> tokenConfirmation,
      BooleanSupplier access,
      BooleanSupplier identityConfirmation) {}

  private final EventStream stream;
  private final Responder responder;
  private final StreamPacer pacer;
  private final List<ByteString> messages = new ArrayList<>();
  private EventCursor writtenCursor;
  private long unsentBytes;
  private long maxUnsentBytes;
  private boolean isInsideBlock;

  EventWriter(EventStream stream, Responder responder, StreamPacer pacer) {
    this.stream = stream;
    this.responder = responder;
    this.pacer = pacer;
    writtenCursor = stream.getCursor();
  }

  /** Returns the cursor up to which the consumer gets every event. */
  EventCursor getWrittenCursor() {
    return writtenCursor;
  }

  void copyEvents(AccessChecks checks) throws IOException {
    do {
      addCheckpoint();
      writeMessages();
      awaitWrites();
      // The consumer decides how long that wait lasts, so a check must follow it.
      if (!awaitAccess(checks)) {
        return;
      }
      copyUntil(System.nanoTime() + CHECKPOINT_NANOS);
    } while (awaitAccess(checks));
  }

  /** Returns true once a peer has recently answered for both the token and the identity. */
  private boolean awaitAccess(AccessChecks checks) throws IOException {
    while (true) {
      boolean isTokenConfirmed =
          checks.tokenConfirmation().test(Duration.ofNanos(CHECKPOINT_NANOS));
      if (!checks.access().getAsBoolean()) {
        return false;
      }
      if (isTokenConfirmed && checks.identityConfirmation().getAsBoolean()) {
        return true;
      }
      String cause =
          "no peer has answered whether the %s is revoked"
              .formatted(isTokenConfirmed ? "identity" : "token");
      responder.writeChunk(
          encodeCheckpoint(writtenCursor, Optional.of(stream.findFailure().orElse(cause))));
      awaitWrites();
      if (isTokenConfirmed) {
        LockSupport.parkNanos(POLL_TIMEOUT.toNanos());
      }
    }
  }

  void writeProblem(Problem problem) {
    responder.writeChunk(encodeMessage("problem", writtenCursor, problem.toJson()));
  }

  /** Leaves what it has read after the deadline unwritten, until the next access check. */
  private void copyUntil(long deadlineNanos) throws IOException {
    Duration timeout = POLL_TIMEOUT;
    while (System.nanoTime() - deadlineNanos < 0) {
      if (unsentBytes > maxUnsentBytes) {
        writeMessages();
        awaitWrites();
      } else if (readMessages(timeout)) {
        timeout = Duration.ZERO;
        if (messages.size() >= WRITE_MESSAGE_COUNT && System.nanoTime() - deadlineNanos < 0) {
          writeMessages();
        }
      } else if (System.nanoTime() - deadlineNanos < 0) {
        writeMessages();
        long pauseNanos = pacer.computePause(writtenCursor).toNanos();
        if (timeout.isZero() && pauseNanos >= MIN_PAUSE_NANOS) {
          LockSupport.parkNanos(pauseNanos);
        }
        timeout = POLL_TIMEOUT;
      }
    }
  }

  /** Reads up to the end of a block. Returns whether the stream has advanced. */
  private boolean readMessages(Duration timeout) {
    EventCursor startCursor = stream.getCursor();
    Optional<ByteString> message = stream.pollEncodedEvent(timeout, ENCODER);
    while (message.isPresent()) {
      addMessage(message.get());
      isInsideBlock = true;
      message =
          stream.getCursor().isEndOfBlock() || unsentBytes > maxUnsentBytes
              ? Optional.empty()
              : stream.pollEncodedEvent(Duration.ZERO, ENCODER);
    }
    if (isInsideBlock && stream.getCursor().isEndOfBlock()) {
      addCheckpoint();
    }
    return !stream.getCursor().equals(startCursor);
  }

  private void addCheckpoint() {
    EventCursor cursor = stream.getCursor();
    isInsideBlock &= !cursor.isEndOfBlock();
    addMessage(encodeCheckpoint(cursor, stream.findFailure()));
  }

  private static ByteString encodeCheckpoint(EventCursor cursor, Optional<String> failure) {
    ObjectNode checkpoint = Json.createObject().put("cursor", cursor.toString());
    if (cursor.isEndOfBlock()) {
      checkpoint.put("end_of_block", Long.toString(cursor.height()));
    }
    failure.ifPresent(text -> checkpoint.put("failure", text));
    return encodeMessage("checkpoint", cursor, checkpoint);
  }

  private void addMessage(ByteString message) {
    messages.add(message);
    unsentBytes += message.size();
  }

  private void writeMessages() {
    messages.forEach(responder::writeChunk);
    messages.clear();
    writtenCursor = stream.getCursor();
  }

  private void awaitWrites() throws IOException {
    responder.awaitWrites();
    unsentBytes = 0;
    maxUnsentBytes = pacer.computeMaxUnsentBytes();
  }

  private static ByteString encodeEvent(LedgerEvent event) {
    return encodeMessage("transaction", event.cursor(), LedgerDocuments.describeEvent(event));
  }

  private static ByteString encodeMessage(String type, EventCursor cursor, ObjectNode data) {
    ByteString head = ByteString.copyFromUtf8("event: " + type + "\nid: " + cursor + "\ndata: ");
    ByteString line = Json.toSingleLine(UnsafeByteOperations.unsafeWrap(Json.encode(data)));
    // One array, since each stream copies it.
    return UnsafeByteOperations.unsafeWrap(
        head.concat(line).concat(ByteString.copyFromUtf8("\n\n")).toByteArray());
  }
}
