package org.wuhollow.gateway.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.atomic.AtomicBoolean;

/** Lets another response replace a route's, until the route has started its own. */
public class ReplacingResponder implements Responder {
  private final Responder delegate;
  private final AtomicBoolean hasStarted = new AtomicBoolean();
  private volatile boolean isStreaming;

  public ReplacingResponder(Responder delegate) {
    this.delegate = delegate;
  }

  /** Returns false, and sends nothing, if a response or a stream has started. */
  public final boolean trySendResponse(Response response) {
    boolean isFirst = hasStarted.compareAndSet(false, true);
    if (isFirst) {
      delegate.sendResponse(response);
    }
    return isFirst;
  }

  @Override
  public void sendResponse(Response response) {
    if (!trySendResponse(response)) {
      endStream();
    }
  }

  @Override
  public void startStream(String contentType) {
    if (hasStarted.compareAndSet(false, true)) {
      isStreaming = true;
      delegate.startStream(contentType);
    }
  }

  @Override
  public final void writeChunk(ByteString chunk) {
    if (isStreaming) {
      delegate.writeChunk(chunk);
    }
  }

  @Override
  public final void awaitWrites() throws IOException {
    if (!isStreaming) {
      throw new IOException("another response has replaced the stream");
    }
    delegate.awaitWrites();
  }

  @Override
  public final void deferRelease(CompletionStage<?> workEnd) {
    delegate.deferRelease(workEnd);
  }

  @Override
  public final void endStream() {
    if (isStreaming) {
      delegate.endStream();
    }
  }
}
