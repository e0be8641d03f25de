package org.wuhollow.client.internal.routing;

import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.NodeDefinition;

/** What the client knows about the condition of a peer or an orderer. */
public abstract sealed class Node permits Peer, Orderer {
  final EventLoop loop;
  final NodeScore score = new NodeScore();
  final CircuitBreaker breaker = new CircuitBreaker();
  private final NodeDefinition definition;
  private final Backoff probeBackoff;
  private int probeCount;
  private long nextProbeTimeMs;

  Node(EventLoop loop, NodeDefinition definition, Backoff probeBackoff) {
    this.loop = loop;
    this.definition = definition;
    this.probeBackoff = probeBackoff;
  }

  public NodeDefinition getDefinition() {
    return definition;
  }

  /** Sends requests elsewhere until a probe of this node succeeds. */
  public void recordFailure() {
    if (!breaker.isOpen()) {
      deferProbe();
    }
    breaker.recordFailure(loop.getTimeMs());
  }

  long getLatencyMs() {
    return score.getLatencyMs(loop.getTimeMs());
  }

  long getCostMs() {
    return score.getCostMs(loop.getTimeMs());
  }

  /** Returns the share of the requests offered to this node that it keeps, from 0 to 1. */
  double getShare() {
    return breaker.getAdmittedShare(loop.getTimeMs());
  }

  /** Returns false if a probe of this node can delay an operation. */
  abstract boolean isProbeCheap();

  /** Returns true if the caller may probe this node now. */
  boolean tryStartProbe() {
    if (loop.getTimeMs() < nextProbeTimeMs) {
      return false;
    }
    deferProbe();
    return true;
  }

  /**
   * A success does not reset the backoff, which bounds the harm of a node that passes only probes.
   */
  private void deferProbe() {
    long nowMs = loop.getTimeMs();
    if (nowMs - nextProbeTimeMs > probeBackoff.maxMs()) {
      probeCount = 0;
    }
    nextProbeTimeMs = nowMs + probeBackoff.getDelayMs(probeCount++);
  }
}
