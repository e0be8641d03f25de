package org.wuhollow.peer.commit;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.commit.Segment.State;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;

/**
 * Stores a {@link BlockManifest}; see docs/reference/storage-formats.md. It also writes the
 * unserved range to the file {@code backfill}, which the audit and release 0.3.0 use in place of a
 * manifest.
 */
public final class ManifestFile {
  private static final Logger LOG = LoggerFactory.getLogger(ManifestFile.class);
  private static final List<State> STATES = List.of(State.values());

  /** The blocks from {@code targetHeight} to below {@code firstHeight} are not served yet. */
  private record Backfill(long firstHeight, long targetHeight) {
    static final Backfill NONE = new Backfill(1, 1);

    static Backfill of(long firstHeight, long targetHeight) {
      return targetHeight < firstHeight ? new Backfill(firstHeight, targetHeight) : NONE;
    }

    static Backfill of(BlockManifest manifest) {
      return of(manifest.firstHeight(), manifest.getFirstRetainedHeight());
    }
  }

  private final AtomicFile manifestFile;
  private final AtomicFile backfillFile;

  public ManifestFile(FileSystem fileSystem, Path dataDirectory) {
    // Beside the segments, so that it is absent together with their disk.
    manifestFile = new AtomicFile(fileSystem, dataDirectory.resolve("blocks/manifest"));
    backfillFile = new AtomicFile(fileSystem, dataDirectory.resolve("backfill"));
  }

  /**
   * Returns what is recorded, which can be nothing. Offline segments are omitted, so that a start
   * decides anew whether they are the oldest.
   */
  public BlockManifest readManifest() {
    Backfill backfill = readBackfill();
    try {
      BlockManifest stored = manifestFile.read(ManifestFile::decodeManifest).orElse(null);
      // They differ if release 0.3.0 has installed a snapshot or backfilled since.
      if (stored != null && Backfill.of(stored).equals(backfill)) {
        return stored;
      }
    } catch (DamagedFileException | UncheckedIOException e) {
      LOG.warn("Measuring the block segments again: {}", e.getMessage());
    }
    var gap = new Segment(backfill.targetHeight(), backfill.firstHeight() - 1, State.MISSING, 0);
    return BlockManifest.create(
        backfill.equals(Backfill.NONE) ? List.of() : List.of(gap),
        Set.of(),
        backfill.firstHeight());
  }

  void writeManifest(BlockManifest manifest) {
    var writer = new ByteWriter().writeUvarint(manifest.firstHeight());
    for (Segment segment : manifest.segmentByFirstHeight().values()) {
      writer
          .writeUvarint(segment.lastHeight() - segment.firstHeight() + 1)
          .writeUvarint(STATES.indexOf(segment.state()))
          .writeUvarint(segment.sizeBytes())
          .writeUvarint(manifest.damagedSegments().contains(segment) ? 1 : 0);
    }
    manifestFile.write(writer.toByteArray());
    Backfill backfill = Backfill.of(manifest);
    if (backfill.equals(Backfill.NONE)) {
      backfillFile.delete();
    } else {
      backfillFile.write(
          new ByteWriter()
              .writeUvarint(backfill.firstHeight())
              .writeUvarint(backfill.targetHeight())
              .toByteArray());
    }
  }

  private static BlockManifest decodeManifest(byte[] payload) {
    var reader = new ByteReader(payload);
    long firstHeight = Math.max(1, reader.readUvarint());
    List<Segment> segments = new ArrayList<>();
    Set<Segment> damagedSegments = new HashSet<>();
    for (long height = 1; reader.getRemaining() > 0; height = segments.getLast().lastHeight() + 1) {
      long endHeight = height + reader.readUvarint();
      int state = reader.readInt();
      if (endHeight <= height || state >= STATES.size()) {
        throw new MalformedDataException("the segment at height " + height + " is invalid");
      }
      segments.add(new Segment(height, endHeight - 1, STATES.get(state), reader.readUvarint()));
      if (reader.readUvarint() != 0) {
        damagedSegments.add(segments.getLast());
      }
    }
    segments.removeIf(segment -> segment.state() == State.OFFLINE);
    return BlockManifest.create(segments, damagedSegments, firstHeight);
  }

  private Backfill readBackfill() {
    try {
      return backfillFile.read(ManifestFile::decodeBackfill).orElse(Backfill.NONE);
    } catch (DamagedFileException e) {
      // Every block without a file is then fetched. An operator requests that with an empty file.
      return new Backfill(Long.MAX_VALUE, 1);
    }
  }

  private static Backfill decodeBackfill(byte[] payload) {
    var reader = new ByteReader(payload);
    // Releases up to 0.2.0 store no target.
    return Backfill.of(
        reader.readUvarint(), reader.getRemaining() > 0 ? Math.max(1, reader.readUvarint()) : 1);
  }
}
