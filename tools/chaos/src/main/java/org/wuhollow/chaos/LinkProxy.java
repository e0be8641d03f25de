package org.wuhollow.chaos;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Carries the connections that one node opens to another. While blocked, it holds their bytes in
 * both directions and closes nothing, as a network that drops packets does.
 */
final class LinkProxy implements AutoCloseable {
  private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
  private static final int BUFFER_BYTES = 32 << 10;

  private final ServerSocket listener = new ServerSocket(0, 0, LOOPBACK);
  private final int targetPort;
  private final AtomicLong forwardedBytes = new AtomicLong();
  private int blockCount;

  LinkProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    Thread.startVirtualThread(this::acceptConnections);
  }

  int getPort() {
    return listener.getLocalPort();
  }

  int getTargetPort() {
    return targetPort;
  }

  long getForwardedBytes() {
    return forwardedBytes.get();
  }

  /** Overlapping partitions nest: each block needs its own unblock. */
  synchronized void block() {
    blockCount++;
  }

  synchronized void unblock() {
    blockCount--;
    notifyAll();
  }

  private synchronized void waitUntilUnblocked() throws InterruptedException {
    while (blockCount > 0) {
      wait();
    }
  }

  private void acceptConnections() {
    try {
      while (true) {
        Socket source = listener.accept();
        Thread.startVirtualThread(() -> forwardConnection(source));
      }
    } catch (IOException _) {
      // The listener is closed.
    }
  }

  private void forwardConnection(Socket source) {
    try (source) {
      waitUntilUnblocked();
      try (var target = new Socket(LOOPBACK, targetPort)) {
        Thread.startVirtualThread(() -> copyBytes(target, source));
        copyBytes(source, target);
      }
    } catch (IOException | InterruptedException _) {
      // The target is down, which the source learns from the closed connection.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[BUFFER_BYTES];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      InputStream input = source.getInputStream();
      while (true) {
        int length = input.read(buffer);
        waitUntilUnblocked();
        if (length < 0) {
          return;
        }
        target.getOutputStream().write(buffer, 0, length);
        forwardedBytes.addAndGet(length);
      }
    } catch (IOException | InterruptedException _) {
      // One end has disconnected; closing both sockets notifies the other.
    }
  }

  /** Open connections end with the nodes' processes. */
  @Override
  public void close() throws IOException {
    listener.close();
  }
}
