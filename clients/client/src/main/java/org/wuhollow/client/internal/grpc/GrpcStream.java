package org.wuhollow.client.internal.grpc;

import com.google.protobuf.MessageLite;
import io.grpc.Status;
import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.connection.ResponseLimits;
import org.wuhollow.transport.StreamWriter;

/** A bidirectional gRPC call with a bounded send buffer. */
final class GrpcStream<Q extends MessageLite, R>
    implements Connector.RequestStream<Q>, ClientResponseObserver<Q, R> {
  private static final long MAX_QUEUED_BYTES = 16 << 20;

  /** Netty's prefix of a socket error, such as "finishConnect(..) failed with error(-111): ". */
  private static final Pattern NATIVE_CALL = Pattern.compile("\\w+\\(\\.\\.\\) failed[^:]*: ");

  private final Connector.StreamListener<R> listener;
  private volatile @Nullable StreamWriter<Q> writer;
  private volatile Runnable nextRequester = () -> {};

  GrpcStream(Connector.StreamListener<R> listener) {
    this.listener = listener;
  }

  static String describeStatus(Status status) {
    String description = status.getDescription() == null ? "" : ": " + status.getDescription();
    String cause = status.getCause() == null ? "" : ": " + status.getCause().getMessage();
    return ResponseLimits.truncateMessage(
        status.getCode() + description + NATIVE_CALL.matcher(cause).replaceFirst(""));
  }

  @Override
  public void beforeStart(ClientCallStreamObserver<Q> requests) {
    writer = StreamWriter.forClient(requests, MAX_QUEUED_BYTES);
    requests.disableAutoRequestWithInitial(1);
    nextRequester = () -> requests.request(1);
  }

  @Override
  public boolean trySend(Q request) {
    StreamWriter<Q> current = writer;
    // On a closed stream, the listener's onClose fails the request with the real reason.
    return current == null || current.offer(request) || current.isClosed();
  }

  @Override
  public void close() {
    StreamWriter<Q> current = writer;
    if (current != null) {
      current.fail(Status.CANCELLED);
    }
  }

  @Override
  public void onNext(R response) {
    listener.onResponse(response, nextRequester);
  }

  @Override
  public void onError(Throwable error) {
    handleEnd(describeStatus(Status.fromThrowable(error)));
  }

  @Override
  public void onCompleted() {
    handleEnd("the node ended the stream");
  }

  private void handleEnd(String reason) {
    StreamWriter<Q> current = writer;
    if (current != null) {
      current.discard();
    }
    listener.onClose(reason);
  }
}
