package org.wuhollow.peer.marker;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.zip.CRC32C;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/**
 * One orderer's marker: five 64-bit numbers and a CRC-32C, overwritten with one fsync. Damage
 * leaves no marker. That is safe, whereas falling back to the previous one would not be.
 */
final class MarkerFile implements AutoCloseable {
  static final String NAME_PREFIX = "orderer-";

  private static final int FILE_BYTES = 5 * Long.BYTES + Integer.BYTES;

  /** Release 0.2.0 stored no authentication tag. */
  private static final int UNTAGGED_FILE_BYTES = FILE_BYTES - Long.BYTES;

  /** Set in the epoch of a provisional marker. */
  private static final long PROVISIONAL_BIT = Long.MIN_VALUE;

  private final FileHandle handle;
  private OptionalMarker stored = OptionalMarker.getDefaultInstance();

  MarkerFile(FileSystem fileSystem, Path directory, int ordererId) throws IOException {
    fileSystem.createDirectories(directory);
    handle = fileSystem.openForWriting(directory.resolve(NAME_PREFIX + ordererId));
    // An earlier process may have stopped between a write and its fsync.
    handle.sync();
    fileSystem.syncDirectory(directory);
    if (handle.getSize() >= UNTAGGED_FILE_BYTES) {
      boolean hasTag = handle.getSize() >= FILE_BYTES;
      ByteBuffer bytes =
          ByteBuffer.wrap(handle.readBytes(0, hasTag ? FILE_BYTES : UNTAGGED_FILE_BYTES));
      long epochField = bytes.getLong();
      VoteMarker marker =
          VoteMarkers.create(
                  epochField & ~PROVISIONAL_BIT, bytes.getLong(), bytes.getLong(), bytes.getLong())
              .toBuilder()
              .setIsProvisional((epochField & PROVISIONAL_BIT) != 0)
              .build();
      if (hasTag) {
        marker = marker.toBuilder().setAuthenticationTag(bytes.getLong()).build();
      }
      if (bytes.getInt() == computeChecksum(bytes)) {
        stored = OptionalMarker.newBuilder().setMarker(marker).build();
      }
    }
  }

  /**
   * Durably raises the marker to that of {@code request}, if it has one, and returns the result.
   */
  OptionalMarker exchangeMarker(OptionalMarker request) throws IOException {
    OptionalMarker raised = VoteMarkers.applyRequest(stored, request);
    if (raised.equals(stored)) {
      return stored;
    }
    VoteMarker marker = raised.getMarker();
    ByteBuffer bytes =
        ByteBuffer.allocate(FILE_BYTES)
            .putLong(marker.getEpoch() | (marker.getIsProvisional() ? PROVISIONAL_BIT : 0))
            .putLong(marker.getView())
            .putLong(marker.getPositionView())
            .putLong(marker.getPositionSequence())
            .putLong(marker.getAuthenticationTag());
    handle.write(0, bytes.putInt(computeChecksum(bytes)).flip());
    handle.sync();
    stored = raised;
    return stored;
  }

  private static int computeChecksum(ByteBuffer bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes.slice(0, bytes.capacity() - Integer.BYTES));
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    handle.close();
  }
}
