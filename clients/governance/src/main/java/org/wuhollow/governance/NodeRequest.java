package org.wuhollow.governance;

import java.util.LinkedHashMap;
import java.util.Map;
import org.wuhollow.core.config.ConfigurationValidator;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.generator.NodeAddress;

/**
 * A node that a member is about to create.
 *
 * @param settings overrides for its {@code node.yaml}
 */
public record NodeRequest(
    String name, NodeRole role, Endpoint endpoint, String site, Map<String, String> settings) {
  public NodeRequest {
    ConfigurationValidator.requireName("node", name);
  }

  Map<String, Object> createSettings() {
    Map<String, Object> values = new LinkedHashMap<>();
    values.put("name", name);
    // A placeholder until a configuration admits the node.
    values.put("node_id", Integer.MAX_VALUE);
    values.put("role", role);
    values.put(
        "listen_host",
        endpoint.host().equals(NodeAddress.LOOPBACK_HOST) ? NodeAddress.LOOPBACK_HOST : "0.0.0.0");
    values.put("listen_port", endpoint.port());
    values.put("monitoring_port", endpoint.port() + 1);
    values.putAll(settings);
    return values;
  }
}
