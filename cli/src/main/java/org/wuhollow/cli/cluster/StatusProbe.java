package org.wuhollow.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.MissingNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLConnection;
import java.util.OptionalLong;
import org.wuhollow.cli.cluster.NodeReport.State;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.TlsCredential;

/** Finds the state of one node from its directory lock and its monitoring port. */
final class StatusProbe {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int TIMEOUT_MS = 3000;
  private static final String WILDCARD_HOST = "0.0.0.0";
  private static final String LOOPBACK_HOST = "127.0.0.1";

  private final NodeDirectory directory;
  private final NetworkConfiguration configuration;
  private final NodeSettings settings;
  private final String organization;
  private final String monitoringHost;

  StatusProbe(NodeDirectory directory, NetworkConfiguration configuration) throws IOException {
    this.directory = directory;
    this.configuration = configuration;
    this.settings = directory.loadSettings();
    this.organization = TlsCredential.read(directory.getCredentialFile()).getOrganizationName();
    NodeDefinition definition = configuration.findNode(settings.name());
    String publicHost = definition == null ? LOOPBACK_HOST : definition.getHost();
    this.monitoringHost =
        settings.monitoringHost().equals(WILDCARD_HOST) ? publicHost : settings.monitoringHost();
  }

  NodeReport fetchReport() throws IOException {
    OptionalLong localPid = DirectoryLock.findOwnerPid(directory.path());
    // Without the lock, whatever listens on a loopback port is not this node.
    boolean mayRun = localPid.isPresent() || !monitoringHost.equals(LOOPBACK_HOST);
    JsonNode status = mayRun ? fetchStatus() : MissingNode.getInstance();
    State state = State.DOWN;
    if (status.path("state").asText().equals("ready")) {
      state = State.READY;
    } else if (localPid.isPresent() || !status.isMissingNode()) {
      state = State.RECOVERING;
    }
    return new NodeReport(
        directory.path().getFileName().toString(),
        settings.role(),
        organization,
        state,
        localPid.isPresent() ? localPid.getAsLong() : null,
        directory.getDataDirectory().toString(),
        status.hasNonNull("height") ? status.path("height").asLong() : null,
        status.path("commit_hash").textValue(),
        status.path("leader").asBoolean(),
        status.isMissingNode() ? null : status.path("release").asText(Release.UNREPORTED.name()),
        status.has("rules_version") ? status.path("rules_version").asInt() : null,
        createUri("/metrics").toString(),
        status.has("details") ? status.path("details") : JSON.createObjectNode());
  }

  /** As {@link #fetchReport}, but also asks at the node's address, which can be another host's. */
  NodeReport fetchReportFromAnyHost() throws IOException {
    NodeReport local = fetchReport();
    HeadResponse head =
        local.state() == State.DOWN
            ? RemoteNodeProbe.fetchHead(directory, configuration).orElse(null)
            : null;
    if (head == null) {
      return local;
    }
    boolean isReady = head.getIsCurrent() && !head.getIsRecovering() && !head.getIsWarmingUp();
    return new NodeReport(
        local.name(),
        local.role(),
        organization,
        isReady ? State.READY : State.RECOVERING,
        null,
        local.dataDirectory(),
        head.hasHead() ? BlockHeader.decode(head.getHead().getHeader()).height() : 0,
        null,
        false,
        null,
        null,
        local.metricsUrl(),
        local.details());
  }

  private JsonNode fetchStatus() {
    try {
      URLConnection connection = createUri("/status").toURL().openConnection(Proxy.NO_PROXY);
      connection.setConnectTimeout(TIMEOUT_MS);
      connection.setReadTimeout(TIMEOUT_MS);
      try (InputStream body = connection.getInputStream()) {
        JsonNode status = JSON.readTree(body);
        return status.path("name").asText().equals(settings.name())
            ? status
            : MissingNode.getInstance();
      }
    } catch (IOException e) {
      return MissingNode.getInstance();
    }
  }

  private URI createUri(String path) {
    try {
      return new URI("http", null, monitoringHost, settings.monitoringPort(), path, null, null);
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException("'" + monitoringHost + "' is not a valid host name", e);
    }
  }
}
