package org.wuhollow.orderer.marker;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.protocol.replication.VoteMarker;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;

/** The file of a {@link MarkerRegistry}. A damaged file yields no marker, which is safe. */
final class MarkerRegistryFile {
  static final String FILE_NAME = "orderer_markers";

  /** Follows the entries. Release 0.4.0 ignores it, and writes none. */
  private static final int STAMP_FLAG = 1;

  private static final Logger LOG = LoggerFactory.getLogger(MarkerRegistryFile.class);

  /**
   * One other orderer's marker.
   *
   * @param startState this orderer's state at an earlier start, since which {@code marker} awaits
   *     its confirmation, or the empty state of the first unconfirmed epoch; null if it was
   *     confirmed
   */
  record Entry(int ordererId, VoteMarker marker, @Nullable VoteMarker startState) {}

  private final FileSystem fileSystem;
  private final AtomicFile file;

  /** Release 0.2.0 listed there the orderers whose votes depended on no marker at this one. */
  private final Path legacyPath;

  MarkerRegistryFile(FileSystem fileSystem, Path directory) {
    this.fileSystem = fileSystem;
    file = new AtomicFile(fileSystem, directory.resolve(FILE_NAME));
    legacyPath = directory.resolve("marking_orderers");
  }

  /** A copy yields no marker either, since this orderer may have stored later ones. */
  List<Entry> readEntries(DiskAge diskAge) {
    if (diskAge.isNewCopy()) {
      return List.of();
    }
    try {
      return file.read(bytes -> new ByteReader(bytes).readList(MarkerRegistryFile::decodeEntry))
          .orElseGet(this::readLegacyEntries);
    } catch (DamagedFileException e) {
      LOG.warn("{}; the other orderers will write their markers again", e.getMessage());
      return List.of();
    }
  }

  /** Returns whether the file is intact, and a release without stamps has written it. */
  boolean lacksStampFlag() {
    try {
      return file.read(
              bytes -> {
                var reader = new ByteReader(bytes);
                var _ = reader.readList(MarkerRegistryFile::decodeEntry);
                return reader.getRemaining() == 0;
              })
          .orElse(false);
    } catch (DamagedFileException e) {
      return false;
    }
  }

  private List<Entry> readLegacyEntries() {
    return new AtomicFile(fileSystem, legacyPath)
            .read(bytes -> new ByteReader(bytes).readList(ByteReader::readInt))
            .orElse(List.of())
            .stream()
            .map(id -> new Entry(id, VoteMarker.getDefaultInstance(), null))
            .toList();
  }

  void writeEntries(List<Entry> entries) {
    // DiskAge takes a later modification time, as of a reused temporary file, for a restore.
    file.writeWithMetadata(
        _ ->
            new ByteWriter()
                .writeList(entries, MarkerRegistryFile::encodeEntry)
                .writeByte(STAMP_FLAG)
                .toByteArray());
    try {
      fileSystem.deleteIfExists(legacyPath);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + legacyPath + ": " + e.getMessage(), e);
    }
  }

  private static void encodeEntry(Entry entry, ByteWriter writer) {
    encodeMarker(entry.marker(), writer.writeUvarint(entry.ordererId()));
    VoteMarker startState = entry.startState();
    writer.writeByte(startState == null ? 0 : 1);
    if (startState != null) {
      encodeMarker(startState, writer);
    }
  }

  private static Entry decodeEntry(ByteReader reader) {
    return new Entry(
        reader.readInt(),
        decodeMarker(reader),
        reader.readByte() == 0 ? null : decodeMarker(reader));
  }

  private static void encodeMarker(VoteMarker marker, ByteWriter writer) {
    writer.writeBytes(marker.toByteString());
  }

  private static VoteMarker decodeMarker(ByteReader reader) {
    try {
      return VoteMarker.parseFrom(reader.readBytes());
    } catch (InvalidProtocolBufferException e) {
      throw new MalformedDataException("a vote marker is malformed: " + e.getMessage());
    }
  }
}
