package org.wuhollow.audit;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;

/** Keeps a second audit out of a checkpoint's directory. The lock ends with its process. */
final class CheckpointLock {
  private CheckpointLock() {}

  static Closeable acquireLock(Path directory) throws IOException {
    FileChannel channel =
        FileChannel.open(
            Files.createDirectories(directory).resolve("audit.lock"),
            StandardOpenOption.CREATE,
            StandardOpenOption.WRITE);
    try {
      if (!tryLock(channel)) {
        throw new IOException(
            "another audit uses the checkpoint in "
                + directory
                + "; repeat this one after it has ended");
      }
      return channel;
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private static boolean tryLock(FileChannel channel) throws IOException {
    try {
      return channel.tryLock() != null;
    } catch (OverlappingFileLockException e) {
      return false;
    }
  }
}
