package org.wuhollow.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * An append-only log of checksummed records with consecutive indexes.
 *
 * <p>Thread-safe. {@link #append}, {@link #sync} and {@link #read} do not wait for each other,
 * except for the one append per segment that starts a new file. Opening reads only the last
 * segment. After a failed write or fsync the file content is unknown, so every later change throws
 * until the log is reopened.
 */
public final class SegmentedLog implements AutoCloseable {
  private final FileSystem fileSystem;
  private final Path directory;
  private final long segmentBytes;
  private final SealedSegments sealedSegments;

  // Lock order: appendLock or syncLock, then segmentsLock.
  private final Lock appendLock = new ReentrantLock();
  private final Lock syncLock = new ReentrantLock();

  /** Write-locked to change the set of segments; read-locked to use one. */
  private final ReadWriteLock segmentsLock = new ReentrantReadWriteLock();

  /** The first index of every segment, including the active one. */
  private final NavigableSet<Long> firstIndexes;

  private volatile long firstIndex;
  private volatile ActiveSegment activeSegment;
  private volatile @Nullable IOException failure;
  private volatile boolean closed;

  private SegmentedLog(
      FileSystem fileSystem, Path directory, Path archiveDirectory, LogOptions options)
      throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.segmentBytes = options.segmentBytes();
    this.sealedSegments = new SealedSegments(fileSystem, directory, archiveDirectory);
    fileSystem.createDirectories(directory);
    firstIndexes = sealedSegments.listFirstIndexes();
    if (firstIndexes.isEmpty()) {
      firstIndexes.add(options.initialIndex());
    }
    // An empty last segment would hide, and later replace, the archived one.
    sealedSegments.copyFromArchive(firstIndexes.last());
    firstIndex = firstIndexes.first();
    activeSegment =
        ActiveSegment.open(
            fileSystem, directory, firstIndexes.last(), Long.MAX_VALUE, options.damagePolicy());
  }

  /**
   * Opens or creates a log and drops a torn tail. All records of the returned log are durable.
   *
   * @throws DamagedLogException if a synced record of the last segment is damaged, under {@link
   *     DamagePolicy#FAIL}. Earlier segments are checked when read.
   */
  public static SegmentedLog open(FileSystem fileSystem, Path directory, LogOptions options) {
    return openWithArchive(fileSystem, directory, directory, options);
  }

  /**
   * Like {@link #open}, for a log whose sealed segments can also be in {@code archiveDirectory}.
   */
  public static SegmentedLog openWithArchive(
      FileSystem fileSystem, Path directory, Path archiveDirectory, LogOptions options) {
    try {
      return new SegmentedLog(fileSystem, directory, archiveDirectory, options);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the log in " + directory + ": " + e, e);
    }
  }

  /** Returns the lowest stored index, which equals {@link #getNextIndex} if the log is empty. */
  public long getFirstIndex() {
    return firstIndex;
  }

  /** Returns the index that the next appended record gets. */
  public long getNextIndex() {
    return activeSegment.getNextIndex();
  }

  /** Returns the index below which every record is durable. */
  public long getSyncedNextIndex() {
    return activeSegment.getSyncedNextIndex();
  }

  /** Returns the first index of the segment that appends go to. */
  public long getActiveSegmentFirstIndex() {
    return activeSegment.getFirstIndex();
  }

  /** Returns the damaged records that {@link DamagePolicy#SKIP} found in the last segment. */
  public List<Long> listSkippedIndexes() {
    return activeSegment.listSkippedIndexes();
  }

  /** Returns the first index of each segment in ascending order; the last one is not sealed. */
  public List<Long> listSegmentFirstIndexes() {
    segmentsLock.readLock().lock();
    try {
      return List.copyOf(firstIndexes);
    } finally {
      segmentsLock.readLock().unlock();
    }
  }

  public long append(byte[] payload) {
    return append(ByteBuffer.wrap(payload));
  }

  /** Returns the record's index. It is readable at once, and durable after {@link #sync}. */
  public long append(ByteBuffer payload) {
    if (payload.remaining() > SegmentFormat.MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "payload has %d bytes; the limit is %d",
              payload.remaining(),
              SegmentFormat.MAX_PAYLOAD_BYTES));
    }
    appendLock.lock();
    try {
      long index = getNextIndex();
      if (activeSegment.getSizeBytes() >= segmentBytes && index > activeSegment.getFirstIndex()) {
        changeSegments(this::startNextSegment);
      }
      applyChange(() -> activeSegment.append(payload));
      return index;
    } finally {
      appendLock.unlock();
    }
  }

  /** Makes every record that was appended before this call durable, with two fsyncs at most. */
  public void sync() {
    syncLock.lock();
    segmentsLock.readLock().lock();
    try {
      applyChange(() -> activeSegment.sync());
    } finally {
      segmentsLock.readLock().unlock();
      syncLock.unlock();
    }
  }

  /**
   * Returns a record's payload.
   *
   * @throws IndexOutOfBoundsException if the log does not hold the index
   * @throws DamagedLogException if the record fails its checksum
   */
  public byte[] read(long index) {
    segmentsLock.readLock().lock();
    try {
      checkIndex(index, getNextIndex() - 1);
      return index >= activeSegment.getFirstIndex()
          ? activeSegment.read(index)
          : sealedSegments.read(Objects.requireNonNull(firstIndexes.floor(index)), index);
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot read record " + index + " in " + directory + ": " + e, e);
    } finally {
      segmentsLock.readLock().unlock();
    }
  }

  /** Like {@link #read(long)}. A payload that {@code decoder} refuses counts as damaged too. */
  public <T> T read(long index, PayloadDecoder<T> decoder) {
    try {
      return decoder.decodePayload(read(index));
    } catch (MalformedDataException | InvalidProtocolBufferException e) {
      throw describeMalformedRecord(index, e);
    }
  }

  /**
   * Durably removes the records from {@code nextIndex} on. If an earlier record of the same segment
   * is damaged, it removes the records from that one on; check {@link #getNextIndex} afterwards.
   */
  public void truncateSuffix(long nextIndex) {
    changeSegments(
        () -> {
          checkIndex(nextIndex, getNextIndex());
          activeSegment.close();
          while (firstIndexes.last() > nextIndex) {
            sealedSegments.delete(firstIndexes.removeLast());
          }
          activeSegment =
              ActiveSegment.open(
                  fileSystem, directory, firstIndexes.last(), nextIndex, DamagePolicy.TRUNCATE);
        });
  }

  /** Saves displaced copies of the segments with records from {@code index} on. */
  public void saveSuffixCopy(long index) {
    changeSegments(
        () -> {
          long startIndex = Math.max(index, firstIndex);
          if (startIndex < getNextIndex()) {
            for (long segment : firstIndexes.tailSet(firstIndexes.floor(startIndex))) {
              DisplacedFiles.saveCopy(fileSystem, SegmentFormat.getLogPath(directory, segment));
            }
          }
        });
  }

  /**
   * Removes the segment that holds {@code index} and all later ones, but keeps their records on
   * disk until {@link #deleteDisplacedSegments}. A crash may leave the earlier ones in the log.
   */
  public void displaceSegmentsFrom(long index) {
    changeSegments(
        () -> {
          checkIndex(index, getNextIndex() - 1);
          long segment = Objects.requireNonNull(firstIndexes.floor(index));
          activeSegment.close();
          while (!firstIndexes.isEmpty() && firstIndexes.last() >= segment) {
            sealedSegments.displace(firstIndexes.removeLast());
          }
          createSegment(segment);
        });
  }

  public void deleteDisplacedSegments() throws IOException {
    sealedSegments.deleteDisplaced();
  }

  /** Removes all records and continues at {@code nextIndex}. A crash may leave a prefix. */
  public void reset(long nextIndex) {
    changeSegments(
        () -> {
          activeSegment.close();
          while (!firstIndexes.isEmpty()) {
            sealedSegments.delete(firstIndexes.removeLast());
          }
          firstIndex = nextIndex;
          createSegment(nextIndex);
        });
  }

  /** Deletes the sealed segments whose records are all below {@code retainedIndex}. */
  public void deletePrefix(long retainedIndex) {
    List<Long> segments = listSegmentFirstIndexes();
    for (int i = 0; i + 1 < segments.size() && segments.get(i + 1) <= retainedIndex; i++) {
      long segment = segments.get(i);
      try {
        // Deleting takes milliseconds, so it runs unlocked, after readers have lost the segment.
        if (detachFirstSegment(segment)) {
          sealedSegments.delete(segment);
        }
      } catch (IOException e) {
        throw new UncheckedIOException(
            "Cannot remove segment " + segment + " from " + directory + ": " + e, e);
      }
    }
  }

  /** Drops the segment that starts at {@code segmentFirstIndex} from the page cache. */
  public void evictSegmentFromCache(long segmentFirstIndex) {
    fileSystem.evictFromCache(SegmentFormat.getLogPath(directory, segmentFirstIndex));
  }

  /** Moves a sealed segment to the archive, where it stays readable. False if it is not here. */
  public boolean moveToArchive(long segment) throws IOException {
    return sealedSegments.moveToArchive(requireSealed(segment));
  }

  /** Starts a new segment if {@code index} is in the last one. */
  public void sealThrough(long index) {
    changeSegments(
        () -> {
          checkIndex(index, getNextIndex() - 1);
          if (index >= activeSegment.getFirstIndex()) {
            startNextSegment();
          }
        });
  }

  /** Continues at the higher {@code nextIndex}. The skipped records read as damaged. */
  public void skipTo(long nextIndex) {
    changeSegments(
        () -> {
          activeSegment.sync();
          activeSegment.close();
          if (activeSegment.getFirstIndex() == getNextIndex()) {
            sealedSegments.delete(firstIndexes.removeLast());
          }
          createSegment(nextIndex);
          firstIndex = firstIndexes.first();
        });
  }

  /** Starts a segment that replaces a sealed one or fills a gap. Only one may be open at a time. */
  public SegmentWriter writeSealedSegment(long segment) throws IOException {
    requireSealed(segment);
    // A new file goes beside its successor, so that each directory holds consecutive segments.
    long locatedSegment =
        listSegmentFirstIndexes().stream()
            .filter(first -> first >= segment && hasSegmentFile(first))
            .findFirst()
            .orElse(segment);
    return new SegmentWriter(
        fileSystem,
        sealedSegments.locate(locatedSegment),
        segment,
        () ->
            changeSegments(
                () -> {
                  firstIndexes.add(segment);
                  firstIndex = firstIndexes.first();
                }));
  }

  /**
   * Returns {@code endIndex} if a sealed segment has the record before it, and otherwise the index
   * after the segment's intact prefix.
   */
  public long findSegmentEndIndex(long segment, long endIndex) throws IOException {
    return sealedSegments.findEndIndex(requireSealed(segment), endIndex);
  }

  /** Cuts a sealed segment before {@code endIndex}, from which later segments hold the records. */
  public void trimSealedSegment(long segment, long endIndex) throws IOException {
    sealedSegments.trim(sealedSegments.locate(requireSealed(segment)), segment, endIndex);
  }

  /** Lists the files below {@code segment} again, since an archive can be attached or detached. */
  public void refreshSegmentsBelow(long segment) throws IOException {
    NavigableSet<Long> present = sealedSegments.listFirstIndexes();
    changeSegments(
        () -> {
          long endIndex = Math.min(segment, activeSegment.getFirstIndex());
          firstIndexes.headSet(endIndex).clear();
          firstIndexes.addAll(present.headSet(endIndex));
          firstIndex = firstIndexes.first();
        });
  }

  /** Returns the first index of the latest sealed segment that has no file. */
  public Optional<Long> findLastAbsentSegment() throws IOException {
    // Listed first, since a later segment can be created meanwhile.
    List<Long> segments = listSegmentFirstIndexes();
    NavigableSet<Long> present = sealedSegments.listFirstIndexes();
    return segments.reversed().stream()
        .skip(1)
        .filter(first -> !present.contains(first))
        .findFirst();
  }

  /** Returns whether a file from {@code index} on is not one of this log's segments. */
  public boolean hasUnknownSegmentFrom(long index) throws IOException {
    // Listed first, since a later segment can be created meanwhile.
    NavigableSet<Long> present = sealedSegments.listFirstIndexes();
    listSegmentFirstIndexes().forEach(present::remove);
    return present.ceiling(index) != null;
  }

  /** Reads of a sealed segment do not check its file header. Returns false without the file. */
  public boolean hasIntactFileHeader(long segment) throws IOException {
    Path path = SegmentFormat.getLogPath(sealedSegments.locate(segment), segment);
    try (FileHandle file = fileSystem.openForReading(path)) {
      return file.getSize() >= SegmentFormat.FILE_HEADER_BYTES
          && ByteBuffer.wrap(file.readBytes(0, SegmentFormat.FILE_HEADER_BYTES))
              .equals(SegmentFormat.encodeFileHeader(SegmentFormat.LOG_MAGIC));
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  public boolean isArchived(long segment) {
    return !sealedSegments.locate(segment).equals(directory);
  }

  public boolean hasSegmentFile(long segment) {
    return fileSystem.exists(SegmentFormat.getLogPath(sealedSegments.locate(segment), segment));
  }

  /** Returns the exception for a record that the caller knows to be missing. */
  public DamagedLogException describeDamage(long index) {
    return new DamagedLogException(directory, index);
  }

  /** Returns the exception for a record whose checksum is correct but whose content is not. */
  public DamagedLogException describeMalformedRecord(long index, Exception cause) {
    return new DamagedLogException(directory, index, "is malformed: " + cause.getMessage());
  }

  /** Returns the exception for a record that a caller replaces because its read failed. */
  public DamagedLogException describeUnreadableRecord(long index, UncheckedIOException cause) {
    return new DamagedLogException(directory, index, "is unreadable: " + cause.getCause());
  }

  private long requireSealed(long segment) {
    if (segment >= activeSegment.getFirstIndex()) {
      throw new IllegalArgumentException("segment " + segment + " is not sealed in " + directory);
    }
    return segment;
  }

  /** Closes the files without syncing. */
  @Override
  public void close() {
    appendLock.lock();
    segmentsLock.writeLock().lock();
    try {
      closed = true;
      activeSegment.close();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close the log in " + directory + ": " + e, e);
    } finally {
      segmentsLock.writeLock().unlock();
      appendLock.unlock();
    }
  }

  private boolean detachFirstSegment(long segment) {
    segmentsLock.writeLock().lock();
    try {
      if (firstIndexes.size() < 2 || firstIndexes.first() != segment) {
        return false;
      }
      firstIndexes.removeFirst();
      firstIndex = firstIndexes.first();
      return true;
    } finally {
      segmentsLock.writeLock().unlock();
    }
  }

  private void startNextSegment() throws IOException {
    // Only the last segment may have a torn tail.
    activeSegment.sync();
    activeSegment.close();
    createSegment(activeSegment.getNextIndex());
  }

  private void createSegment(long index) throws IOException {
    activeSegment = ActiveSegment.open(fileSystem, directory, index, index, DamagePolicy.TRUNCATE);
    firstIndexes.add(index);
  }

  private void checkIndex(long index, long maxIndex) {
    if (index < firstIndex || index > maxIndex) {
      throw new IndexOutOfBoundsException(
          String.format(
              Locale.ROOT,
              "index %d is outside [%d, %d] in %s",
              index,
              firstIndex,
              maxIndex,
              directory));
    }
  }

  private void changeSegments(Change change) {
    appendLock.lock();
    segmentsLock.writeLock().lock();
    try {
      applyChange(change);
    } finally {
      segmentsLock.writeLock().unlock();
      appendLock.unlock();
    }
  }

  private void applyChange(Change change) {
    if (closed) {
      throw new IllegalStateException("The log in " + directory + " is closed");
    }
    IOException cause = failure;
    if (cause == null) {
      try {
        change.apply();
        return;
      } catch (IOException e) {
        failure = e;
        cause = e;
      }
    }
    throw new UncheckedIOException(
        "Cannot write the log in %s: %s".formatted(directory, cause.getMessage()), cause);
  }

  private interface Change {
    void apply() throws IOException;
  }
}
