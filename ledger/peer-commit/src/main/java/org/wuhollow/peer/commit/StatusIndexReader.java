package org.wuhollow.peer.commit;

import static org.wuhollow.peer.commit.StatusIndexFile.HEADER_BYTES;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** Reads and verifies the partitions of one {@link StatusIndexFile}. */
final class StatusIndexReader implements Closeable {
  record Position(long height, int index) {}

  /** The file is missing, unreadable or fails a check. */
  static final class DamagedIndexException extends IOException {
    private static final long serialVersionUID = 1L;

    private final transient StatusIndexFile file;

    DamagedIndexException(StatusIndexFile file) {
      super(file.getName() + " is missing or damaged");
      this.file = file;
    }

    StatusIndexFile getFile() {
      return file;
    }
  }

  private static final int UNKNOWN = -1;

  private final StatusIndexFile file;
  private final FileHandle handle;

  /** Both are read once, since a merge reads thousands of partitions of an immutable file. */
  private long sizeBytes = UNKNOWN;

  private int knownSplitBits = UNKNOWN;

  StatusIndexReader(FileSystem fileSystem, Path directory, StatusIndexFile file)
      throws IOException {
    this.file = file;
    try {
      handle = fileSystem.openForReading(directory.resolve(file.getName()));
    } catch (NoSuchFileException e) {
      throw new DamagedIndexException(file);
    }
  }

  long getSizeBytes() throws IOException {
    if (sizeBytes == UNKNOWN) {
      sizeBytes = handle.getSize();
    }
    return sizeBytes;
  }

  List<Position> findCandidates(Hash id) throws IOException {
    int splitBits = readSplitBits();
    int fingerprint = StatusIndexFile.getFingerprint(id.word0());
    int partition =
        (StatusIndexFile.getGroup(id.word0()) << splitBits)
            + StatusIndexFile.getPartitionIndex(fingerprint, splitBits);
    ByteBuffer entries = readPartition(splitBits, partition);
    List<Position> candidates = new ArrayList<>();
    for (int offset = 0; offset < entries.limit(); offset += StatusIndexFile.ENTRY_BYTES) {
      if (entries.getInt(offset) == fingerprint) {
        entries.position(offset + Integer.BYTES);
        candidates.add(new Position(file.firstHeight() + entries.getInt(), entries.getChar()));
      }
    }
    return candidates;
  }

  /** Returns the entries of {@code group}, with their heights relative to {@code baseHeight}. */
  List<ByteBuffer> readGroup(int group, long baseHeight) throws IOException {
    int splitBits = readSplitBits();
    int heightShift = Math.toIntExact(file.firstHeight() - baseHeight);
    List<ByteBuffer> partitions = new ArrayList<>();
    for (int index = 0; index < 1 << splitBits; index++) {
      ByteBuffer entries = readPartition(splitBits, (group << splitBits) + index);
      for (int offset = Integer.BYTES;
          offset < entries.limit();
          offset += StatusIndexFile.ENTRY_BYTES) {
        entries.putInt(offset, entries.getInt(offset) + heightShift);
      }
      partitions.add(entries);
    }
    return partitions;
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }

  private int readSplitBits() throws IOException {
    if (knownSplitBits != UNKNOWN) {
      return knownSplitBits;
    }
    ByteBuffer header = readBytes(0, HEADER_BYTES);
    requireIntact(header.getLong() == StatusIndexFile.MAGIC_AND_VERSION);
    int splitBits = header.getInt();
    requireIntact(splitBits >= 0 && splitBits <= StatusIndexFile.MAX_SPLIT_BITS);
    knownSplitBits = splitBits;
    return splitBits;
  }

  private ByteBuffer readPartition(int splitBits, int partition) throws IOException {
    ByteBuffer offsets = readBytes(HEADER_BYTES + (long) Long.BYTES * partition, 2 * Long.BYTES);
    long startOffset = offsets.getLong();
    long length = offsets.getLong() - startOffset - 2 * Integer.BYTES;
    requireIntact(startOffset >= 0 && startOffset < getSizeBytes());
    // The length is stored twice, so that a damaged offset cannot cause a huge allocation.
    ByteBuffer prefix = readBytes(startOffset, 2 * Integer.BYTES);
    requireIntact(length >= 0 && prefix.getInt() == length);
    requireIntact(length <= getSizeBytes() && length % StatusIndexFile.ENTRY_BYTES == 0);
    ByteBuffer entries = readBytes(startOffset + prefix.limit(), (int) length);
    requireIntact(prefix.getInt() == file.computeChecksum(splitBits, partition, entries));
    for (int offset = Integer.BYTES; offset < length; offset += StatusIndexFile.ENTRY_BYTES) {
      requireIntact(
          Integer.toUnsignedLong(entries.getInt(offset)) <= file.lastHeight() - file.firstHeight());
    }
    return entries;
  }

  private ByteBuffer readBytes(long offset, int length) throws IOException {
    try {
      return ByteBuffer.wrap(handle.readBytes(offset, length));
    } catch (IOException truncatedOrUnreadable) {
      throw new DamagedIndexException(file);
    }
  }

  private void requireIntact(boolean condition) throws DamagedIndexException {
    if (!condition) {
      throw new DamagedIndexException(file);
    }
  }
}
