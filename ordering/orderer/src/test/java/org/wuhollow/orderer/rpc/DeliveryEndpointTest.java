package org.wuhollow.orderer.rpc;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Clock;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.testsupport.FakeServerStream;
import org.wuhollow.transport.CallerIdentity;

class DeliveryEndpointTest {
  private final AtomicInteger readCount = new AtomicInteger();
  private final CompletableFuture<Void> diskRelease = new CompletableFuture<>();

  /** Has block 1 on disk, and block 2 in memory. */
  private final class SlowSource implements BlockSource {
    @Override
    public SignedHeader getHeadHeader() {
      return SignedHeader.getDefaultInstance();
    }

    @Override
    public long getHeight() {
      return 2;
    }

    @Override
    public Block findUpdateBlockAfter(long number) {
      return null;
    }

    @Override
    public long getFirstHeight() {
      return 1;
    }

    @Override
    public Block findCachedBlock(long height) {
      return height == 2 ? Block.getDefaultInstance() : null;
    }

    @Override
    public Block readBlock(long height) {
      diskRelease.join();
      readCount.incrementAndGet();
      return Block.getDefaultInstance();
    }
  }

  @Test
  void replacedStreamLeavesNoScheduledRead() {
    NetworkConfiguration configuration = TestNetworks.createGenesis("bft", 4, limits -> limits);
    try (var loop = new EventLoop(Clock.systemUTC(), _ -> {});
        var endpoint =
            new DeliveryEndpoint(
                1,
                new SlowSource(),
                null,
                waste -> waste,
                () -> configuration,
                loop,
                new OrdererMetrics(new SimpleMeterRegistry()))) {
      for (int index = 0; index < 100; index++) {
        openStream(endpoint, 998, 1);
        // Streams start in order, so the read above is scheduled once this one has its block.
        openStream(endpoint, 999, 2).awaitFirstMessage();
      }
      FakeServerStream<Block> lastStream = openStream(endpoint, 998, 1);
      diskRelease.complete(null);

      lastStream.awaitFirstMessage();
      assertThat(readCount).as("the running read and the last one").hasValueLessThanOrEqualTo(2);
    }
  }

  private static FakeServerStream<Block> openStream(
      DeliveryEndpoint endpoint, int nodeId, long startHeight) {
    var stream = new FakeServerStream<Block>();
    Context.current()
        .withValue(CallerIdentity.CONTEXT_KEY, new CallerIdentity(1, nodeId))
        .run(
            () ->
                endpoint.deliver(
                    DeliverRequest.newBuilder().setStartHeight(startHeight).build(), stream));
    return stream;
  }
}
