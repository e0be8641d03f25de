package org.wuhollow.node;

import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a running node reports at {@code /status}.
 *
 * @param isReady false while the node recovers
 * @param commitHash in hexadecimal, at {@code height}; null on an orderer
 * @param isLeader whether this node is the orderers' leader
 * @param details further JSON-serializable values, such as the nodes that this one waits for
 */
public record NodeStatus(
    boolean isReady,
    long height,
    @Nullable String commitHash,
    boolean isLeader,
    Map<String, ?> details) {
  /** The height of a node that has not opened its stored blocks. */
  public static final long UNKNOWN_HEIGHT = -1;

  public static final NodeStatus STARTING =
      new NodeStatus(false, UNKNOWN_HEIGHT, null, false, Map.of("phase", "starting"));

  public boolean hasHeight() {
    return height != UNKNOWN_HEIGHT;
  }
}
