package org.wuhollow.contract.host;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.StreamCorruptedException;
import java.nio.ByteBuffer;

/** Reads the frames of a {@link FrameOutput}, each of them whole. */
final class FrameInput {
  private final DataInputStream input;
  private final long maxFrameBytes;
  private final byte[] retainedBuffer = new byte[FrameOutput.RETAINED_BUFFER_BYTES];
  private ByteBuffer frame = ByteBuffer.allocate(0);

  FrameInput(InputStream input, long maxFrameBytes) {
    this.input = new DataInputStream(input);
    this.maxFrameBytes = maxFrameBytes;
  }

  void receiveFrame() throws IOException {
    if (frame.hasRemaining()) {
      throw new StreamCorruptedException("a frame has " + frame.remaining() + " unexpected bytes");
    }
    int length = input.readInt();
    if (length < 0 || length > maxFrameBytes) {
      throw createLimitException(maxFrameBytes);
    }
    byte[] bytes = length <= retainedBuffer.length ? retainedBuffer : new byte[length];
    input.readFully(bytes, 0, length);
    frame = ByteBuffer.wrap(bytes, 0, length);
  }

  static StreamCorruptedException createLimitException(long maxBytes) {
    return new StreamCorruptedException("its output exceeds the limit of " + maxBytes + " bytes");
  }

  boolean readBoolean() throws IOException {
    return readUnsignedByte() != 0;
  }

  int readUnsignedByte() throws IOException {
    return Byte.toUnsignedInt(requireBytes(1).get());
  }

  int readInt() throws IOException {
    return requireBytes(Integer.BYTES).getInt();
  }

  long readLong() throws IOException {
    return requireBytes(Long.BYTES).getLong();
  }

  byte[] readBytes(int length) throws IOException {
    ByteBuffer source = requireBytes(length);
    byte[] bytes = new byte[length];
    source.get(bytes);
    return bytes;
  }

  private ByteBuffer requireBytes(int length) throws IOException {
    if (frame.remaining() < length) {
      throw new StreamCorruptedException("a frame ends within a message");
    }
    return frame;
  }
}
