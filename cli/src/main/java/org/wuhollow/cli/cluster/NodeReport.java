package org.wuhollow.cli.cluster;

import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import org.jspecify.annotations.Nullable;
import org.wuhollow.node.NodeRole;

/**
 * One node in {@code cluster status}. A value that is unknown because the node does not respond is
 * null, and so is the height of a node that is opening its stored blocks.
 *
 * @param rulesVersion the version in force, which a node before release 0.4.0 does not report
 */
public record NodeReport(
    String name,
    NodeRole role,
    String organization,
    State state,
    @Nullable Long pid,
    String dataDirectory,
    @Nullable Long height,
    @Nullable String commitHash,
    boolean leader,
    @Nullable String release,
    @Nullable Integer rulesVersion,
    String metricsUrl,
    JsonNode details) {

  public enum State {
    @JsonProperty("ready")
    READY,
    /** The process runs, but is not ready or does not respond. */
    @JsonProperty("recovering")
    RECOVERING,
    @JsonProperty("down")
    DOWN
  }

  /** Returns whether the node runs, but not from this directory. */
  @JsonIgnore
  public boolean isRemote() {
    return state != State.DOWN && pid == null;
  }

  public boolean hasResponded() {
    return height != null || !details.isEmpty();
  }
}
