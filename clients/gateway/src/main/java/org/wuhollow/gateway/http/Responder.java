package org.wuhollow.gateway.http;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletionStage;

/**
 * Answers one request, with a complete response or with a stream. Thread-safe. No method but {@link
 * #awaitWrites} blocks, and after the client has disconnected all have no effect.
 */
public interface Responder {
  void sendResponse(Response response);

  /** Sends the status 200. */
  void startStream(String contentType);

  void writeChunk(ByteString chunk);

  /**
   * Blocks until all chunks so far have left the process.
   *
   * @throws IOException if the client has disconnected or does not read
   */
  void awaitWrites() throws IOException;

  void endStream();

  /**
   * Keeps the request's reservation, if it has one, beyond the response until {@code workEnd}
   * completes. Call it before the response ends.
   */
  default void deferRelease(CompletionStage<?> workEnd) {}
}
