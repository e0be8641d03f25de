package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.zip.CRC32C;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.FileHandle;

/**
 * The hash of every block, also of those that are offline or below a snapshot. Each height has a
 * fixed offset and its own checksum, so a record that is damaged, torn or not written yet reads as
 * unknown, and a commit needs no sync of this file. Thread-safe.
 */
public final class BlockHashFile implements AutoCloseable {
  public static final int RECORD_BYTES = Hash.BYTES + Integer.BYTES;

  private final Path path;
  private final FileHandle handle;

  private BlockHashFile(Path path, FileHandle handle) {
    this.path = path;
    this.handle = handle;
  }

  /** Opens the file, and removes the hashes that may not belong to the chain of {@code log}. */
  public static BlockHashFile open(LedgerEnvironment environment, BlockLog log) throws IOException {
    Path path = environment.dataDirectory().resolve("block-hashes");
    var file = new BlockHashFile(path, environment.fileSystem().openForWriting(path));
    try {
      file.truncateToLog(log);
      environment.fileSystem().syncDirectory(environment.dataDirectory());
      return file;
    } catch (IOException | RuntimeException e) {
      LedgerStorage.closeAfterFailure(file.handle, e);
      throw e;
    }
  }

  /**
   * A log that has lost its end can continue with other blocks. A hash that remained from before
   * would then make a correct header look like a fork.
   */
  private void truncateToLog(BlockLog log) throws IOException {
    long height = Math.min(log.getLastHeight(), handle.getSize() / RECORD_BYTES);
    Optional<Hash> stored = findHash(height);
    Optional<Hash> expected =
        stored.flatMap(_ -> log.findBlock(height)).map(BlockLinks::computeHash);
    handle.truncate(expected.isEmpty() || expected.equals(stored) ? height * RECORD_BYTES : 0);
    handle.sync();
  }

  public Optional<Hash> findHash(long height) {
    return Optional.ofNullable(readHashes(height, height).get(height));
  }

  /** Returns the known hashes of an inclusive range, by height. */
  public NavigableMap<Long, Hash> readHashes(long firstHeight, long lastHeight) {
    NavigableMap<Long, Hash> hashes = new TreeMap<>();
    try {
      long endHeight = Math.min(lastHeight, handle.getSize() / RECORD_BYTES);
      if (firstHeight < 1 || firstHeight > endHeight) {
        return hashes;
      }
      int sizeBytes = Math.toIntExact((endHeight - firstHeight + 1) * RECORD_BYTES);
      ByteBuffer records = ByteBuffer.wrap(handle.readBytes(computeOffset(firstHeight), sizeBytes));
      for (long height = firstHeight; height <= endHeight; height++) {
        ByteString hash = ByteString.copyFrom(records, Hash.BYTES);
        if (records.getInt() == computeChecksum(height, hash)) {
          hashes.put(height, Hash.fromBytes(hash));
        }
      }
    } catch (IOException unreadableRecordsAreUnknown) {
      // Writing them again either repairs the sectors or reports the failure.
    }
    return hashes;
  }

  public void writeHash(long height, Hash hash) {
    ByteString bytes = hash.toByteString();
    ByteBuffer record = ByteBuffer.allocate(RECORD_BYTES);
    bytes.copyTo(record);
    try {
      handle.write(computeOffset(height), record.putInt(computeChecksum(height, bytes)).flip());
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + path + ": " + e.getMessage(), e);
    }
  }

  private static long computeOffset(long height) {
    return (height - 1) * RECORD_BYTES;
  }

  /** Never 0, so that no hole in the file is a valid record. */
  private static int computeChecksum(long height, ByteString hash) {
    var checksum = new CRC32C();
    checksum.update(ByteBuffer.allocate(Long.BYTES).putLong(height).flip());
    checksum.update(hash.asReadOnlyByteBuffer());
    return (int) checksum.getValue() | 1;
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
