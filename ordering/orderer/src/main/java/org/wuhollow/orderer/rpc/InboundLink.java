package org.wuhollow.orderer.rpc;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.Encodings;
import org.wuhollow.orderer.runtime.TokenBucket;
import org.wuhollow.protocol.replication.OrdererEnvelope;
import org.wuhollow.protocol.replication.OrdererMessage;

/**
 * Receives one orderer's envelopes. It stops reading while the sender exceeds its rate or its
 * messages wait for the event loop, so an excess stays in the sender's buffers, undecoded.
 */
final class InboundLink {
  /** A correct orderer sends under 2,000 messages a second at full load. */
  private static final int MESSAGES_PER_SECOND = 10_000;

  /** This many bytes count as one message, which allows about 80 MiB a second. */
  private static final int BYTES_PER_MESSAGE = 8 << 10;

  private static final int MAX_WAITING_BYTES = 512 << 10;

  /** After this long, timers and other senders get the event loop. */
  private static final long TIME_SLICE_MS = 2;

  /** A stream that delivers one envelope for each request. */
  interface EnvelopeStream {
    void requestEnvelope();

    void cancel();
  }

  /** The orderer can use either, and each has one stream at a time. */
  enum Source {
    /** Of its call to this orderer. */
    REQUESTS,
    /** Of this orderer's call to it. */
    RESPONSES
  }

  private final Scheduler scheduler;
  private final ReplyRoute replyRoute = new ReplyRoute();
  private final Consumer<OrdererMessage> handler;
  private final TokenBucket rate;
  private final Deque<OrdererMessage> waitingMessages = new ArrayDeque<>();
  private long waitingBytes;
  private final Map<Source, EnvelopeStream> streams = new EnumMap<>(Source.class);

  /** Those of {@link #streams} from which no envelope is requested. */
  private final List<EnvelopeStream> pausedStreams = new ArrayList<>();

  private boolean isHandlingScheduled;
  private boolean isResumeScheduled;

  /** {@code handler} runs on the event loop. Any thread may call the methods. */
  InboundLink(Scheduler scheduler, Consumer<OrdererMessage> handler) {
    this.scheduler = scheduler;
    this.handler = handler;
    rate =
        new TokenBucket(MESSAGES_PER_SECOND, MESSAGES_PER_SECOND, scheduler.getMonotonicTimeMs());
  }

  ReplyRoute getReplyRoute() {
    return replyRoute;
  }

  /** Cancels the previous stream, so that further streams gain the sender nothing. */
  void replaceStream(Source source, EnvelopeStream newStream) {
    EnvelopeStream previous;
    synchronized (this) {
      previous = streams.put(source, newStream);
      pausedStreams.remove(previous);
      pausedStreams.add(newStream);
    }
    if (previous != null) {
      previous.cancel();
    }
    requestIfAllowed();
  }

  void acceptEnvelope(EnvelopeStream stream, OrdererEnvelope envelope) {
    synchronized (this) {
      rate.charge(
          1
              + envelope.getMessagesCount()
              + (double) computeWeightedBytes(envelope) / BYTES_PER_MESSAGE);
      if (!streams.containsValue(stream)) {
        return;
      }
      pausedStreams.add(stream);
      for (OrdererMessage message : envelope.getMessagesList()) {
        waitingMessages.add(message);
        waitingBytes += Encodings.computeWeightedBytes(message);
      }
      if (!isHandlingScheduled) {
        isHandlingScheduled = true;
        scheduler.execute(this::handleMessages);
      }
    }
    requestIfAllowed();
  }

  private static long computeWeightedBytes(OrdererEnvelope envelope) {
    long sizeBytes =
        (long) Encodings.STRUCTURE_WEIGHT * envelope.getUnknownFields().getSerializedSize();
    for (OrdererMessage message : envelope.getMessagesList()) {
      sizeBytes += Encodings.computeWeightedBytes(message);
    }
    return sizeBytes;
  }

  private void handleMessages() {
    long endTimeMs = scheduler.getMonotonicTimeMs() + TIME_SLICE_MS;
    for (OrdererMessage message = pollMessage(); message != null; message = pollMessage()) {
      handler.accept(message);
      if (scheduler.getMonotonicTimeMs() >= endTimeMs) {
        scheduler.execute(this::handleMessages);
        break;
      }
    }
    requestIfAllowed();
  }

  private synchronized @Nullable OrdererMessage pollMessage() {
    OrdererMessage message = waitingMessages.poll();
    if (message == null) {
      isHandlingScheduled = false;
    } else {
      waitingBytes -= Encodings.computeWeightedBytes(message);
    }
    return message;
  }

  /** Requests outside the lock, because the stream can deliver before the request returns. */
  private void requestIfAllowed() {
    for (EnvelopeStream stream = tryOpenRequest(); stream != null; stream = tryOpenRequest()) {
      stream.requestEnvelope();
    }
  }

  private synchronized @Nullable EnvelopeStream tryOpenRequest() {
    if (pausedStreams.isEmpty() || isResumeScheduled || waitingBytes >= MAX_WAITING_BYTES) {
      return null;
    }
    long delayMs = rate.getDelayMs(scheduler.getMonotonicTimeMs());
    if (delayMs > 0) {
      isResumeScheduled = true;
      scheduler.execute(() -> scheduler.schedule(delayMs, this::resumeReading));
      return null;
    }
    return pausedStreams.removeFirst();
  }

  private void resumeReading() {
    synchronized (this) {
      isResumeScheduled = false;
    }
    requestIfAllowed();
  }
}
