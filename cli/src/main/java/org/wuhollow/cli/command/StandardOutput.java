package org.wuhollow.cli.command;

import java.io.FileDescriptor;
import java.io.FileInputStream;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import org.wuhollow.storage.NativeFunction;

/**
 * The file, pipe or socket behind standard output. {@code fileType} is the S_IFMT part of its mode.
 */
record StandardOutput(int fileType) {
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFREG = 0x8000;
  private static final int S_IFSOCK = 0xc000;
  private static final int STDOUT_FILENO = 1;
  private static final int POLL_TIMEOUT_MS = 1;

  static StandardOutput inspectDescriptor() throws IOException {
    return new StandardOutput(
        (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & S_IFMT);
  }

  /** Returns whether a reader's progress can be observed. */
  boolean hasReader() {
    return fileType == S_IFIFO || (fileType == S_IFSOCK && NativeFunction.IS_LINUX);
  }

  /** Returns once the written bytes are durable in the file, or have been read. */
  void awaitDelivery() throws IOException {
    if (fileType == S_IFREG) {
      FileDescriptor.out.sync();
    } else if (hasReader()
        && !(fileType == S_IFIFO ? Pipe.awaitEmpty() : Pipe.awaitEmptySocket())) {
      throw new IOException("the reader of standard output has closed it before the last line");
    }
  }

  /** Linked on first use. Each wait returns false if the reader has left unread bytes. */
  private static final class Pipe {
    private static final long SIOCOUTQ = 0x5411;
    private static final int POLLERR = 8;
    private static final int REVENTS_OFFSET = 6;
    private static final FileInputStream UNREAD_BYTES = new FileInputStream(FileDescriptor.out);
    private static final NativeFunction POLL =
        new NativeFunction(
            "poll", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);
    private static final NativeFunction IOCTL =
        new NativeFunction(
            "ioctl", ValueLayout.JAVA_INT, ValueLayout.JAVA_LONG, ValueLayout.ADDRESS);

    static boolean awaitEmpty() throws IOException {
      while (UNREAD_BYTES.available() > 0) {
        if (pollEvents(POLL_TIMEOUT_MS) != 0) {
          return UNREAD_BYTES.available() == 0;
        }
      }
      return true;
    }

    /** Closing a socket discards its unread bytes, and leaves an error at the writer. */
    static boolean awaitEmptySocket() throws IOException {
      while (hasUnreadSocketBytes()) {
        if (pollEvents(POLL_TIMEOUT_MS) != 0) {
          break;
        }
      }
      return !hasUnreadSocketBytes() && (pollEvents(0) & POLLERR) == 0;
    }

    private static boolean hasUnreadSocketBytes() throws IOException {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment byteCount = arena.allocate(ValueLayout.JAVA_INT);
        if (IOCTL.invoke(STDOUT_FILENO, SIOCOUTQ, byteCount) != 0) {
          throw new IOException("cannot read the queue length of the socket at standard output");
        }
        return byteCount.get(ValueLayout.JAVA_INT, 0) > 0;
      }
    }

    /** A pollfd without requested events reports only that there is no reader. */
    private static int pollEvents(int timeoutMs) {
      try (Arena arena = Arena.ofConfined()) {
        MemorySegment request = arena.allocateFrom(ValueLayout.JAVA_INT, STDOUT_FILENO, 0);
        return POLL.invoke(request, 1L, timeoutMs) > 0
            ? request.get(ValueLayout.JAVA_SHORT, REVENTS_OFFSET)
            : 0;
      }
    }
  }
}
