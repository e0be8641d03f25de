package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;

/** A memory-mapped state file, divided into small pages that are found by their first keys. */
final class StateFile {
  static final long FILE_HEADER = 0x57485354_00000001L;
  private static final int MAX_CHUNK_BYTES = 16 << 20;

  /** A lookup decodes half a page on average, and the index costs about 80 bytes per page. */
  private static final int PAGE_RECORD_COUNT = 32;

  /** Consecutive records of one chunk. */
  @SuppressWarnings("ArrayRecordComponent")
  record Page(byte[] firstKey, long offset, int length) {}

  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(ByteString hash, List<Page> pages, byte[] lastKey) {}

  private final @Nullable Arena arena;
  private final MemorySegment file;
  private final List<Page> pages;

  private StateFile(@Nullable Arena arena, MemorySegment file, List<Page> pages) {
    this.arena = arena;
    this.file = file;
    this.pages = pages;
  }

  static StateFile createEmpty() {
    return new StateFile(null, MemorySegment.ofArray(new byte[0]), List.of());
  }

  /** Maps a file and checks its format, its key order and its hash. */
  @SuppressWarnings("MustBeClosedChecker") // unmapFile closes the arena.
  static StateFile open(Path path, ByteString expectedHash, boolean isInitial) throws IOException {
    Arena arena = Arena.ofShared();
    MemorySegment file;
    try (FileChannel channel = FileChannel.open(path)) {
      file = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
    }
    List<Chunk> chunks =
        findChunkOffsets(file).parallelStream()
            .map(offset -> indexChunk(file, offset, isInitial))
            .toList();
    Digest fileHash = new Digest(Digest.STATE_FILE);
    List<Page> pages = new ArrayList<>();
    byte[] lastKey = new byte[0];
    for (Chunk chunk : chunks) {
      require(
          Arrays.compareUnsigned(lastKey, chunk.pages.getFirst().firstKey) < 0,
          "keys are not strictly ascending");
      fileHash.addRaw(chunk.hash);
      pages.addAll(chunk.pages);
      lastKey = chunk.lastKey;
    }
    require(
        fileHash.finish().equals(expectedHash),
        "its hash is not the one in the " + (isInitial ? "genesis" : "checkpoint"));
    return new StateFile(arena, file, pages);
  }

  /** No thread may read a page from now on. */
  void unmapFile() {
    if (arena != null) {
      arena.close();
    }
  }

  long getSizeBytes() {
    return file.byteSize();
  }

  List<Page> getPages() {
    return pages;
  }

  Decoder readPage(Page page) {
    return new Decoder(copyBytes(file, page.offset, page.length));
  }

  static StateValue readValue(Decoder decoder) {
    return new StateValue(decoder.readUvarint(), decoder.readIds(), decoder.readBytes());
  }

  static void skipValue(Decoder decoder) {
    decoder.readUvarint();
    for (int guardCount = decoder.readInt(); guardCount > 0; guardCount--) {
      decoder.readInt();
    }
    decoder.skipBytes();
  }

  private static List<Long> findChunkOffsets(MemorySegment file) {
    require(
        ByteBuffer.wrap(copyBytes(file, 0, Long.BYTES)).getLong() == FILE_HEADER,
        "it is not a state file of version 1");
    List<Long> offsets = new ArrayList<>();
    long offset = Long.BYTES;
    for (int length = readChunkLength(file, offset);
        length > 0;
        length = readChunkLength(file, offset)) {
      offsets.add(offset);
      offset += Integer.BYTES + (long) length;
    }
    require(offset + Integer.BYTES == file.byteSize(), "bytes follow the last chunk");
    return offsets;
  }

  private static Chunk indexChunk(MemorySegment file, long chunkOffset, boolean isInitial) {
    long recordsOffset = chunkOffset + Integer.BYTES;
    byte[] records = copyBytes(file, recordsOffset, readChunkLength(file, chunkOffset));

    Decoder decoder = new Decoder(records);
    List<Page> pages = new ArrayList<>();
    byte[] lastKey = new byte[0];
    while (decoder.hasRemaining()) {
      int pageStart = decoder.getOffset();
      byte[] firstKey = lastKey;
      for (int i = 0; i < PAGE_RECORD_COUNT && decoder.hasRemaining(); i++) {
        byte[] key = decoder.readBytes();
        require(Arrays.compareUnsigned(lastKey, key) < 0, "keys are not strictly ascending");
        require(
            readValue(decoder).version() == 1 || !isInitial,
            "a key of the initial state does not have version 1");
        firstKey = i == 0 ? key : firstKey;
        lastKey = key;
      }
      pages.add(new Page(firstKey, recordsOffset + pageStart, decoder.getOffset() - pageStart));
    }
    Digest hash = new Digest(Digest.STATE_CHUNK);
    hash.addRaw(records);
    return new Chunk(hash.finish(), pages, lastKey);
  }

  private static int readChunkLength(MemorySegment file, long offset) {
    int length = ByteBuffer.wrap(copyBytes(file, offset, Integer.BYTES)).getInt();
    require(length >= 0 && length <= MAX_CHUNK_BYTES, "a chunk exceeds 16 MiB");
    return length;
  }

  private static byte[] copyBytes(MemorySegment file, long offset, int length) {
    require(offset + length <= file.byteSize(), "the file is truncated");
    return file.asSlice(offset, length).toArray(ValueLayout.JAVA_BYTE);
  }
}
