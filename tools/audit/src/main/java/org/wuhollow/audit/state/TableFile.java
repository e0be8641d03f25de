package org.wuhollow.audit.state;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.wuhollow.audit.format.BadDataException;

/**
 * The key file or the value file of a peer's table. It stays readable after the peer has deleted
 * it.
 */
record TableFile(Path path, FileChannel channel, long sizeBytes, long tableNumber) {
  static final int HEADER_BYTES = 8;

  /** Returns the bytes between the offsets, without the checksum with which they start. */
  byte[] readSection(int startOffset, int endOffset) {
    ByteBuffer section;
    try {
      if (startOffset < 0
          || endOffset < (long) startOffset + Integer.BYTES
          || endOffset > sizeBytes) {
        throw new BadDataException(path + " is truncated");
      }
      section = ByteBuffer.allocate(endOffset - startOffset);
      while (section.hasRemaining()) {
        if (channel.read(section, (long) startOffset + section.position()) < 0) {
          throw new BadDataException(path + " is truncated");
        }
      }
    } catch (IOException e) {
      throw new BadDataException(path + " cannot be read: " + e.getMessage());
    }
    byte[] content = Arrays.copyOfRange(section.array(), Integer.BYTES, section.limit());
    var checksum = new CRC32C();
    checksum.update(content);
    if (section.getInt(0)
        != ((int) checksum.getValue() ^ startOffset ^ ((int) tableNumber * 0x9e3779b9))) {
      throw new BadDataException(path + " fails its checksum at offset " + startOffset);
    }
    return content;
  }
}
