package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.ManagedChannel;
import io.grpc.ManagedChannelBuilder;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.NodeDefinition;

class ChannelCacheTest {
  private static final NodeDefinition NODE = NodeDefinition.newBuilder().setId(1).build();

  private final AtomicLong clockMs = new AtomicLong();

  /** A channel without calls never connects. */
  private final ChannelCache cache =
      new ChannelCache(
          _ -> ManagedChannelBuilder.forAddress("127.0.0.1", 0).usePlaintext().build(),
          clockMs::get);

  @Test
  void channelIsReusedUntilItsIdleTimeout() {
    ManagedChannel channel = cache.acquireChannel(NODE);
    cache.releaseChannel(NODE, channel);
    clockMs.addAndGet(ChannelCache.IDLE_TIMEOUT_MS);
    cache.closeIdleChannels();
    assertThat(cache.acquireChannel(NODE)).isSameAs(channel);

    cache.releaseChannel(NODE, channel);
    clockMs.addAndGet(ChannelCache.IDLE_TIMEOUT_MS + 1);
    cache.closeIdleChannels();

    assertThat(channel.isShutdown()).isTrue();
  }

  @Test
  void movedNodeGetsANewChannelAndCloseEndsBoth() {
    ManagedChannel first = cache.acquireChannel(NODE);
    cache.releaseChannel(NODE, first);
    NodeDefinition moved = NODE.toBuilder().setPort(2).build();
    ManagedChannel second = cache.acquireChannel(moved);

    cache.close();
    cache.releaseChannel(moved, second);

    assertThat(second).isNotSameAs(first);
    assertThat(first.isShutdown() && second.isShutdown()).isTrue();
  }
}
