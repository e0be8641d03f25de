package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps the files of a warm-up from taking the last free space, which would stop the real node. */
record DiskReserve(long minFreeBytes) {
  static final DiskReserve DEFAULT = new DiskReserve(1L << 30);

  void checkFreeSpace(Path directory) throws IOException {
    long freeBytes = Files.getFileStore(directory).getUsableSpace();
    if (freeBytes < minFreeBytes) {
      throw new IOException(
          "the disk of %s has %s MiB free, and a warm-up needs %s MiB"
              .formatted(directory, freeBytes >> 20, minFreeBytes >> 20));
    }
  }
}
