package org.wuhollow.node.generator;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds unused loopback ports below the range that Linux gives to outgoing connections. */
public final class FreePorts {
  private static final int FIRST_PORT = 20000;
  private static final int END_PORT = 32768;
  private static final int MAX_ATTEMPTS = 1000;

  /** Advances, so that a range that this process has not bound yet is not returned again. */
  private static int nextPort = ThreadLocalRandom.current().nextInt(FIRST_PORT, END_PORT);

  private FreePorts() {}

  /** Returns the first of {@code count} consecutive ports that are free now. */
  public static synchronized int findRange(int count) throws IOException {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort = nextPort + count > END_PORT ? FIRST_PORT : nextPort;
      nextPort = basePort + count;
      if (IntStream.range(basePort, basePort + count).allMatch(FreePorts::isFree)) {
        return basePort;
      }
    }
    throw new IOException(
        "found no %d consecutive free ports from %d to %d".formatted(count, FIRST_PORT, END_PORT));
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
