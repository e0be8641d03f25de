package org.wuhollow.contract.host;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;

/**
 * Collects messages, and writes them with their total length in one system call. Each end reads a
 * whole frame before it writes one, so a full pipe cannot block both.
 */
final class FrameOutput {
  static final int RETAINED_BUFFER_BYTES = 64 << 10;

  private final OutputStream output;
  private final ByteBuffer retainedBuffer = ByteBuffer.allocate(RETAINED_BUFFER_BYTES);
  private ByteBuffer frame = retainedBuffer.position(Integer.BYTES);

  FrameOutput(OutputStream output) {
    this.output = output;
  }

  void sendFrame() throws IOException {
    ByteBuffer sent = frame.putInt(0, getLength());
    int byteCount = sent.position();
    frame = retainedBuffer.position(Integer.BYTES);
    output.write(sent.array(), sent.arrayOffset(), byteCount);
    output.flush();
  }

  int getLength() {
    return frame.position() - Integer.BYTES;
  }

  /** Discards what was written after {@link #getLength} returned {@code length}. */
  void truncate(int length) {
    frame.position(Integer.BYTES + length);
  }

  void writeBoolean(boolean value) {
    writeByte(value ? 1 : 0);
  }

  void writeByte(int value) {
    reserveBytes(1).put((byte) value);
  }

  void writeInt(int value) {
    reserveBytes(Integer.BYTES).putInt(value);
  }

  void writeLong(long value) {
    reserveBytes(Long.BYTES).putLong(value);
  }

  void write(byte[] bytes) {
    reserveBytes(bytes.length).put(bytes);
  }

  private ByteBuffer reserveBytes(int length) {
    if (frame.remaining() < length) {
      int capacity = Math.max(2 * frame.capacity(), Math.addExact(frame.position(), length));
      frame = ByteBuffer.allocate(capacity).put(frame.array(), 0, frame.position());
    }
    return frame;
  }
}
