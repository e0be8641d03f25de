package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.PageCacheAdvice;

/**
 * A table's key file or value file. Every section is copied and verified before it is used, so no
 * answer, not even "absent", rests on unchecked bytes.
 */
final class MappedFile {
  /** Linux reads ahead at most about this much per request. */
  static final int PRELOAD_STEP_BYTES = 128 << 10;

  private final Path path;
  private final long tableNumber;
  private final MemorySegment content;

  /** Reads nothing from the file. */
  MappedFile(FileSystem fileSystem, Path path, long tableNumber, int sizeBytes, Arena arena)
      throws IOException {
    this.path = path;
    this.tableNumber = tableNumber;
    try {
      content = fileSystem.mapForRandomReads(path, arena);
    } catch (NoSuchFileException e) {
      throw new StateDamagedException(path + " is missing", e);
    }
    if (content.byteSize() != sizeBytes) {
      throw new StateDamagedException(
          path + " has " + content.byteSize() + " bytes, expected " + sizeBytes, null);
    }
  }

  /**
   * The JVM reports a failed read of a mapped page as an {@link InternalError}, and may do so after
   * the reading method has returned. Every entry point of the store therefore catches it.
   */
  static StateDamagedException describeMappingError(InternalError error) {
    return new StateDamagedException("a state table is truncated or its disk fails", error);
  }

  Path getPath() {
    return path;
  }

  void checkHeader(int expectedMagic) {
    if (ByteArrays.readInt(
            readSection(0, TableFormat.FILE_HEADER_BYTES), TableFormat.CHECKSUM_BYTES)
        != expectedMagic) {
      throw describeDamage(0);
    }
  }

  /** Copies a section, which begins with its checksum, to the start of {@code target}. */
  void readSection(int offset, int length, byte[] target) {
    checkBounds(offset, length);
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    if (ByteArrays.readInt(target, 0)
        != TableFormat.computeChecksum(tableNumber, offset, target, 0, length)) {
      throw describeDamage(offset);
    }
  }

  /** Reads a long section sequentially. */
  byte[] readSection(int offset, int length) {
    checkBounds(offset, length);
    preload(offset, length);
    byte[] section = new byte[length];
    readSection(offset, length, section);
    return section;
  }

  /** Returns an unverified byte. */
  int peekByte(int offset) {
    return content.get(ValueLayout.JAVA_BYTE, offset) & 0xff;
  }

  void checkBounds(int offset, int length) {
    if (offset < 0 || length < TableFormat.CHECKSUM_BYTES || length > content.byteSize() - offset) {
      throw describeDamage(offset);
    }
  }

  /** Reads the part of a range that lies in the file into the page cache, and maps its pages. */
  void preload(int offset, long length) {
    long end = content.isMapped() ? Math.min(offset + length, content.byteSize()) : 0;
    for (long start = Math.max(0, offset); start < end; start += PRELOAD_STEP_BYTES) {
      content.asSlice(start, Math.min(PRELOAD_STEP_BYTES, end - start)).load();
    }
  }

  boolean lockInMemory() {
    return !content.isMapped() || PageCacheAdvice.lockInMemory(content);
  }

  void unlockMemory() {
    if (content.isMapped()) {
      PageCacheAdvice.unlockMemory(content);
    }
  }

  StateDamagedException describeDamage(int offset) {
    return new StateDamagedException(path + " is damaged at offset " + offset, null);
  }
}
