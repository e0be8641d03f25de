package org.wuhollow.peer.commit;

import static org.wuhollow.peer.commit.StatusIndexFile.ENTRY_BYTES;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.FileSystem;

/** Collects the entries of one {@link StatusIndexFile} in memory. */
final class StatusIndexBuilder {
  /** Height offsets have 16 bits in memory. */
  private static final int MAX_BLOCK_COUNT = 1 << 16;

  /**
   * With this many blocks, a quarter of the entries suffices, since a start after a crash decodes
   * the unsealed blocks again. Under high load the file is full sooner.
   */
  private static final int EARLY_SEAL_BLOCKS = 256;

  private final long firstHeight;
  private long[] idPrefixes = new long[256];
  private int[] positions = new int[256];
  private int entryCount;

  StatusIndexBuilder(long firstHeight) {
    this.firstHeight = firstHeight;
  }

  long getFirstHeight() {
    return firstHeight;
  }

  int getEntryCount() {
    return entryCount;
  }

  boolean isFull(long lastHeight, LedgerSettings settings) {
    long blockCount = lastHeight - firstHeight + 1;
    return entryCount >= settings.maxIndexFileEntries() / (blockCount < EARLY_SEAL_BLOCKS ? 1 : 4)
        || blockCount >= Math.min(settings.maxIndexFileBlocks(), MAX_BLOCK_COUNT);
  }

  void addEntry(Hash id, long height, int index) {
    if (entryCount == positions.length) {
      idPrefixes = Arrays.copyOf(idPrefixes, entryCount + entryCount / 2);
      positions = Arrays.copyOf(positions, idPrefixes.length);
    }
    idPrefixes[entryCount] = id.word0();
    positions[entryCount++] = (int) (height - firstHeight) << Character.SIZE | index;
  }

  StatusIndexFile writeFile(FileSystem fileSystem, Path directory, long lastHeight)
      throws IOException {
    var file = new StatusIndexFile(firstHeight, lastHeight);
    ByteBuffer[] groups = encodeGroups();
    new StatusIndexWriter(fileSystem, directory, file)
        .writeFile((long) entryCount * ENTRY_BYTES, group -> List.of(groups[group].flip()));
    return file;
  }

  private ByteBuffer[] encodeGroups() {
    int[] lengths = new int[StatusIndexFile.GROUP_COUNT];
    for (int i = 0; i < entryCount; i++) {
      lengths[StatusIndexFile.getGroup(idPrefixes[i])] += ENTRY_BYTES;
    }
    ByteBuffer[] groups =
        Arrays.stream(lengths).mapToObj(ByteBuffer::allocate).toArray(ByteBuffer[]::new);
    for (int i = 0; i < entryCount; i++) {
      groups[StatusIndexFile.getGroup(idPrefixes[i])]
          .putInt(StatusIndexFile.getFingerprint(idPrefixes[i]))
          .putInt(positions[i] >>> Character.SIZE)
          .putChar((char) positions[i]);
    }
    return groups;
  }
}
