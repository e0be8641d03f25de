package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.protocol.SnapshotManifest;

/** The rows of a backup's snapshot. */
public final class SnapshotState extends StoredState {
  private final Path directory;
  private final SnapshotManifest manifest;

  public SnapshotState(Path directory, SnapshotManifest manifest) {
    super("snapshot", manifest.getHeight(), manifest.getCommitHash());
    this.directory = directory;
    this.manifest = manifest;
  }

  @Override
  List<byte[]> listBoundaryKeys() {
    return List.of();
  }

  @Override
  RowCursor createCursor(byte[] startKey) {
    return RowCursor.concatenate(
            IntStream.range(0, manifest.getStateChunkHashesCount())
                .mapToObj(this::readChunk)
                .iterator())
        .skipRowsBelow(startKey);
  }

  @Override
  public void close() {}

  private RowCursor readChunk(int index) {
    Path file = directory.resolve(index + ".chunk");
    byte[] bytes;
    try {
      bytes = Files.readAllBytes(file);
    } catch (IOException e) {
      throw new BadDataException("a chunk cannot be read: " + e);
    }
    require(
        Digest.compute(Digest.STATE_CHUNK, ByteString.copyFrom(bytes))
            .equals(manifest.getStateChunkHashes(index)),
        file + " does not have the manifest's hash");
    var chunk = new Decoder(bytes);
    var compressedRows = new CompressedRows();
    return () -> chunk.hasRemaining() ? readRow(chunk, compressedRows) : null;
  }

  private StateRow readRow(Decoder chunk, CompressedRows compressedRows) {
    if (manifest.getFormatVersion() == 1) {
      return StateRow.decode(chunk);
    }
    int sharedLength = chunk.readInt();
    int suffixLength = chunk.readInt();
    int metadataLength = chunk.readInt();
    int valueLength = chunk.readInt() - 1;
    byte[] key = compressedRows.readKey(chunk, sharedLength, suffixLength);
    byte[] metadata = chunk.readRaw(metadataLength);
    return CompressedRows.createRow(
        key, metadata, valueLength < 0 ? null : compressedRows.readValue(chunk, valueLength));
  }
}
