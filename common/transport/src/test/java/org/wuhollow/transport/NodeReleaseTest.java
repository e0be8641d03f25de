package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

final class NodeReleaseTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @Test
  void portIsClosedOnlyIfEveryAddressRefuses() throws IOException {
    InetAddress listening = InetAddress.ofLiteral("127.0.0.2");
    InetAddress closed = InetAddress.ofLiteral("127.0.0.3");
    try (var pausedNode = new ServerSocket(0, 10, listening)) {
      int port = pausedNode.getLocalPort();

      assertThat(NodeRelease.isPortClosed(List.of(listening, closed), port, TIMEOUT)).isFalse();
      assertThat(NodeRelease.isPortClosed(List.of(closed, listening), port, TIMEOUT)).isFalse();
      assertThat(NodeRelease.isPortClosed(List.of(closed), port, TIMEOUT)).isTrue();
    }
  }
}
