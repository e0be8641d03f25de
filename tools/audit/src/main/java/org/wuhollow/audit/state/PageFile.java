package org.wuhollow.audit.state;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** An open file whose pages are verified when they are read. Thread-safe. */
record PageFile(Path path, FileChannel channel) implements Closeable {
  static PageFile open(Path path) throws IOException {
    return new PageFile(path, FileChannel.open(path));
  }

  /** Throws an {@link UncheckedIOException} if the page is unreadable or has changed. */
  byte[] readPage(PageReference reference) {
    try {
      byte[] page = readBytes(reference.offset(), reference.length());
      if (!PageReference.computeHash(page).equals(reference.hash())) {
        throw new IOException(path + " is damaged at offset " + reference.offset());
      }
      return page;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Not mapped, since a page fault can read megabytes around its page. */
  byte[] readBytes(long offset, int length) throws IOException {
    ByteBuffer buffer = ByteBuffer.allocate(length);
    while (buffer.hasRemaining()) {
      if (channel.read(buffer, offset + buffer.position()) < 0) {
        throw new EOFException(path + " is truncated");
      }
    }
    return buffer.array();
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }
}
