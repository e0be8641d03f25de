package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.NodeHead;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeStatus;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;

/** A reader's view of in-process peers agrees with their own status during a warm-up. */
final class WarmUpReadinessTest {
  @Test
  void peerServesButIsNotReady(@TempDir Path directory) throws IOException {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(3)
                .setPeersPerOrganization(2)
                .setOrdererCount(1));
    try (NodeContext first = NodeContext.open(cluster.getNode("bank1-peer1"));
        NodeContext second = NodeContext.open(cluster.getNode("bank1-peer2"));
        LedgerReader reader = LedgerReader.open(cluster.getOrganizationPath("bank1"))) {
      startWarmUp(first);
      startWarmUp(second);

      assertThat(reader.requireServingPeer()).isEqualTo(NodeHead.State.RECOVERING);
      // A head request can time out on a busy machine, so the expected answers are polled.
      assertTimeoutPreemptively(
          TestCluster.TIMEOUT,
          () -> {
            List<NodeHead> servingHeads;
            do {
              servingHeads = reader.fetchHeads().stream().filter(NodeHead::isServing).toList();
            } while (servingHeads.size() < 2);
            assertThat(servingHeads)
                .extracting(NodeHead::state)
                .containsOnly(NodeHead.State.RECOVERING);

            second.setWarmingUp(false);
            while (reader.requireServingPeer() != NodeHead.State.READY) {
              Thread.sleep(100);
            }
          });
    }
  }

  private static void startWarmUp(NodeContext node) throws IOException {
    node.setStatusSupplier(() -> new NodeStatus(true, 0, null, false, Map.of()));
    node.setWarmingUp(true);
    node.startServer(
        List.of(
            new DeliveryServiceGrpc.DeliveryServiceImplBase() {
              @Override
              public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
                responses.onNext(HeadResponse.newBuilder().setIsCurrent(true).build());
                responses.onCompleted();
              }
            }));
  }
}
