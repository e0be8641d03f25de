package org.wuhollow.client.routing;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.wuhollow.client.connection.Connector;
import org.wuhollow.client.connection.OrdererConnection;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SubmitResponse;

/** An orderer's connection, its health, and the commit latency of the bundles sent through it. */
public final class Orderer {
  private final EventLoop loop;
  private final NodeDefinition definition;
  private final NodeHealth health = new NodeHealth();
  private final LatencyEstimator commitLatency = new LatencyEstimator();
  private final OrdererConnection connection;
  private long lastDisconnectMs = -1;
  private long lastCommitMs = -1;
  private long latestCommittedSendTimeMs = -1;

  Orderer(EventLoop loop, Connector connector, NodeDefinition definition) {
    this.loop = loop;
    this.definition = definition;
    this.connection = new OrdererConnection(loop, connector, definition, this::onDisconnect);
  }

  public NodeDefinition getDefinition() {
    return definition;
  }

  public void submitBundle(ByteString bundle, Consumer<SubmitResponse> handler) {
    connection.submitBundle(bundle, handler);
  }

  /** Sends bundles elsewhere until a trial bundle commits through this orderer. */
  public void suspend() {
    health.recordFailure(loop.getTimeMs());
  }

  public boolean hasDisconnectedSince(long timeMs) {
    return lastDisconnectMs >= timeMs;
  }

  /**
   * Returns whether a bundle sent at {@code sendTimeMs} seems to wait in a queue: earlier bundles
   * have committed since {@code sinceMs}, and no later one has overtaken it.
   */
  public boolean isWorkingThroughQueue(long sendTimeMs, long sinceMs) {
    return lastCommitMs >= sinceMs && !hasCommittedBundleSentAfter(sendTimeMs);
  }

  boolean hasCommittedBundleSentAfter(long timeMs) {
    return latestCommittedSendTimeMs > timeMs;
  }

  void recordCommit(long sendTimeMs) {
    lastCommitMs = loop.getTimeMs();
    latestCommittedSendTimeMs = Math.max(latestCommittedSendTimeMs, sendTimeMs);
    commitLatency.recordSample(lastCommitMs - sendTimeMs);
  }

  NodeHealth getHealth() {
    return health;
  }

  LatencyEstimator getCommitLatency() {
    return commitLatency;
  }

  void close(String reason) {
    connection.close(reason);
  }

  private void onDisconnect() {
    lastDisconnectMs = loop.getTimeMs();
    suspend();
  }
}
