package org.wuhollow.peer.sync;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.config.StreamAdmission;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.testsupport.EventQueue;

/** The machine and the delivery service of an orderer or a peer in a {@link DeliverySimulation}. */
final class SimulatedNode {
  static final ByteString LATER_CONFIGURATION_HEADER = ByteString.copyFromUtf8("later");

  record Connection(int clientId, int serverId, boolean isForBlocks) {}

  final NodeDefinition definition;
  final StreamAdmission admission;
  final Map<Integer, Runnable> subscribers = new HashMap<>();
  final Map<Connection, Long> lastUseMsByConnection = new HashMap<>();

  /** The share of a reference core that the machine has. */
  double speed = 1;

  /** A node that is down refuses connections, unless it is also silent, as after a power loss. */
  boolean isDown;

  boolean isSilent;
  boolean isWithholding;
  boolean claimsLaterConfigurationToNeighbors;
  boolean isReady;
  BacklogMeter backlog = new BacklogMeter(0);
  ReadLease readLease;
  int sourceId;
  long backlogAgeMs;
  long receivedHeight;
  long committedHeight;
  long headRequestCount;
  long handshakeCount;

  /** The reference-core time that network work has taken from validation. */
  double unchargedWorkMs;

  private final EventQueue events;
  private double networkIdleTimeMs;
  private long pauseEndMs;

  SimulatedNode(NodeDefinition definition, EventQueue events) {
    this.definition = definition;
    this.events = events;
    admission = new StreamAdmission(definition.getId());
  }

  int getId() {
    return definition.getId();
  }

  /** Queues work that has priority over validation, and returns the delay until it is done. */
  long addNetworkWork(double workMs) {
    unchargedWorkMs += workMs;
    networkIdleTimeMs = Math.max(networkIdleTimeMs, (double) events.getTimeMs()) + workMs / speed;
    return Math.round(networkIdleTimeMs) - events.getTimeMs();
  }

  /**
   * Stands for stolen time and for bursts of background threads, which the forwarding threads
   * preempt. {@code speed} accounts for the loss.
   */
  void pause(long durationMs) {
    pauseEndMs = events.getTimeMs() + durationMs;
    networkIdleTimeMs = Math.max(networkIdleTimeMs, events.getTimeMs() + durationMs / 2.0);
  }

  long getRemainingPauseMs() {
    return Math.max(0, pauseEndMs - events.getTimeMs());
  }

  boolean isOpen(Connection connection) {
    Long lastUseMs = lastUseMsByConnection.get(connection);
    return lastUseMs != null && events.getTimeMs() - lastUseMs <= ChannelCache.IDLE_TIMEOUT_MS;
  }

  long countConnections() {
    return lastUseMsByConnection.keySet().stream().filter(this::isOpen).count();
  }

  void publishBlock() {
    receivedHeight++;
    subscribers.values().forEach(Runnable::run);
  }

  /** A header is its height in decimal. */
  HeadResponse getHead(HeadRequest request) {
    headRequestCount++;
    long height = request.getNeedsReceivedHead() ? receivedHeight : committedHeight;
    ByteString header =
        claimsLaterConfigurationToNeighbors && request.getNeedsReceivedHead()
            ? LATER_CONFIGURATION_HEADER
            : ByteString.copyFromUtf8(Long.toString(height));
    return HeadResponse.newBuilder()
        .setNonce(request.getNonce())
        .setIsCurrent(isReady)
        .setFirstHeight(1)
        .setPeakBacklogAgeMs(backlog.getPeakMs())
        .setSourceId(sourceId)
        .setReadLeaseMs(
            readLease == null || request.getNeedsReceivedHead()
                ? 0
                : (int) readLease.getRemainingMs())
        .setHead(SignedHeader.newBuilder().setHeader(header))
        .build();
  }
}
