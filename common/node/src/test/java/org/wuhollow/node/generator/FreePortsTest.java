package org.wuhollow.node.generator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

final class FreePortsTest {
  @Test
  void reservedPortsCanBeBoundButNotReservedAgain() throws IOException {
    int basePort = FreePorts.findRange(10);

    assertThat(FreePorts.tryReserveRange(basePort, 2)).isFalse();
    assertThat(FreePorts.tryReserveRange(basePort + 8, 2)).isFalse();
    try (ServerSocket socket = new ServerSocket(basePort, 1, InetAddress.getLoopbackAddress())) {
      assertThat(socket.isBound()).isTrue();
    }
  }

  @Test
  void refusesMorePortsThanTheRangeHas() {
    assertThatIOException()
        .isThrownBy(() -> FreePorts.findRange(20_000))
        .withMessageContaining("no 20000 consecutive free ports");
  }
}
