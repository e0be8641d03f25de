package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import org.junit.jupiter.api.Test;

class AllocationFailureHandlerTest {
  @Test
  void failedAllocationClosesTheSocketWithoutReachingHttp2() throws Exception {
    var socket = new EmbeddedChannel();
    AllocationFailureHandler.installOn(socket);
    socket.pipeline().addLast(SslContextBuilder.forClient().build().newHandler(socket.alloc()));
    socket.writeInbound(Unpooled.EMPTY_BUFFER);

    socket.pipeline().fireExceptionCaught(new IllegalStateException("another failure"));
    assertThatThrownBy(socket::checkException).hasMessage("another failure");
    assertThat(socket.isOpen()).isTrue();

    socket
        .pipeline()
        .fireExceptionCaught(new OutOfMemoryError("Cannot reserve direct buffer memory"));
    assertThat(socket.isOpen()).isFalse();
    socket.checkException();
  }
}
