package org.wuhollow.client;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.runtime.EventLoop;

/** The streams, latency and liveness of a scripted node. */
abstract class FakeNode<Q, R> {
  /** One way. */
  long latencyMs = 1;

  /** A paused node keeps its connections, and discards requests. */
  boolean isPaused;

  int requestCount;
  Consumer<Q> requestObserver = _ -> {};

  final EventLoop loop;
  private final List<Session> sessions = new ArrayList<>();
  private double busyUntilMs;
  private boolean isDown;

  /** Requests wait until then, as in the socket of a stopped process. */
  long resumeTimeMs;

  FakeNode(EventLoop loop) {
    this.loop = loop;
  }

  abstract void handleRequest(Q request, Session session);

  /** Requests are served one at a time. */
  double getServiceTimeMs(Q request) {
    return 0;
  }

  Session openSession(Connector.StreamListener<R> listener) {
    Session session = new Session(listener);
    sessions.add(session);
    if (isDown) {
      kill();
    }
    return session;
  }

  List<Connector.StreamListener<R>> listListeners() {
    return sessions.stream().map(session -> session.listener).toList();
  }

  long countOpenSessions() {
    return sessions.stream().filter(session -> session.isOpen).count();
  }

  void kill() {
    isDown = true;
    for (Session session : sessions) {
      session.isOpen = false;
      loop.schedule(latencyMs, () -> session.listener.onClose("connection refused"));
    }
    sessions.clear();
  }

  void restart() {
    isDown = false;
  }

  final class Session implements Connector.RequestStream<Q> {
    private final Connector.StreamListener<R> listener;
    private boolean isOpen = true;
    private long transferEndMs;

    Session(Connector.StreamListener<R> listener) {
      this.listener = listener;
    }

    @Override
    public boolean trySend(Q request) {
      busyUntilMs = Math.max(busyUntilMs, (double) loop.getTimeMs()) + getServiceTimeMs(request);
      loop.schedule(
          latencyMs + (long) busyUntilMs - loop.getTimeMs(),
          () -> {
            if (loop.getTimeMs() < resumeTimeMs) {
              loop.schedule(resumeTimeMs - loop.getTimeMs(), () -> handleRequest(request, this));
            } else if (isOpen && !isPaused) {
              requestCount++;
              requestObserver.accept(request);
              handleRequest(request, this);
            }
          });
      return true;
    }

    @Override
    public void close() {
      isOpen = false;
    }

    /** Delays all later responses, as the transfer of a large one does. */
    void addTransferTime(long durationMs) {
      transferEndMs = Math.max(transferEndMs, loop.getTimeMs()) + durationMs;
    }

    void failStream(String reason) {
      isOpen = false;
      loop.schedule(latencyMs, () -> listener.onClose(reason));
    }

    void respond(R response) {
      if (isOpen && !isPaused) {
        loop.schedule(
            latencyMs + Math.max(0, transferEndMs - loop.getTimeMs()),
            () -> listener.onResponse(response));
      }
    }
  }
}
