package org.wuhollow.client.internal.grpc;

import io.grpc.ManagedChannel;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Supplier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.transport.Transport;

/**
 * The connector of a collector, on its peer's transport. Each stream has a connection of its own,
 * since the peer's shared ones carry blocks.
 */
public final class PeerConnector extends GrpcConnector {
  private final Set<ManagedChannel> channels = new HashSet<>();

  public PeerConnector(Transport transport, String organizationName) {
    super(transport, organizationName);
  }

  @Override
  public RequestStream<SessionRequest> openSession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    return openIfKnown(() -> openQuerySession(peer, listener), listener);
  }

  @Override
  public RequestStream<SubmitRequest> openSubmitStream(
      NodeDefinition orderer, StreamListener<SubmitResponse> listener) {
    return openIfKnown(() -> super.openSubmitStream(orderer, listener), listener);
  }

  /** The transport follows the peer's ledger, which can be at another configuration. */
  private static <Q> RequestStream<Q> openIfKnown(
      Supplier<RequestStream<Q>> opener, StreamListener<?> listener) {
    try {
      return opener.get();
    } catch (IllegalArgumentException e) {
      listener.onClose(String.valueOf(e.getMessage()));
      return new RequestStream<>() {
        @Override
        public boolean trySend(Q request) {
          return true;
        }

        @Override
        public void close() {}
      };
    }
  }

  @Override
  ManagedChannel createChannel(NodeDefinition node) {
    ManagedChannel channel = super.createChannel(node);
    channels.removeIf(ManagedChannel::isShutdown);
    channels.add(channel);
    return channel;
  }

  @Override
  public void updateConfiguration(NetworkConfiguration configuration) {}

  @Override
  public void close() {
    channels.forEach(ManagedChannel::shutdownNow);
  }
}
