package org.wuhollow.node.generator;

import org.jspecify.annotations.Nullable;

/**
 * Where a generated node runs.
 *
 * @param site overrides the site of the node's organization, unless null
 */
public record NodeAddress(String host, int port, int monitoringPort, @Nullable String site) {
  public static final String LOOPBACK_HOST = "127.0.0.1";

  /** Returns the address of the node at {@code nodeIndex}, which takes two consecutive ports. */
  public static NodeAddress onLoopback(int basePort, int nodeIndex) {
    return new NodeAddress(
        LOOPBACK_HOST, basePort + 2 * nodeIndex, basePort + 2 * nodeIndex + 1, null);
  }
}
