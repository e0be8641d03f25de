package org.wuhollow.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.function.Predicate;

/** Sends single HTTP/2 frames, also in sequences that no client library would produce. */
final class RawHttp2Client implements AutoCloseable {
  static final int DATA = 0;
  static final int RST_STREAM = 3;
  static final int PING = 6;
  private static final int HEADERS = 1;
  private static final int SETTINGS = 4;
  private static final int WINDOW_UPDATE = 8;
  private static final int END_STREAM = 1;
  private static final int END_HEADERS = 4;

  /** The header of a frame. */
  record Frame(int payloadBytes, int type, int flags, int streamId) {
    boolean endsResponse() {
      return type == DATA && (flags & END_STREAM) != 0;
    }
  }

  private final Socket socket;
  private final DataInputStream input;
  private int lastStreamId = -1;

  RawHttp2Client(InetSocketAddress address) throws IOException {
    socket = new Socket(address.getAddress(), address.getPort());
    socket.setSoTimeout(60_000);
    socket.setTcpNoDelay(true);
    input = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    socket.getOutputStream().write("PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n".getBytes(UTF_8));
    sendFrame(SETTINGS, 0, 0, new byte[0]);
  }

  /** Returns the ID of the stream. */
  int sendGet(String path, boolean isComplete) throws IOException {
    // HPACK: the static entries of :method and :scheme, and a literal :path.
    byte[] prefix = {(byte) 0x82, (byte) 0x86, 4, (byte) path.length()};
    lastStreamId += 2;
    sendFrame(
        HEADERS,
        END_HEADERS | (isComplete ? END_STREAM : 0),
        lastStreamId,
        ByteBuffer.allocate(prefix.length + path.length())
            .put(prefix)
            .put(path.getBytes(UTF_8))
            .array());
    return lastStreamId;
  }

  void sendWindowUpdate(int streamId, int byteCount) throws IOException {
    sendFrame(WINDOW_UPDATE, 0, streamId, ByteBuffer.allocate(4).putInt(byteCount).array());
  }

  void sendFrame(int type, int flags, int streamId, byte[] payload) throws IOException {
    socket
        .getOutputStream()
        .write(
            ByteBuffer.allocate(9 + payload.length)
                .putInt(payload.length << 8 | type)
                .put((byte) flags)
                .putInt(streamId)
                .put(payload)
                .array());
  }

  Frame readFrame() throws IOException {
    int lengthAndType = input.readInt();
    var frame =
        new Frame(
            lengthAndType >>> 8, lengthAndType & 0xff, input.readUnsignedByte(), input.readInt());
    input.skipNBytes(frame.payloadBytes());
    return frame;
  }

  Frame readUntil(Predicate<Frame> condition) throws IOException {
    Frame frame = readFrame();
    while (!condition.test(frame)) {
      frame = readFrame();
    }
    return frame;
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
