package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.node.generator.NodeAddress;

/**
 * Reserves loopback ports in the range that the kernel gives to outgoing connections. Any other
 * free port may be that of a node which is stopped or starting.
 *
 * <p>Each reservation is a bound socket that does not listen. Linux then assigns its port to nobody
 * else, but lets a server with {@code SO_REUSEADDR} listen on it.
 */
final class ScratchPorts implements AutoCloseable {
  private final ResourceStack reservations = new ResourceStack();

  Map<String, NodeAddress> reserveAddresses(List<String> nodeNames) throws IOException {
    Map<String, NodeAddress> addresses = new HashMap<>();
    for (String name : nodeNames) {
      addresses.put(
          name, new NodeAddress(NodeAddress.LOOPBACK_HOST, reservePort(), reservePort(), null));
    }
    return addresses;
  }

  private int reservePort() throws IOException {
    var socket = new Socket();
    reservations.push(socket);
    socket.setReuseAddress(true);
    socket.bind(new InetSocketAddress(InetAddress.ofLiteral(NodeAddress.LOOPBACK_HOST), 0));
    return socket.getLocalPort();
  }

  @Override
  public void close() {
    reservations.close();
  }
}
