package org.wuhollow.testsupport;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.concurrent.CompletableFuture;

/** The response stream of a gRPC call, without a connection. It is always ready. Thread-safe. */
public final class FakeServerStream<T> extends ServerCallStreamObserver<T> {
  private final CompletableFuture<T> firstMessage = new CompletableFuture<>();
  private volatile Runnable cancelHandler = () -> {};
  private volatile boolean isCancelled;

  /** Throws if the stream ends without a message. */
  public T awaitFirstMessage() {
    return firstMessage.join();
  }

  /** Acts as a client that cancels the call. */
  public void cancelCall() {
    isCancelled = true;
    cancelHandler.run();
  }

  @Override
  public void onNext(T message) {
    firstMessage.complete(message);
  }

  @Override
  public void onError(Throwable error) {
    firstMessage.completeExceptionally(error);
  }

  @Override
  public void onCompleted() {
    onError(new IllegalStateException("the stream has ended"));
  }

  @Override
  public boolean isCancelled() {
    return isCancelled;
  }

  @Override
  public void setOnCancelHandler(Runnable handler) {
    cancelHandler = handler;
  }

  @Override
  public boolean isReady() {
    return true;
  }

  @Override
  public void setOnReadyHandler(Runnable handler) {}

  @Override
  public void setCompression(String compression) {}

  @Override
  public void setMessageCompression(boolean isEnabled) {}

  @Override
  public void disableAutoInboundFlowControl() {}

  @Override
  public void request(int messageCount) {}
}
