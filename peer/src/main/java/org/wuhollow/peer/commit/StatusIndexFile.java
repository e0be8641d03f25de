package org.wuhollow.peer.commit;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/**
 * An immutable file that maps 42-bit prefixes of the IDs decided in a span of blocks to their
 * positions. A match is only a candidate: the block has the full ID. See docs/storage-formats.md.
 */
record StatusIndexFile(long firstHeight, long lastHeight) {
  private static final Pattern NAME = Pattern.compile("0(\\d{19})-0(\\d{19})\\.idx");
  private static final int MAGIC = 0x57485458; // "WHTX"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 8;
  private static final int PARTITION_BITS = 10;
  private static final int PARTITION_COUNT = 1 << PARTITION_BITS;
  private static final int DIRECTORY_END = HEADER_BYTES + Integer.BYTES * (PARTITION_COUNT + 1);
  private static final int ENTRY_BYTES = 8;

  /** Height offsets have 16 bits. */
  static final int MAX_BLOCK_COUNT = 1 << 16;

  record Position(long height, int index) {}

  /** The file is missing or fails a check. */
  static final class DamagedIndexException extends IOException {
    private static final long serialVersionUID = 1L;

    DamagedIndexException(Path file) {
      super(file + " is missing or damaged");
    }
  }

  static Optional<StatusIndexFile> parseName(String name) {
    Matcher matcher = NAME.matcher(name);
    return matcher.matches()
        ? Optional.of(
            new StatusIndexFile(
                Long.parseUnsignedLong(matcher.group(1)), Long.parseUnsignedLong(matcher.group(2))))
        : Optional.empty();
  }

  String getName() {
    return String.format(Locale.ROOT, "%020d-%020d.idx", firstHeight, lastHeight);
  }

  List<Position> findCandidates(FileSystem fileSystem, Path directory, Hash id) throws IOException {
    Path file = directory.resolve(getName());
    ByteBuffer entries;
    try (FileHandle handle = fileSystem.openForReading(file)) {
      entries = readPartition(handle, file, getPartition(id.word0()));
    } catch (NoSuchFileException | EOFException e) {
      throw new DamagedIndexException(file);
    }
    List<Position> candidates = new ArrayList<>();
    while (entries.hasRemaining()) {
      int fingerprint = entries.getInt();
      long height = firstHeight + entries.getChar();
      int index = entries.getChar();
      if (fingerprint == getFingerprint(id.word0())) {
        candidates.add(new Position(height, index));
      }
    }
    return candidates;
  }

  private ByteBuffer readPartition(FileHandle handle, Path file, int partition) throws IOException {
    ByteBuffer directory =
        ByteBuffer.wrap(handle.readBytes(0, HEADER_BYTES + Integer.BYTES * (partition + 2)));
    int start = directory.getInt(HEADER_BYTES + Integer.BYTES * partition);
    int end = directory.getInt(HEADER_BYTES + Integer.BYTES * (partition + 1));
    if (directory.getInt() != MAGIC
        || directory.getInt() != VERSION
        || start < DIRECTORY_END
        || end < (long) start + Integer.BYTES
        || end > handle.getSize()) {
      throw new DamagedIndexException(file);
    }
    byte[] bytes = handle.readBytes(start, end - start);
    int entriesLength = bytes.length - Integer.BYTES;
    if (ByteBuffer.wrap(bytes).getInt(entriesLength)
        != computeChecksum(partition, bytes, 0, entriesLength)) {
      throw new DamagedIndexException(file);
    }
    return ByteBuffer.wrap(bytes, 0, entriesLength);
  }

  private int computeChecksum(int partition, byte[] bytes, int offset, int length) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        ByteBuffer.allocate(20).putLong(firstHeight).putLong(lastHeight).putInt(partition).flip());
    checksum.update(bytes, offset, length);
    return (int) checksum.getValue();
  }

  private static int getPartition(long idPrefix) {
    return (int) (idPrefix >>> (Long.SIZE - PARTITION_BITS));
  }

  private static int getFingerprint(long idPrefix) {
    return (int) (idPrefix >>> (Integer.SIZE - PARTITION_BITS));
  }

  /** Collects the entries of one file in memory. */
  static final class Builder {
    private final long firstHeight;
    private long[] idPrefixes = new long[256];
    private int[] positions = new int[256];
    private int entryCount;

    Builder(long firstHeight) {
      this.firstHeight = firstHeight;
    }

    long getFirstHeight() {
      return firstHeight;
    }

    boolean isFull(long lastHeight, LedgerSettings settings) {
      return entryCount >= settings.maxIndexFileEntries()
          || lastHeight - firstHeight + 1
              >= Math.min(settings.maxIndexFileBlocks(), MAX_BLOCK_COUNT);
    }

    void addEntry(Hash id, long height, int index) {
      if (entryCount == positions.length) {
        idPrefixes = Arrays.copyOf(idPrefixes, entryCount + entryCount / 2);
        positions = Arrays.copyOf(positions, idPrefixes.length);
      }
      idPrefixes[entryCount] = id.word0();
      positions[entryCount++] = (int) (height - firstHeight) << Character.SIZE | index;
    }

    /** Creates the file durably and atomically. */
    StatusIndexFile writeFile(FileSystem fileSystem, Path directory, long lastHeight)
        throws IOException {
      var file = new StatusIndexFile(firstHeight, lastHeight);
      Path temporaryFile = directory.resolve(file.getName() + ".tmp");
      try (FileHandle handle = fileSystem.openForWriting(temporaryFile)) {
        handle.truncate(0);
        handle.write(0, encode(file));
        handle.sync();
      }
      fileSystem.rename(temporaryFile, directory.resolve(file.getName()));
      fileSystem.syncDirectory(directory);
      return file;
    }

    private ByteBuffer encode(StatusIndexFile file) {
      int[] startOffsets = computeStartOffsets();
      ByteBuffer content = ByteBuffer.allocate(startOffsets[PARTITION_COUNT]);
      content.putInt(MAGIC).putInt(VERSION).asIntBuffer().put(startOffsets);
      int[] nextOffsets = startOffsets.clone();
      for (int i = 0; i < entryCount; i++) {
        int partition = getPartition(idPrefixes[i]);
        content.putInt(nextOffsets[partition], getFingerprint(idPrefixes[i]));
        content.putInt(nextOffsets[partition] + Integer.BYTES, positions[i]);
        nextOffsets[partition] += ENTRY_BYTES;
      }
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        int start = startOffsets[partition];
        int end = nextOffsets[partition];
        content.putInt(end, file.computeChecksum(partition, content.array(), start, end - start));
      }
      return content.clear();
    }

    private int[] computeStartOffsets() {
      int[] offsets = new int[PARTITION_COUNT + 1];
      for (int i = 0; i < entryCount; i++) {
        offsets[getPartition(idPrefixes[i]) + 1] += ENTRY_BYTES;
      }
      offsets[0] = DIRECTORY_END;
      for (int partition = 0; partition < PARTITION_COUNT; partition++) {
        offsets[partition + 1] += offsets[partition] + Integer.BYTES;
      }
      return offsets;
    }
  }
}
