package org.wuhollow.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.BiPredicate;

/**
 * Aligns the segments of a closed log with those of its archive. Their boundaries differ if the log
 * was restored, or refilled while the archive was absent. A record is removed from one file only
 * after another holds it durably.
 */
public final class ArchiveOverlaps {
  private final FileSystem fileSystem;
  private final Path directory;
  private final Path archiveDirectory;
  private final SealedSegments segments;
  private final BiPredicate<byte[], byte[]> areEquivalent;
  private final NavigableSet<Long> firstIndexes = new TreeSet<>();

  /** {@code areEquivalent} compares two intact payloads with the same index. */
  public ArchiveOverlaps(
      FileSystem fileSystem,
      Path directory,
      Path archiveDirectory,
      BiPredicate<byte[], byte[]> areEquivalent) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.archiveDirectory = archiveDirectory;
    this.areEquivalent = areEquivalent;
    segments = new SealedSegments(fileSystem, directory, archiveDirectory);
  }

  /** Throws if two copies of a record are not equivalent, and keeps both. */
  public void removeOverlaps() throws IOException {
    NavigableSet<Long> local = segments.listFirstIndexes(directory);
    NavigableSet<Long> archived = segments.listArchivedFirstIndexes();
    firstIndexes.addAll(local);
    firstIndexes.addAll(archived);
    for (long segment : firstIndexes) {
      Long next = firstIndexes.higher(segment);
      if (local.contains(segment) && archived.contains(segment)) {
        completeLocalCopy(segment, next == null ? Long.MAX_VALUE : next);
      }
      if (next != null && local.contains(segment) && archived.contains(next)) {
        moveSurplusRecords(directory, segment, next);
      }
      // Reading the end of every archived segment would take minutes on a slow disk.
      if (next != null
          && archived.contains(segment)
          && (local.contains(next) || segments.hasEntryFor(archiveDirectory, segment, next))) {
        moveSurplusRecords(archiveDirectory, segment, next);
      }
    }
  }

  /** A local segment hides the archived one of its name, which can be longer. */
  private void completeLocalCopy(long segment, long maxEndIndex) throws IOException {
    long endIndex;
    try {
      endIndex = Math.min(maxEndIndex, scanEndIndex(archiveDirectory, segment));
    } catch (IOException unreadableFile) {
      return;
    }
    completeSegment(segment, endIndex, archiveDirectory, segment);
  }

  private void moveSurplusRecords(Path location, long segment, long nextSegment)
      throws IOException {
    long endIndex;
    try {
      endIndex =
          segments.endsAt(location, segment, nextSegment)
              ? nextSegment
              : scanEndIndex(location, segment);
    } catch (IOException unreadableFile) {
      // The log's reads report it.
      return;
    }
    if (endIndex <= nextSegment) {
      return;
    }
    for (long target : firstIndexes.subSet(nextSegment, endIndex)) {
      Long afterTarget = firstIndexes.higher(target);
      completeSegment(
          target,
          afterTarget == null ? endIndex : Math.min(endIndex, afterTarget),
          location,
          segment);
    }
    segments.trim(location, segment, nextSegment);
  }

  /** Makes {@code target} hold the records below {@code endIndex}, which {@code source} has. */
  private void completeSegment(long target, long endIndex, Path sourceLocation, long source)
      throws IOException {
    Path location = segments.locate(target);
    long intactEndIndex = scanEndIndex(location, target);
    for (long index = target; index < Math.min(endIndex, intactEndIndex); index++) {
      if (!areEquivalent.test(
          segments.read(sourceLocation, source, index), segments.read(location, target, index))) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "record %d differs between %s and %s; detach the archive of the other log",
                index,
                directory,
                archiveDirectory));
      }
    }
    if (intactEndIndex < endIndex) {
      try (var writer = new SegmentWriter(fileSystem, location, target, () -> {})) {
        while (writer.getNextIndex() < endIndex) {
          writer.append(segments.read(sourceLocation, source, writer.getNextIndex()));
        }
        writer.finish();
      }
    }
  }

  private long scanEndIndex(Path location, long segment) throws IOException {
    try (FileHandle log = fileSystem.openForReading(SegmentFormat.getLogPath(location, segment))) {
      return segment + SegmentFormat.scanRecords(log, segment).getCount();
    }
  }
}
