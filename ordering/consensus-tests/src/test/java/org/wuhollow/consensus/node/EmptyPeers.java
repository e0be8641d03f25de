package org.wuhollow.consensus.node;

import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.transport.RpcServer;

/**
 * Stands in for a network's peers. Each holds no block, and acknowledges and forgets any marker.
 */
public final class EmptyPeers implements AutoCloseable {
  private final List<NodeContext> contexts = new ArrayList<>();
  private final List<RpcServer> servers = new ArrayList<>();

  public EmptyPeers(ClusterDirectory cluster) throws IOException {
    for (NodeDefinition peer : cluster.loadGenesisConfiguration().getPeers()) {
      contexts.add(NodeContext.open(cluster.getNode(peer.getName())));
      servers.add(contexts.getLast().startServer(createServices()));
    }
  }

  static List<BindableService> createServices() {
    return List.of(
        new MarkerServiceGrpc.MarkerServiceImplBase() {
          @Override
          public void exchangeMarker(
              OptionalMarker request, StreamObserver<OptionalMarker> responses) {
            responses.onNext(request);
            responses.onCompleted();
          }
        },
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
            responses.onNext(HeadResponse.getDefaultInstance());
            responses.onCompleted();
          }
        });
  }

  /** Returns an observer that ignores the end of its stream. */
  static <T> StreamObserver<T> createObserver(Consumer<T> consumer) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T value) {
        consumer.accept(value);
      }

      @Override
      public void onError(Throwable cause) {}

      @Override
      public void onCompleted() {}
    };
  }

  @Override
  public void close() {
    servers.forEach(RpcServer::close);
    contexts.forEach(NodeContext::close);
  }
}
