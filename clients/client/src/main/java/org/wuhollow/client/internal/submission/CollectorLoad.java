package org.wuhollow.client.internal.submission;

import java.util.Collection;
import org.wuhollow.client.internal.admission.CreditController;
import org.wuhollow.client.internal.admission.GradientLimit;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.SessionResponse;

/** Counts what a collector holds, and derives its clients' credit and window from that. */
final class CollectorLoad implements Peer.Listener {
  private static final int MAX_OPERATION_COUNT = 65_536;
  private static final long MAX_RETAINED_BYTES = Runtime.getRuntime().maxMemory() / 8;
  private static final long CREDIT_INTERVAL_MS = 50;
  // Credits keep the clients near the limit. This stops those that have none yet, or ignore it.
  private static final int MAX_LIMIT_FACTOR = 2;
  private static final int MAX_CLIENT_WINDOW_MS = 200;
  // Each request takes four messages. Above this rate, the window grows.
  private static final int FREE_REQUESTS_PER_SECOND = 300;
  private static final int EXCESS_REQUESTS_PER_WINDOW_MS = 3;
  private static final double REQUEST_RATE_TIME_CONSTANT_MS = 1_000;
  // At this window, even clients that always have operations make only 330 requests a second.
  private static final int WINDOW_MS_PER_CLIENT = 3;
  // A busy network needs fewer signatures, and each request costs its endorsers one.
  private static final int NETWORK_RATE_PER_WINDOW_MS = 300;
  // A round costs two messages for each endorsing member, so it slows down with the clients.
  private static final int ROUNDS_PER_CLIENT_WINDOW = 3;

  private final Topology topology;
  private final EventLoop loop;
  private final LoadAdvice advice;
  private final Collection<CollectorSession> sessions;
  private final GradientLimit limit;
  private final CreditController credits = new CreditController();
  private final DecayingRate requestRate = new DecayingRate(REQUEST_RATE_TIME_CONSTANT_MS);
  private int operationCount;
  private long retainedBytes;
  private long creditTimeMs;

  CollectorLoad(Topology topology, LoadAdvice advice, Collection<CollectorSession> sessions) {
    this.topology = topology;
    this.loop = topology.getLoop();
    this.limit = new GradientLimit(loop, topology::getReportedQueueMs);
    this.advice = advice;
    this.sessions = sessions;
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    topology.startStallRecovery(limit.recordHeight(response.getHeight()));
  }

  /** The only assignment of a remote operation's state. */
  void changeState(RemoteOperation operation, OperationState next, boolean isVerdict) {
    OperationState previous = operation.state;
    operation.state = next;
    if (next.isInFlight() && !previous.isInFlight()) {
      operation.permit.acquire(limit, loop.getTimeMs());
      operation.session.inFlightCount++;
    } else if (previous.isInFlight() && !next.isInFlight()) {
      operation.permit.release(limit, loop.getTimeMs(), isVerdict);
      operation.session.inFlightCount--;
    }
    if (previous == OperationState.IDLE) {
      operationCount++;
      operation.session.addOperation(operation);
      setRetainedBytes(operation, 2L * operation.message.getSerializedSize());
    } else if (next == OperationState.DONE) {
      operationCount--;
      operation.session.removeOperation(operation);
      setRetainedBytes(operation, 0);
    }
  }

  void setRetainedBytes(RemoteOperation operation, long byteCount) {
    retainedBytes += byteCount - operation.retainedBytes;
    operation.retainedBytes = byteCount;
  }

  long getFreeBytes() {
    return Math.max(0, MAX_RETAINED_BYTES - retainedBytes);
  }

  void recordRequest() {
    requestRate.add(1, loop.getTimeMs());
  }

  boolean admitsRequest(CollectorSession session) {
    return operationCount < MAX_OPERATION_COUNT
        && getFreeBytes() > 0
        && (limit.getInFlightCount() < MAX_LIMIT_FACTOR * limit.getLimit()
            || session.inFlightCount < computeCredit());
  }

  /** Returns the collector's own bundling window, and adapts the limit's target to it. */
  long updateWindow(NetworkConfiguration configuration, boolean isOverloaded) {
    long windowMs =
        Math.max(
            advice.computeWindowMs(operationCount),
            computeClientWindowMs(isOverloaded) / ROUNDS_PER_CLIENT_WINDOW);
    advice.updateTarget(limit, windowMs, configuration, topology.getOwnGroup());
    return windowMs;
  }

  int computeCredit() {
    long nowMs = loop.getTimeMs();
    if (nowMs >= creditTimeMs) {
      creditTimeMs = nowMs + CREDIT_INTERVAL_MS;
      credits.updateCredit(
          limit,
          sessions.stream()
              .mapToInt(session -> session.inFlightCount)
              .filter(count -> count > 0)
              .summaryStatistics(),
          nowMs);
    }
    return credits.getCredit();
  }

  int computeClientWindowMs(boolean isOverloaded) {
    int maxWindowMs = Math.min(MAX_CLIENT_WINDOW_MS, WINDOW_MS_PER_CLIENT * sessions.size());
    int excessRate = (int) requestRate.getPerSecond(loop.getTimeMs()) - FREE_REQUESTS_PER_SECOND;
    int windowMs =
        Math.max(
            excessRate / EXCESS_REQUESTS_PER_WINDOW_MS,
            advice.getNetworkRate() / NETWORK_RATE_PER_WINDOW_MS);
    return isOverloaded || limit.isShedding() ? maxWindowMs : Math.min(maxWindowMs, windowMs);
  }
}
