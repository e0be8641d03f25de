package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.zip.CRC32C;

/** Reads the format that storage-formats.md calls an atomic file. */
public final class AtomicFiles {
  private static final long MAGIC_AND_VERSION = 0x57484146_00000001L; // "WHAF"
  private static final int HEADER_BYTES = 12;

  private AtomicFiles() {}

  /** Returns no bytes for a missing file, and throws {@link BadDataException} for a damaged one. */
  public static byte[] readPayload(Path file) throws IOException {
    ByteBuffer bytes;
    try {
      bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    } catch (NoSuchFileException e) {
      return new byte[0];
    }
    require(
        bytes.remaining() >= HEADER_BYTES && bytes.getLong() == MAGIC_AND_VERSION,
        file + " is not an atomic file of version 1");
    byte[] payload = Arrays.copyOfRange(bytes.array(), HEADER_BYTES, bytes.limit());
    var checksum = new CRC32C();
    checksum.update(payload);
    require((int) checksum.getValue() == bytes.getInt(), file + " fails its checksum");
    return payload;
  }
}
