package org.wuhollow.client.reader;

/**
 * A node's answer to a head request.
 *
 * @param role {@code peer} or {@code orderer}
 * @param height 0 if the node is down
 * @param commitHash hexadecimal; empty for an orderer or a node that is down
 * @param isWarmingUp whether the state is {@code RECOVERING} only because of the node's warm-up
 */
public record NodeHead(
    String name,
    String role,
    String organization,
    State state,
    long height,
    String commitHash,
    boolean isWarmingUp) {
  /** {@code DOWN} means that the node did not answer in time. */
  public enum State {
    READY,
    RECOVERING,
    DOWN
  }

  /** A node serves during its warm-up, although it is not ready. */
  public boolean isServing() {
    return state == State.READY || isWarmingUp;
  }
}
