package org.wuhollow.peer.index;

import com.google.protobuf.ByteString;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

/**
 * A file of an index: "WHQI", a u32 version, the content, and the CRC32C of all that. A power loss
 * can undo its replacement, but cannot tear it.
 *
 * <p>Opening it verifies that checksum, and computes one for each page, which every later read
 * verifies. It is not memory-mapped, because an unreadable page would then crash the JVM, and it
 * holds no descriptor between reads. One thread at a time uses it.
 */
final class ChecksummedFile {
  static final int CONTENT_OFFSET = Long.BYTES;

  private static final long HEADER = 0x57485149_00000001L;
  private static final int PAGE_BYTES = 4_096;

  private record Page(int index, ByteBuffer bytes) {
    static final Page NONE = new Page(-1, ByteBuffer.allocate(0));
  }

  private final Path path;
  private final int endOffset;
  private final int[] pageChecksums;

  /** A search alternates between a table of offsets and the records, so two pages are cached. */
  private Page lastPage = Page.NONE;

  private Page previousPage = Page.NONE;

  private ChecksummedFile(Path path, int endOffset, int[] pageChecksums) {
    this.path = path;
    this.endOffset = endOffset;
    this.pageChecksums = pageChecksums;
  }

  static ByteWriter createWriter() {
    return new ByteWriter().writeRaw(ByteBuffer.allocate(Long.BYTES).putLong(HEADER).array());
  }

  /** Writes the bytes of a writer from {@link #createWriter}. */
  static void writeFile(Path file, ByteWriter writer) throws IOException {
    writeFile(LocalFileSystem.INSTANCE, file, writer);
  }

  static void writeFile(FileSystem fileSystem, Path file, ByteWriter writer) throws IOException {
    writeInt(writer, Checksums.computeCrc32c(writer.asByteBuffer()));
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try (FileHandle handle = fileSystem.openForWriting(temporaryFile)) {
      handle.truncate(0);
      handle.write(0, writer.asByteBuffer());
      // Otherwise the rename can reach the disk before the content.
      handle.sync();
    }
    fileSystem.rename(temporaryFile, file);
  }

  static void writeInt(ByteWriter writer, int value) {
    writer.writeRaw(ByteBuffer.allocate(Integer.BYTES).putInt(value).array());
  }

  static ChecksummedFile openFile(Path path) throws IOException {
    long endOffset = Files.size(path) - Integer.BYTES;
    if (endOffset < CONTENT_OFFSET || endOffset > Integer.MAX_VALUE) {
      throw new IOException(path + " is damaged: its checksum would be at offset " + endOffset);
    }
    int pageCount = (int) Math.ceilDiv(endOffset, PAGE_BYTES);
    var file = new ChecksummedFile(path, (int) endOffset, new int[pageCount]);
    try (var input = new DataInputStream(Files.newInputStream(path))) {
      var checksum = new CRC32C();
      byte[] page = new byte[PAGE_BYTES];
      for (int index = 0; index < pageCount; index++) {
        int length = file.getPageLength(index);
        input.readFully(page, 0, length);
        checksum.update(page, 0, length);
        file.pageChecksums[index] = Checksums.computeCrc32c(page, 0, length);
      }
      if (input.readInt() != (int) checksum.getValue() || file.readPage(0).getLong(0) != HEADER) {
        throw new IOException(path + " is damaged or has another format version");
      }
    }
    return file;
  }

  static ByteString readContent(Path path) throws IOException {
    ChecksummedFile file = openFile(path);
    return ByteString.copyFrom(file.readBytes(CONTENT_OFFSET, file.endOffset - CONTENT_OFFSET));
  }

  /** Returns the offset at which the content ends. */
  int getEndOffset() {
    return endOffset;
  }

  /** Throws if the range is unreadable, or has changed since the file was opened. */
  byte[] readBytes(int offset, int length) throws IOException {
    Objects.checkFromIndexSize(offset, length, endOffset);
    byte[] bytes = new byte[length];
    for (int copiedLength = 0; copiedLength < length; ) {
      int position = offset + copiedLength;
      int chunkLength = Math.min(length - copiedLength, PAGE_BYTES - position % PAGE_BYTES);
      readPage(position / PAGE_BYTES).get(position % PAGE_BYTES, bytes, copiedLength, chunkLength);
      copiedLength += chunkLength;
    }
    return bytes;
  }

  private ByteBuffer readPage(int index) throws IOException {
    if (lastPage.index() != index) {
      Page page = previousPage.index() == index ? previousPage : loadPage(index);
      previousPage = lastPage;
      lastPage = page;
    }
    return lastPage.bytes();
  }

  private Page loadPage(int index) throws IOException {
    byte[] bytes = new byte[getPageLength(index)];
    try (var file = new RandomAccessFile(path.toFile(), "r")) {
      file.seek((long) index * PAGE_BYTES);
      file.readFully(bytes);
    }
    if (Checksums.computeCrc32c(bytes, 0, bytes.length) != pageChecksums[index]) {
      throw new IOException(path + " is damaged in the page at offset " + index * PAGE_BYTES);
    }
    return new Page(index, ByteBuffer.wrap(bytes));
  }

  private int getPageLength(int index) {
    return Math.min(PAGE_BYTES, endOffset - index * PAGE_BYTES);
  }
}
