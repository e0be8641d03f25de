package org.wuhollow.transport;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.CallStreamObserver;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Writes to a gRPC stream from any thread, in order and without blocking on the network. Messages
 * wait in a queue of bounded size while the stream is not ready. Callbacks run without the lock.
 */
public final class StreamWriter<T extends MessageLite> {
  /** Charged per queued message, so that empty messages are bounded too. */
  private static final int MESSAGE_OVERHEAD_BYTES = 32;

  /** A message of small fields takes several times its serialized size on the heap. */
  private static final int HEAP_BYTES_PER_BYTE = 3;

  private enum State {
    OPEN,
    COMPLETING,
    CLOSED
  }

  private final CallStreamObserver<T> stream;
  private final long maxQueuedBytes;
  private final Budget.@Nullable Lease memory;
  private final Queue<T> queue = new ArrayDeque<>();
  private long queuedBytes;
  private State state = State.OPEN;
  private volatile Runnable onDrained = () -> {};

  private StreamWriter(
      CallStreamObserver<T> stream, long maxQueuedBytes, Budget.@Nullable Lease memory) {
    this.stream = stream;
    this.memory = memory;
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /**
   * Wraps a response stream. Call this before the service method returns.
   *
   * @param onCancel runs if the call is cancelled, after the writer has closed
   */
  public static <T extends MessageLite> StreamWriter<T> forServer(
      StreamObserver<T> responses, long maxQueuedBytes, Runnable onCancel) {
    var stream = (ServerCallStreamObserver<T>) responses;
    var writer = new StreamWriter<>(stream, maxQueuedBytes, CallMeter.findCurrentLease());
    stream.setOnReadyHandler(writer::handleReady);
    stream.setOnCancelHandler(
        () -> {
          writer.discard();
          onCancel.run();
        });
    return writer;
  }

  /**
   * Wraps a request stream. Call this in {@code ClientResponseObserver.beforeStart}, offer messages
   * only after the stub method has returned, and call {@link #discard} when the call ends.
   */
  public static <T extends MessageLite> StreamWriter<T> forClient(
      ClientCallStreamObserver<T> requests, long maxQueuedBytes) {
    var writer = new StreamWriter<>(requests, maxQueuedBytes, null);
    requests.setOnReadyHandler(writer::handleReady);
    return writer;
  }

  /** Sets a callback for each time that the stream becomes ready and the queue becomes empty. */
  public void setOnDrained(Runnable onDrained) {
    this.onDrained = onDrained;
  }

  /**
   * Sends or queues {@code message}. An empty queue accepts a message of any size.
   *
   * @return false, with nothing sent, if the writer is closed or the queue would exceed its bound
   */
  public boolean offer(T message) {
    long sizeBytes = getChargedBytes(message);
    synchronized (this) {
      if (state != State.OPEN || (!queue.isEmpty() && queuedBytes + sizeBytes > maxQueuedBytes)) {
        return false;
      }
      if (isReady()) {
        stream.onNext(message);
      } else {
        queue.add(message);
        addQueuedBytes(sizeBytes);
        drainQueue();
      }
      return true;
    }
  }

  /** Returns whether a message would be sent at once. If not, the drained callback follows. */
  public synchronized boolean isReady() {
    return state == State.OPEN && queue.isEmpty() && stream.isReady();
  }

  public synchronized long getQueuedBytes() {
    return queuedBytes;
  }

  public synchronized boolean isClosed() {
    return state != State.OPEN;
  }

  /** Ends the stream normally after the queued messages. */
  public synchronized void complete() {
    if (state == State.OPEN) {
      state = State.COMPLETING;
      drainQueue();
    }
  }

  /** Drops the queued messages, and ends (server) or cancels (client) the call. */
  public void fail(Status status) {
    synchronized (this) {
      if (state == State.CLOSED) {
        return;
      }
      discard();
    }
    stream.onError(status.asRuntimeException());
  }

  /** Drops the queued messages and refuses further ones, for a call that has already ended. */
  public synchronized void discard() {
    state = State.CLOSED;
    queue.clear();
    addQueuedBytes(-queuedBytes);
  }

  private void handleReady() {
    boolean isDrained;
    synchronized (this) {
      drainQueue();
      isDrained = isReady();
    }
    if (isDrained) {
      onDrained.run();
    }
  }

  private void drainQueue() {
    while (!queue.isEmpty() && stream.isReady()) {
      T message = queue.remove();
      addQueuedBytes(-getChargedBytes(message));
      stream.onNext(message);
    }
    if (state == State.COMPLETING && queue.isEmpty()) {
      state = State.CLOSED;
      stream.onCompleted();
    }
  }

  private void addQueuedBytes(long deltaBytes) {
    queuedBytes += deltaBytes;
    if (memory != null && deltaBytes > 0) {
      memory.acquire(HEAP_BYTES_PER_BYTE * deltaBytes);
    } else if (memory != null) {
      memory.release(HEAP_BYTES_PER_BYTE * -deltaBytes);
    }
  }

  private static long getChargedBytes(MessageLite message) {
    return (long) message.getSerializedSize() + MESSAGE_OVERHEAD_BYTES;
  }
}
