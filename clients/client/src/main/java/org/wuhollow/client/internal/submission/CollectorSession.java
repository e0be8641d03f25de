package org.wuhollow.client.internal.submission;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.LatencyEstimator;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.CollectorEvent;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** One client's stream at a {@link Collector}. Only its public methods are thread-safe. */
public final class CollectorSession {
  private final Collector collector;
  private final EventLoop loop;
  private final Consumer<SessionResponse.Builder> sender;
  private final Map<Hash, RemoteOperation> operations = new LinkedHashMap<>();
  private SessionResponse.@Nullable Builder pendingUpdate;

  /** From an offer to the client's disclosure. */
  final LatencyEstimator disclosureLatency = new LatencyEstimator();

  /** The client has missed the wait for its salts, and has sent nothing since. */
  boolean isSilent;

  int inFlightCount;

  CollectorSession(Collector collector, EventLoop loop, Consumer<SessionResponse.Builder> sender) {
    this.collector = collector;
    this.loop = loop;
    this.sender = sender;
  }

  /** Runs {@code onHandled} once the collector's own limits account for the request's memory. */
  public void receiveRequest(SessionRequest request, Runnable onHandled) {
    loop.execute(
        () -> {
          onHandled.run();
          isSilent = false;
          collector.handleRequest(this, request);
        });
  }

  /** Drops the proposals that are not submitted. The collector still orders the others. */
  public void close() {
    loop.execute(() -> collector.closeSession(this));
  }

  @Nullable RemoteOperation findOperation(Hash id) {
    return operations.get(id);
  }

  List<RemoteOperation> listOperations() {
    return List.copyOf(operations.values());
  }

  void addOperation(RemoteOperation operation) {
    operations.put(operation.proposal.transactionId(), operation);
  }

  void removeOperation(RemoteOperation operation) {
    operations.remove(operation.proposal.transactionId());
  }

  void sendEvent(CollectorEvent.Builder event) {
    prepareUpdate().getCollectorBuilder().addEvents(event);
  }

  /** Returns the next message, which leaves after the event loop's current task. */
  SessionResponse.Builder prepareUpdate() {
    if (pendingUpdate == null) {
      pendingUpdate = SessionResponse.newBuilder();
      collector.scheduleFlush(this);
    }
    return pendingUpdate;
  }

  /**
   * Operations that wait for other organizations take no credit, or those could stop all others.
   */
  void flushUpdate(Topology topology, int credit, int windowMs, boolean isStalled) {
    SessionResponse.Builder update = Objects.requireNonNull(pendingUpdate);
    pendingUpdate = null;
    update
        .setHeight(topology.getHeight())
        .setConfigurationNumber(topology.getReportedConfigurationNumber())
        .getCollectorBuilder()
        .setCredit(credit + operations.size() - inFlightCount)
        .setWindowMs(windowMs)
        .setIsOrderingStalled(isStalled);
    sender.accept(update);
  }
}
