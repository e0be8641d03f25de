package org.wuhollow.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;

/** Copies files, also to another device. */
final class FileCopier {
  private static final int BUFFER_BYTES = 256 * 1024;

  private FileCopier() {}

  /** {@code target} appears only once it is complete. The caller syncs its directory. */
  static void copyFile(FileSystem fileSystem, Path source, Path target) throws IOException {
    Path temporaryFile = target.resolveSibling(target.getFileName() + ".tmp");
    try (FileHandle input = fileSystem.openForReading(source);
        FileHandle output = fileSystem.openForWriting(temporaryFile)) {
      output.truncate(0);
      long sizeBytes = input.getSize();
      ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(BUFFER_BYTES, sizeBytes));
      for (long offset = 0; offset < sizeBytes; offset += buffer.limit()) {
        buffer.clear().limit((int) Math.min(buffer.capacity(), sizeBytes - offset));
        input.readFully(offset, buffer);
        output.write(offset, buffer.flip());
      }
      output.sync();
    }
    fileSystem.rename(temporaryFile, target);
  }
}
