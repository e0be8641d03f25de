package org.wuhollow.peer.commit;

import static org.wuhollow.peer.commit.StatusIndexFile.ENTRY_BYTES;
import static org.wuhollow.peer.commit.StatusIndexFile.GROUP_COUNT;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/** Creates a {@link StatusIndexFile} durably and atomically, with one group in memory at a time. */
record StatusIndexWriter(FileSystem fileSystem, Path directory, StatusIndexFile file) {
  private static final int MAX_MEAN_PARTITION_BYTES = 4_096;

  /** A large unsynced write would delay the block log's fsync. */
  private static final int SYNC_INTERVAL_BYTES = 2 << 20;

  /** Supplies the encoded entries of each group, in any order. */
  interface GroupSource {
    List<ByteBuffer> readGroup(int group) throws IOException;
  }

  void writeFile(long estimatedBytes, GroupSource source) throws IOException {
    int splitBits =
        Math.min(
            StatusIndexFile.MAX_SPLIT_BITS,
            Long.SIZE
                - Long.numberOfLeadingZeros(
                    estimatedBytes / GROUP_COUNT / MAX_MEAN_PARTITION_BYTES));
    Path temporaryFile = directory.resolve(file.getName() + ".tmp");
    try (FileHandle handle = fileSystem.openForWriting(temporaryFile)) {
      handle.truncate(0);
      writeContent(handle, splitBits, source);
    }
    fileSystem.rename(temporaryFile, directory.resolve(file.getName()));
    fileSystem.syncDirectory(directory);
  }

  private void writeContent(FileHandle handle, int splitBits, GroupSource source)
      throws IOException {
    ByteBuffer header =
        ByteBuffer.allocate(
            StatusIndexFile.HEADER_BYTES + Long.BYTES * ((GROUP_COUNT << splitBits) + 1));
    header.putLong(StatusIndexFile.MAGIC_AND_VERSION).putInt(splitBits);
    var pending = new ByteArrayOutputStream();
    long pendingOffset = header.capacity();
    int partition = 0;
    for (int group = 0; group < GROUP_COUNT; group++) {
      for (ByteBuffer entries : splitGroup(source.readGroup(group), splitBits)) {
        header.putLong(pendingOffset + pending.size());
        int checksum = file.computeChecksum(splitBits, partition++, entries.flip());
        pending.writeBytes(
            ByteBuffer.allocate(2 * Integer.BYTES)
                .putInt(entries.limit())
                .putInt(checksum)
                .array());
        pending.write(entries.array(), entries.arrayOffset(), entries.limit());
      }
      if (pending.size() >= SYNC_INTERVAL_BYTES) {
        handle.write(pendingOffset, ByteBuffer.wrap(pending.toByteArray()));
        handle.sync();
        pendingOffset += pending.size();
        pending.reset();
      }
    }
    handle.write(pendingOffset, ByteBuffer.wrap(pending.toByteArray()));
    handle.write(0, header.putLong(pendingOffset + pending.size()).flip());
    handle.sync();
  }

  private static ByteBuffer[] splitGroup(List<ByteBuffer> parts, int splitBits) {
    int[] lengths = new int[1 << splitBits];
    for (ByteBuffer part : parts) {
      for (int offset = 0; offset < part.limit(); offset += ENTRY_BYTES) {
        lengths[StatusIndexFile.getPartitionIndex(part.getInt(offset), splitBits)] += ENTRY_BYTES;
      }
    }
    ByteBuffer[] partitions =
        Arrays.stream(lengths).mapToObj(ByteBuffer::allocate).toArray(ByteBuffer[]::new);
    for (ByteBuffer part : parts) {
      while (part.hasRemaining()) {
        int fingerprint = part.getInt();
        partitions[StatusIndexFile.getPartitionIndex(fingerprint, splitBits)]
            .putInt(fingerprint)
            .putInt(part.getInt())
            .putChar(part.getChar());
      }
    }
    return partitions;
  }
}
