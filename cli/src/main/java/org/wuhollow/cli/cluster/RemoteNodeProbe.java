package org.wuhollow.cli.cluster;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.time.Clock;
import java.time.Duration;
import java.util.Optional;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.Transport;

/** Finds a node that runs from a copy of its directory, as on another host. */
final class RemoteNodeProbe {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private RemoteNodeProbe() {}

  /** Returns nothing unless the process at the node's address proves to be that node. */
  static Optional<HeadResponse> fetchHead(
      NodeDirectory directory, NetworkConfiguration configuration) throws IOException {
    NodeDefinition node = configuration.findNode(directory.loadSettings().name());
    if (node == null || !isPortOpen(node)) {
      return Optional.empty();
    }
    try (var transport =
        new Transport(directory.getCredentialFile(), () -> configuration, Clock.systemUTC())) {
      return Optional.of(
          DeliveryServiceGrpc.newBlockingStub(transport.getChannel(node.getId()))
              .withDeadlineAfter(TIMEOUT)
              .getHead(HeadRequest.newBuilder().setNeedsReceivedHead(true).build()));
    } catch (StatusRuntimeException _) {
      return Optional.empty();
    }
  }

  /** Saves the start of a transport for each node that is down. */
  private static boolean isPortOpen(NodeDefinition node) {
    try (var socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(
          new InetSocketAddress(node.getHost(), node.getPort()), (int) TIMEOUT.toMillis());
      return true;
    } catch (IOException _) {
      return false;
    }
  }
}
