package org.wuhollow.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.CountDownLatch;

/** Relays TCP connections on the loopback interface. A pause looks like one of the server. */
final class PausableRelay implements AutoCloseable {
  private final ServerSocket listener;
  private volatile CountDownLatch resumption = new CountDownLatch(0);

  PausableRelay(int listenPort, int serverPort) throws IOException {
    listener = new ServerSocket(listenPort, 8, InetAddress.getLoopbackAddress());
    Thread.startVirtualThread(() -> acceptConnections(serverPort));
  }

  void pause() {
    resumption = new CountDownLatch(1);
  }

  void resume() {
    resumption.countDown();
  }

  private void acceptConnections(int serverPort) {
    try {
      while (true) {
        Socket client = listener.accept();
        Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
        Thread.startVirtualThread(() -> copyBytes(client, server));
        Thread.startVirtualThread(() -> copyBytes(server, client));
      }
    } catch (IOException _) {
      // The relay is closed.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[8_192];
    try (source;
        target) {
      for (int count = source.getInputStream().read(buffer);
          count >= 0;
          count = source.getInputStream().read(buffer)) {
        resumption.await();
        target.getOutputStream().write(buffer, 0, count);
      }
    } catch (IOException | InterruptedException _) {
      // One side has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    resume();
    listener.close();
  }
}
