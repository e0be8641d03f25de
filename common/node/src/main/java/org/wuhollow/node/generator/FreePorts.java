package org.wuhollow.node.generator;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.channels.DatagramChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Reserves unused loopback ports below the range that Linux gives to outgoing connections.
 *
 * <p>A TCP port is unbound until its node has started, and again during each restart. So that no
 * other caller, in any process, gets it in that interval, the ports are divided into blocks, and a
 * UDP socket on the first port of a block is its lock. The lock lasts until this process exits.
 */
public final class FreePorts {
  private static final int FIRST_PORT = 20000;
  private static final int END_PORT = 32768;
  private static final int PORTS_PER_BLOCK = 4;
  private static final int MAX_ATTEMPTS = 1000;

  private static final List<DatagramChannel> heldLocks = new ArrayList<>();

  private FreePorts() {}

  /** Reserves {@code count} consecutive free ports, and returns the first. */
  public static synchronized int findRange(int count) throws IOException {
    int startCount = (END_PORT - FIRST_PORT - count) / PORTS_PER_BLOCK + 1;
    for (int attempt = 0; startCount > 0 && attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = FIRST_PORT + PORTS_PER_BLOCK * ThreadLocalRandom.current().nextInt(startCount);
      if (tryReserveRange(basePort, count)) {
        return basePort;
      }
    }
    throw new IOException(
        String.format(
            Locale.ROOT,
            "found no %d consecutive free ports from %d to %d",
            count,
            FIRST_PORT,
            END_PORT));
  }

  static synchronized boolean tryReserveRange(int basePort, int count) throws IOException {
    List<DatagramChannel> locks = new ArrayList<>();
    boolean isReserved = false;
    try {
      for (int port = basePort; port < basePort + count; port += PORTS_PER_BLOCK) {
        locks.add(DatagramChannel.open());
        locks.getLast().bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
      }
      // Probed only under the locks, since a probe would make the owner's bind fail.
      isReserved = IntStream.range(basePort, basePort + count).allMatch(FreePorts::isFree);
      return isReserved;
    } catch (BindException e) {
      return false;
    } finally {
      if (isReserved) {
        heldLocks.addAll(locks);
      } else {
        for (DatagramChannel lock : locks) {
          lock.close();
        }
      }
    }
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
