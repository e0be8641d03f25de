package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.nio.NioIoHandler;
import io.netty.handler.ssl.OpenSsl;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class EventLoopsTest {
  @Test
  void endOfOneLoopIsReported() throws Exception {
    var group = new MultiThreadIoEventLoopGroup(2, NioIoHandler.newFactory());
    var failure = new CompletableFuture<Throwable>();
    EventLoops.reportTermination(group, failure::complete);
    try {
      var _ = group.next().shutdownGracefully(0, 0, TimeUnit.SECONDS);

      assertThat(failure.get(60, TimeUnit.SECONDS)).hasMessageContaining("event loop has ended");
    } finally {
      var _ = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
  }

  @Test
  @EnabledOnOs(OS.LINUX)
  void nativeTlsAndEpollAreAvailable() {
    OpenSsl.ensureAvailability();
    Epoll.ensureAvailability();
  }
}
