package org.wuhollow.core.codec;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The checksum of all file formats. */
public final class Checksums {
  private Checksums() {}

  public static int computeCrc32c(byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  /** Consumes the remaining bytes of {@code buffers}, in order. */
  public static int computeCrc32c(ByteBuffer... buffers) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer buffer : buffers) {
      checksum.update(buffer);
    }
    return (int) checksum.getValue();
  }
}
