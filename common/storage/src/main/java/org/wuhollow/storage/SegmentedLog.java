package org.wuhollow.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.NavigableSet;
import java.util.Objects;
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
  private final SegmentDirectory sealedSegments;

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

  private SegmentedLog(FileSystem fileSystem, Path directory, LogOptions options)
      throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.segmentBytes = options.segmentBytes();
    this.sealedSegments = new SegmentDirectory(fileSystem, directory);
    fileSystem.createDirectories(directory);
    firstIndexes = sealedSegments.listFirstIndexes();
    if (firstIndexes.isEmpty()) {
      firstIndexes.add(options.initialIndex());
    }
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
    try {
      return new SegmentedLog(fileSystem, directory, options);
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
          // The owner of a block log adds and removes sealed files itself.
          firstIndexes.clear();
          firstIndexes.addAll(sealedSegments.listFirstIndexes());
          firstIndex = firstIndexes.first();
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
    if (segment >= activeSegment.getFirstIndex()) {
      throw new IllegalArgumentException("segment " + segment + " is not sealed in " + directory);
    }
    return new SegmentWriter(
        fileSystem,
        directory,
        segment,
        () ->
            changeSegments(
                () -> {
                  firstIndexes.add(segment);
                  firstIndex = firstIndexes.first();
                }));
  }

  /** Reads of a sealed segment do not check its file header. Returns false without the file. */
  public boolean hasIntactFileHeader(long segment) throws IOException {
    return sealedSegments.hasIntactFileHeader(segment);
  }

  /** Returns the exception for a record whose checksum is correct but whose content is not. */
  public DamagedLogException describeMalformedRecord(long index, Exception cause) {
    return new DamagedLogException(directory, index, "is malformed: " + cause.getMessage());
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
