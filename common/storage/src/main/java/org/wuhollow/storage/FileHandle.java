package org.wuhollow.storage;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;

/** An open file with positional, thread-safe access. Interrupting a caller does not close it. */
public interface FileHandle extends Closeable {
  long getSize() throws IOException;

  /** Fills {@code destination}, or throws {@link java.io.EOFException} if the file ends first. */
  void readFully(long offset, ByteBuffer destination) throws IOException;

  /** Writes all remaining bytes of {@code source}. After a failure, a prefix may be written. */
  void write(long offset, ByteBuffer source) throws IOException;

  /** Shortens the file. Has no effect if the file has at most {@code sizeBytes} bytes. */
  void truncate(long sizeBytes) throws IOException;

  /** Makes the content and the size durable. */
  void sync() throws IOException;

  default byte[] readBytes(long offset, int length) throws IOException {
    byte[] bytes = new byte[length];
    readFully(offset, ByteBuffer.wrap(bytes));
    return bytes;
  }
}
