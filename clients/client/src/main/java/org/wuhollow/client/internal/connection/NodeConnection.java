package org.wuhollow.client.internal.connection;

import com.google.protobuf.MessageLite;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.connection.Connector.RequestStream;
import org.wuhollow.client.internal.connection.Connector.StreamListener;
import org.wuhollow.client.internal.runtime.EventLoop;

/**
 * Requests to one node over a stream that opens on first use and again after a failure. Each
 * request gets exactly one final response, later than the call that sent it: the node's own, or one
 * made locally for a timeout, a disconnect or a full buffer. Partial responses can precede it, if
 * the request accepts them.
 *
 * @param <Q> the request message
 * @param <R> the response message
 */
public abstract class NodeConnection<Q, R extends MessageLite> {
  static final long REQUEST_TIMEOUT_MS = 10_000;
  private static final long RECONNECT_DELAY_MS = 250;
  // Past this, flow control holds the node's further responses back until the event loop catches
  // up.
  private static final long MAX_QUEUED_BYTES = 256 << 10;
  private static final int RESPONSE_OVERHEAD_BYTES = 512;

  private record OpenRequest<R>(
      Predicate<R> isPartial, Consumer<R> handler, EventLoop.Timer timer) {}

  private final EventLoop loop;
  private final Map<Long, OpenRequest<R>> openRequests = new LinkedHashMap<>();
  private @Nullable RequestStream<Q> stream;
  // Rises when a stream ends, so that its late events are ignored.
  private int streamNumber;
  private long lastRequestId;
  private long responseCount;
  private long reconnectTimeMs;
  private String disconnectReason = "";
  private boolean isClosed;

  NodeConnection(EventLoop loop) {
    this.loop = loop;
  }

  abstract RequestStream<Q> openStream(StreamListener<R> listener);

  abstract long getRequestId(R response);

  /** Runs on the network thread. */
  abstract R truncateResponse(R response);

  abstract R createLocalFailure(boolean isOverload, String message);

  /** Sees each message of the node, notifications included, before the request's handler. */
  void onMessage(R response) {}

  /** Reports that the node has lost whatever it kept for this stream. */
  abstract void onDisconnect();

  final void sendRequest(LongFunction<Q> requestFactory, Consumer<R> handler) {
    sendRequest(requestFactory, response -> false, handler);
  }

  /** The request stays open after a response that satisfies {@code isPartial}. */
  final void sendRequest(
      LongFunction<Q> requestFactory, Predicate<R> isPartial, Consumer<R> handler) {
    RequestStream<Q> openStream = connect();
    long requestId = ++lastRequestId;
    if (openStream == null) {
      loop.execute(() -> handler.accept(createLocalFailure(false, disconnectReason)));
    } else if (!openStream.trySend(requestFactory.apply(requestId))) {
      loop.execute(() -> handler.accept(createLocalFailure(true, "the send buffer is full")));
    } else {
      long responseCountAtSend = responseCount;
      EventLoop.Timer timer =
          loop.schedule(REQUEST_TIMEOUT_MS, () -> onTimeout(requestId, responseCountAtSend));
      openRequests.put(requestId, new OpenRequest<>(isPartial, handler, timer));
    }
  }

  /** Ends the stream for good, and fails the open requests. */
  public final void close(String reason) {
    isClosed = true;
    disconnectReason = reason;
    disconnect(reason);
  }

  /** Opens the stream if necessary. Returns null during the delay after a disconnect. */
  public final @Nullable RequestStream<Q> connect() {
    if (stream == null && !isClosed && loop.getTimeMs() >= reconnectTimeMs) {
      stream = openStream(new Listener(streamNumber));
    }
    return stream;
  }

  /**
   * Ends a stream without open requests. That is no failure, and the next request opens another.
   */
  final void releaseStream() {
    if (stream != null && openRequests.isEmpty()) {
      stream.close();
      stream = null;
      streamNumber++;
    }
  }

  private void onTimeout(long requestId, long responseCountAtSend) {
    String message = "no response within " + REQUEST_TIMEOUT_MS + " ms";
    if (responseCount == responseCountAtSend) {
      // A host that lost power never closes its connections.
      disconnect(message);
    } else {
      completeRequest(requestId, createLocalFailure(false, message));
    }
  }

  private void dispatchResponse(long requestId, R response) {
    OpenRequest<R> request = openRequests.get(requestId);
    if (request != null && request.isPartial().test(response)) {
      request.handler().accept(response);
    } else {
      completeRequest(requestId, response);
    }
  }

  private void completeRequest(long requestId, R response) {
    OpenRequest<R> request = openRequests.remove(requestId);
    if (request != null) {
      request.timer().cancel();
      request.handler().accept(response);
    }
  }

  private void disconnect(String reason) {
    if (stream == null) {
      return;
    }
    stream.close();
    stream = null;
    streamNumber++;
    disconnectReason = reason;
    reconnectTimeMs = loop.getTimeMs() + RECONNECT_DELAY_MS;
    onDisconnect();
    for (long requestId : List.copyOf(openRequests.keySet())) {
      completeRequest(requestId, createLocalFailure(false, reason));
    }
  }

  private final class Listener implements StreamListener<R> {
    private final int number;
    private final AtomicLong queuedBytes = new AtomicLong();

    Listener(int number) {
      this.number = number;
    }

    @Override
    public void onResponse(R response) {
      onResponse(response, () -> {});
    }

    @Override
    public void onResponse(R received, Runnable nextRequester) {
      R response = truncateResponse(received);
      long byteCount = (long) RESPONSE_OVERHEAD_BYTES + response.getSerializedSize();
      boolean isQueueFull = queuedBytes.addAndGet(byteCount) > MAX_QUEUED_BYTES;
      loop.execute(
          () -> {
            queuedBytes.addAndGet(-byteCount);
            if (isQueueFull) {
              nextRequester.run();
            }
            if (number == streamNumber) {
              responseCount++;
              onMessage(response);
              dispatchResponse(getRequestId(response), response);
            }
          });
      if (!isQueueFull) {
        nextRequester.run();
      }
    }

    @Override
    public void onClose(String reason) {
      loop.execute(
          () -> {
            if (number == streamNumber) {
              disconnect(ResponseLimits.truncateMessage(reason));
            }
          });
    }
  }
}
