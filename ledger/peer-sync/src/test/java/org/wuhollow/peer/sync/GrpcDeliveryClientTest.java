package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;

class GrpcDeliveryClientTest {
  private static final Block BLOCK =
      Block.newBuilder().addPayloads(ByteString.copyFrom(new byte[100_000])).build();

  @Test
  void countsBytesAndClosesALeftConnectionThatDoesNotDrain(@TempDir Path directory)
      throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(2)
                .setPeersPerOrganization(1)
                .setOrdererCount(1));
    List<NodeDefinition> peers = cluster.loadGenesisConfiguration().getPeers();
    try (var self = NodeContext.open(cluster.getNode(peers.getFirst().getName()));
        var source = NodeContext.open(cluster.getNode(peers.getLast().getName()))) {
      source.startServer(List.of(new CongestedSource()));
      var client = new GrpcDeliveryClient(self.getTransport());
      var observer = new FirstBlockObserver(new CompletableFuture<>());
      try (var stream = client.openStream(source.getNodeId(), 1, observer)) {
        stream.requestBlocks(1);

        assertThat(observer.block().get(60, TimeUnit.SECONDS)).isEqualTo(BLOCK);
        assertThat(stream.getReceivedBytes()).isEqualTo(BLOCK.getSerializedSize());
        assertThat(stream.getPartialBytes()).isZero();
      }

      Conditions.waitUntil(
          "the connection is closed",
          () -> self.getTransport().getCounters().closedConnections().sum() == 1);
    }
  }

  private record FirstBlockObserver(CompletableFuture<Block> block)
      implements DeliveryClient.BlockObserver {
    @Override
    public void onBlock(Block received) {
      block.complete(received);
    }

    @Override
    public void onEnd(String reason) {
      block.completeExceptionally(new AssertionError(reason));
    }
  }

  private static final class CongestedSource extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    @Override
    public void deliver(DeliverRequest request, StreamObserver<Block> responses) {
      responses.onNext(BLOCK);
    }

    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {}
  }
}
