package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.grpc.stub.StreamObserver;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.peer.fixture.Conditions;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;

class KeeperMonitorTest {
  private final AtomicInteger requestCount = new AtomicInteger();
  private volatile HeadResponse keeperHead = HeadResponse.getDefaultInstance();
  private volatile long nowSeconds;

  @Test
  void fallbackLastsUntilTheHistoryOfAReadyKeeperIsCurrent(@TempDir Path directory)
      throws Exception {
    ClusterDirectory cluster =
        NetworkGenerator.generate(
            directory.resolve("cluster"),
            new NetworkSpecification()
                .setOrganizationCount(1)
                .setPeersPerOrganization(3)
                .setOrdererCount(1));
    List<NodeDefinition> peers = cluster.loadGenesisConfiguration().getPeers();
    try (NodeContext self = NodeContext.open(cluster.getNode(peers.get(0).getName()));
        NodeContext keeper = NodeContext.open(cluster.getNode(peers.get(1).getName()))) {
      keeper.startServer(List.of(new ScriptedKeeper()));
      var monitor =
          new KeeperMonitor(
              self,
              peers.getFirst().getOrganizationId(),
              new Ticker() {
                @Override
                public long read() {
                  return TimeUnit.SECONDS.toNanos(nowSeconds);
                }
              });
      assertThat(monitor.areKeepersAbsent()).isFalse();
      nowSeconds = 10;
      assertThat(monitor.areKeepersAbsent()).isTrue();

      keeperHead = HeadResponse.newBuilder().setIsCurrent(true).setIsHistoryBehind(true).build();
      requestCount.set(0);
      Conditions.waitUntil(
          "the keeper has been asked several times",
          () -> {
            assertThat(monitor.areKeepersAbsent()).isTrue();
            return requestCount.get() >= 3;
          });

      keeperHead = HeadResponse.newBuilder().setIsCurrent(true).build();
      Conditions.waitUntil("the fallback ends", () -> !monitor.areKeepersAbsent());
    }
  }

  private final class ScriptedKeeper extends DeliveryServiceGrpc.DeliveryServiceImplBase {
    @Override
    public void getHead(HeadRequest request, StreamObserver<HeadResponse> responses) {
      requestCount.incrementAndGet();
      responses.onNext(keeperHead);
      responses.onCompleted();
    }
  }
}
