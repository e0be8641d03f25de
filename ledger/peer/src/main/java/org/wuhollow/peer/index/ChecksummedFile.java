package org.wuhollow.peer.index;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.storage.PageCacheAdvice;

/**
 * A file of an index: "WHQI", a u32 version, the content, and the CRC32C of all that. It is never
 * synced, since a damaged index is rebuilt.
 */
final class ChecksummedFile {
  private static final long HEADER = 0x57485149_00000001L;

  private ChecksummedFile() {}

  static ByteWriter createWriter() {
    return new ByteWriter().writeRaw(ByteBuffer.allocate(Long.BYTES).putLong(HEADER).array());
  }

  /** Writes the bytes of a writer from {@link #createWriter}. */
  static void writeFile(Path file, ByteWriter writer) throws IOException {
    writeInt(writer, Checksums.computeCrc32c(writer.asByteBuffer()));
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    Files.write(temporaryFile, writer.toByteArray());
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Maps the file without its checksum. The position is at the content. */
  static ByteBuffer mapFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer bytes = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
      int endOffset = bytes.limit() - Integer.BYTES;
      if (endOffset < Long.BYTES
          || bytes.getLong(0) != HEADER
          || bytes.getInt(endOffset) != Checksums.computeCrc32c(bytes.slice(0, endOffset))) {
        throw new IOException(file + " is damaged or has another format version");
      }
      // Only now, since the checksum reads sequentially.
      PageCacheAdvice.adviseRandomReads(MemorySegment.ofBuffer(bytes));
      return bytes.slice(0, endOffset).position(Long.BYTES);
    }
  }

  static void writeInt(ByteWriter writer, int value) {
    writer.writeRaw(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }
}
