package org.wuhollow.peer;

import io.grpc.BindableService;
import java.io.IOException;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.ReplayListener;
import org.wuhollow.peer.marker.MarkerService;
import org.wuhollow.peer.sync.LogDeliveryService;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.RpcServer;

/**
 * A peer's gRPC port. After a crash it opens before the replay, with only what restarted orderers
 * wait for: their markers, the last header and the last blocks. The other services join on the same
 * connections. See journal/peer-start.md.
 */
final class PeerServer implements ReplayListener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(PeerServer.class);

  private record PartialServer(RpcServer server, MarkerService markers) {}

  private final NodeContext context;
  private final UnaryOperator<BindableService> serviceDecorator;
  private final ResourceStack resources = new ResourceStack();
  private volatile @Nullable PartialServer partial;

  PeerServer(NodeContext context, UnaryOperator<BindableService> serviceDecorator) {
    this.context = context;
    this.serviceDecorator = serviceDecorator;
  }

  @Override
  public void onReplayStart(Ledger ledger) throws IOException {
    NodeDefinition self = ledger.getConfiguration().findPeer(context.getNodeId());
    if (self == null) {
      return;
    }
    LogDeliveryService delivery =
        LogDeliveryService.createIfPossible(self.getId(), ledger).orElse(null);
    if (delivery == null) {
      return;
    }
    resources.push(delivery);
    context.setConfiguration(ledger.getConfiguration());
    MarkerService markers = createMarkers(self);
    RpcServer server =
        context.startPartialServer(
            Stream.<BindableService>of(markers, delivery).map(serviceDecorator).toList());
    resources.push(server);
    partial = new PartialServer(server, markers);
    LOG.info("Serving orderers during the replay");
  }

  @Override
  public void onReplayFailure() {
    close();
  }

  /** Serves {@code services} and the markers, each behind {@code accessPolicy}. */
  void serveAll(
      NodeDefinition self,
      List<BindableService> services,
      UnaryOperator<BindableService> accessPolicy)
      throws IOException {
    PartialServer listening = partial;
    List<BindableService> allServices =
        Stream.concat(
                Stream.of(listening == null ? createMarkers(self) : listening.markers()),
                services.stream())
            .map(serviceDecorator)
            .map(accessPolicy)
            .toList();
    if (listening == null) {
      resources.push(context.startServer(allServices));
    } else {
      context.completeServer(listening.server(), allServices);
    }
  }

  private MarkerService createMarkers(NodeDefinition self) {
    var markers = new MarkerService(context, self.getOrganizationId());
    resources.push(markers);
    return markers;
  }

  /** Closes the port. It can be opened again. */
  @Override
  public void close() {
    partial = null;
    resources.close();
  }
}
