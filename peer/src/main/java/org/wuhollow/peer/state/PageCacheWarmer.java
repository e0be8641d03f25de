package org.wuhollow.peer.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.concurrent.Threads;

/**
 * Reads table files once, in the background. After a reboot or an initial load they are not in the
 * page cache, and random reads would take minutes to bring in what a sequential read does in
 * seconds.
 */
final class PageCacheWarmer implements AutoCloseable {
  private static final int BUFFER_BYTES = 256 << 10;

  private final Thread thread;

  /** Stops after {@code maxBytes}, beyond which reading would only evict other table files. */
  PageCacheWarmer(Path directory, long maxBytes) {
    thread = Threads.createFactory("state-warmer").newThread(() -> readFiles(directory, maxBytes));
    thread.start();
  }

  @Override
  public void close() {
    Threads.stopLoop(thread);
  }

  private static void readFiles(Path directory, long maxBytes) {
    ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    long remainingBytes = maxBytes;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*.sst")) {
      for (Path file : files) {
        try (FileChannel channel = FileChannel.open(file)) {
          while (remainingBytes > 0 && channel.read(buffer.clear()) > 0) {
            remainingBytes -= buffer.position();
          }
        } catch (NoSuchFileException e) {
          // A compaction has replaced the file, and its output is cached.
        }
      }
    } catch (ClosedByInterruptException e) {
      // The store is closing.
    } catch (IOException e) {
      LoggerFactory.getLogger(PageCacheWarmer.class).warn("Cannot read ahead in {}", directory, e);
    }
  }
}
