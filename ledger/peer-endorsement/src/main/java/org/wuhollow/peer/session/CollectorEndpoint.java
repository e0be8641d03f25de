package org.wuhollow.peer.session;

import java.util.function.Consumer;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** Serves the {@code collect} requests of the organization's own clients. Thread-safe. */
public interface CollectorEndpoint {
  /** One client's requests, in order. */
  interface Stream {
    /** Runs {@code onHandled} once the request no longer waits in a queue. */
    void receiveRequest(SessionRequest request, Runnable onHandled);

    void close();
  }

  /** {@code sender} takes the notifications for the client. */
  Stream openStream(Consumer<SessionResponse.Builder> sender);
}
