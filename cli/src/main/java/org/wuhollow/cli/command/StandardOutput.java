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

/** The file or pipe behind standard output. {@code fileType} is the S_IFMT part of its mode. */
record StandardOutput(int fileType) {
  private static final int S_IFMT = 0xf000;
  private static final int S_IFIFO = 0x1000;
  private static final int S_IFREG = 0x8000;
  private static final int STDOUT_FILENO = 1;
  private static final int POLL_TIMEOUT_MS = 1;

  static StandardOutput inspectDescriptor() throws IOException {
    return new StandardOutput(
        (int) Files.getAttribute(Path.of("/dev/stdout"), "unix:mode") & S_IFMT);
  }

  boolean isPipe() {
    return fileType == S_IFIFO;
  }

  /** Returns once the written bytes are durable in the file, or have been read from the pipe. */
  void awaitDelivery() throws IOException {
    if (fileType == S_IFREG) {
      FileDescriptor.out.sync();
    } else if (isPipe()) {
      Pipe.awaitEmpty();
    }
  }

  /** Linked on first use. */
  private static final class Pipe {
    private static final FileInputStream UNREAD_BYTES = new FileInputStream(FileDescriptor.out);
    private static final NativeFunction POLL =
        new NativeFunction(
            "poll", ValueLayout.ADDRESS, ValueLayout.JAVA_LONG, ValueLayout.JAVA_INT);

    static void awaitEmpty() throws IOException {
      try (Arena arena = Arena.ofConfined()) {
        // A pollfd without requested events reports only that the pipe has no reader.
        MemorySegment request = arena.allocateFrom(ValueLayout.JAVA_INT, STDOUT_FILENO, 0);
        while (UNREAD_BYTES.available() > 0) {
          if (POLL.invoke(request, 1L, POLL_TIMEOUT_MS) > 0 && UNREAD_BYTES.available() > 0) {
            throw new IOException(
                "the reader of standard output has closed it before the last line");
          }
        }
      }
    }
  }
}
