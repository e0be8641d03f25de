package org.wuhollow.client;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * A peer with the delays of a real one: handshakes, the height gate, the root window, lag, stalls.
 */
final class TimedPeer extends FakePeer {
  private static final long MAX_HEIGHT_WAIT_MS = 500;
  private static final long HEIGHT_POLL_INTERVAL_MS = 5;
  private static final int HANDSHAKE_ROUND_TRIP_COUNT = 3;

  /** How long after the ledger the peer commits a block. */
  long lagMs;

  /** For how long each handshake stalls the peer. */
  long handshakeCpuMs;

  long queueDelayMs;
  int utilizationPercent;
  int backlogAgeMs;
  int sessionCount = 1;

  private final FakeLedger ledger;
  private final Map<Session, Long> handshakeEndTimesMs = new HashMap<>();
  private long stallEndMs;
  private long rootTimeMs;

  TimedPeer(EventLoop loop, FakeLedger ledger, int peerId) {
    super(loop, ledger, peerId);
    this.ledger = ledger;
    maxHeight = 0;
  }

  /** Unlike a paused peer, a stalled one answers afterwards. */
  void stall(long durationMs) {
    stallEndMs = Math.max(stallEndMs, loop.getTimeMs()) + durationMs;
  }

  void receiveBlock(long height) {
    runAfter(
        lagMs,
        () -> {
          maxHeight = Math.max(maxHeight, height);
          super.notifyWatchers();
        });
  }

  /** Only {@link #receiveBlock} commits a block. */
  @Override
  void notifyWatchers() {}

  @Override
  Session openSession(Connector.StreamListener<SessionResponse> listener) {
    Session session = super.openSession(listener);
    stall(handshakeCpuMs);
    handshakeEndTimesMs.put(session, stallEndMs + 2 * latencyMs * HANDSHAKE_ROUND_TRIP_COUNT);
    return session;
  }

  @Override
  void handleRequest(SessionRequest request, Session session) {
    runAfter(
        queueDelayMs + Math.max(0, handshakeEndTimesMs.get(session) - loop.getTimeMs()),
        () -> awaitHeight(request, session, loop.getTimeMs() + MAX_HEIGHT_WAIT_MS));
  }

  private void awaitHeight(SessionRequest request, Session session, long deadlineMs) {
    if (request.getMinHeight() > maxHeight && loop.getTimeMs() < deadlineMs) {
      runAfter(HEIGHT_POLL_INTERVAL_MS, () -> awaitHeight(request, session, deadlineMs));
    } else {
      super.handleRequest(request, session);
    }
  }

  @Override
  void sendResponse(SessionResponse.Builder response, Session session) {
    long nowMs = loop.getTimeMs();
    response.setUtilizationPercent(utilizationPercent).setBacklogAgeMs(backlogAgeMs);
    response.getLoadBuilder().setSessionCount(sessionCount);
    // Other clients keep the root window running.
    long windowMs = RootWindows.computeMaxWindowMs(ledger.configuration);
    if (rootTimeMs < nowMs) {
      rootTimeMs = rootTimeMs == 0 ? nowMs : nowMs + Math.floorMod(rootTimeMs - nowMs, windowMs);
    }
    runAfter(
        response.hasEndorse() ? rootTimeMs - nowMs : 0,
        () -> super.sendResponse(response, session));
  }

  private void runAfter(long delayMs, Runnable task) {
    loop.schedule(
        delayMs,
        () -> {
          if (loop.getTimeMs() < stallEndMs) {
            runAfter(stallEndMs - loop.getTimeMs(), task);
          } else {
            task.run();
          }
        });
  }
}
