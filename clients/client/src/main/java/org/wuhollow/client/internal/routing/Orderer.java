package org.wuhollow.client.internal.routing;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.connection.OrdererConnection;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SubmitResponse;

/**
 * An orderer's connection and condition. An orderer can accept a bundle and then drop or delay it,
 * so its score is the time to the commit, and its probe is a real bundle.
 */
public final class Orderer extends Node {
  private static final Backoff PROBE_BACKOFF = new Backoff(1_000, 32_000);

  private final OrdererConnection connection;
  private final Consumer<Orderer> disconnectListener;
  private final QueueReport queueReport = new QueueReport();
  private long lastDisconnectMs = -1;
  private long lastCommitTimeMs = -1;
  private long latestCommittedSendTimeMs = -1;

  /** The time of the first submission after the last response. */
  private long silenceStartMs = Long.MAX_VALUE;

  Orderer(
      EventLoop loop,
      Connector connector,
      NodeDefinition definition,
      Consumer<Orderer> disconnectListener) {
    super(loop, definition, PROBE_BACKOFF);
    this.disconnectListener = disconnectListener;
    this.connection = new OrdererConnection(loop, connector, definition, this::onDisconnect);
  }

  public void submitBundle(
      ByteString bundle, long configurationNumber, Consumer<SubmitResponse> handler) {
    silenceStartMs = Math.min(silenceStartMs, loop.getTimeMs());
    // Unanswered submissions show a queue a second before any commit does.
    NodeScore.Measurement measurement = score.startMeasurement(loop.getTimeMs());
    connection.submitBundle(
        bundle,
        configurationNumber,
        response -> {
          measurement.discard();
          silenceStartMs = Long.MAX_VALUE;
          handler.accept(response);
        });
  }

  /** Sends a larger share of the bundles elsewhere. */
  public void recordOverload() {
    breaker.recordOverload(loop.getTimeMs());
  }

  /** Records how long a bundle waits until this orderer orders it, by its answer. */
  public void recordQueueTime(long queueTimeMs) {
    queueReport.recordQueueTime(queueTimeMs, loop.getTimeMs());
  }

  long getReportedQueueMs() {
    return queueReport.getQueueTimeMs(loop.getTimeMs());
  }

  /** Returns whether a response has been due since {@code timeMs}, and none has arrived. */
  public boolean isSilentSince(long timeMs) {
    return silenceStartMs <= timeMs;
  }

  public boolean hasDisconnectedSince(long timeMs) {
    return lastDisconnectMs >= timeMs;
  }

  /** Returns whether a bundle that was sent here after {@code timeMs} has committed. */
  public boolean hasCommittedBundleSentAfter(long timeMs) {
    return latestCommittedSendTimeMs > timeMs;
  }

  public long getLastCommitTimeMs() {
    return lastCommitTimeMs;
  }

  /** Records the commit of a bundle whose only accepted copy was sent at {@code sendTimeMs}. */
  public void recordCommit(long sendTimeMs) {
    long nowMs = loop.getTimeMs();
    latestCommittedSendTimeMs = Math.max(latestCommittedSendTimeMs, sendTimeMs);
    lastCommitTimeMs = nowMs;
    score.recordSample(nowMs - sendTimeMs, nowMs);
    breaker.recordSuccess(sendTimeMs, nowMs);
  }

  @Override
  boolean isProbeCheap() {
    return false;
  }

  public void releaseIdleConnection() {
    connection.releaseIfIdle();
  }

  void openConnection() {
    connection.connect();
  }

  void close(String reason) {
    connection.close(reason);
  }

  private void onDisconnect() {
    lastDisconnectMs = loop.getTimeMs();
    recordFailure();
    disconnectListener.accept(this);
  }
}
